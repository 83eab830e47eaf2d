-- +goose Up
-- A catalog that comes from a backup has a row here. The cluster may have later references of its objects.
CREATE TABLE restores (
    finished_at BIGINT NOT NULL
);

-- A deleted object of such a catalog marks its unused reference, so that the collector also deletes the later ones.
CREATE TABLE deleted_objects (
    reference        BYTEA NOT NULL,
    blob_id          BYTEA NOT NULL,
    reference_number BIGINT NOT NULL,
    PRIMARY KEY (reference, blob_id),
    FOREIGN KEY (reference, blob_id) REFERENCES unused_references (reference, blob_id) ON DELETE CASCADE
);
