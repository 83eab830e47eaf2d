-- The migrations of this directory have their own version table, because earlier releases can ignore them.

-- +goose Up
-- A reservation marks an unused reference whose object is being written. is_superseded is set by another change of its key.
CREATE TABLE reservations (
    reference     BYTEA PRIMARY KEY,
    blob_id       BYTEA NOT NULL,
    bucket_id     BIGINT NOT NULL,
    object_key    BYTEA NOT NULL,
    is_public     BOOLEAN NOT NULL,
    is_superseded BOOLEAN NOT NULL,
    FOREIGN KEY (reference, blob_id) REFERENCES unused_references (reference, blob_id) ON DELETE CASCADE
);
CREATE INDEX reservations_by_key ON reservations (bucket_id, object_key);
