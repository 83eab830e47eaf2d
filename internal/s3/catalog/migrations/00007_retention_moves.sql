-- +goose Up
-- Garbage whose content is still kept under the name of its object. Any instance may claim a row from due_at.
CREATE TABLE retention_moves (
    reference BYTEA NOT NULL,
    blob_id   BYTEA NOT NULL,
    owner     BYTEA NOT NULL,
    due_at    BIGINT NOT NULL,
    PRIMARY KEY (reference, blob_id)
);
CREATE INDEX retention_moves_by_due_time ON retention_moves (due_at);
INSERT INTO retention_moves SELECT reference, blob_id, owner, 0 FROM garbage WHERE length(bucket_name) > 0 AND released_at > 0;
