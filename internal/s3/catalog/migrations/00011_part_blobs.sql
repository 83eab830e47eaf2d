-- +goose Up
-- The blobs to which the cluster may have an upload's part reference, including those of replaced and failed parts.
CREATE TABLE part_blobs (
    upload_id BYTEA NOT NULL REFERENCES uploads (id) ON DELETE CASCADE,
    blob_id   BYTEA NOT NULL,
    PRIMARY KEY (upload_id, blob_id)
);
