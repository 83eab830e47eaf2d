-- +goose Up
-- Garbage whose content is still kept under the name of its object. Any instance may claim a row from due_at.
CREATE TABLE retention_moves (
    reference BYTEA NOT NULL,
    blob_id   BYTEA NOT NULL,
    owner     BYTEA NOT NULL,
    due_at    BIGINT NOT NULL,
    -- The next write of this key executes the move before it succeeds. bucket_id is -1 if there is none.
    bucket_id  BIGINT NOT NULL DEFAULT -1,
    object_key BYTEA NOT NULL DEFAULT '',
    PRIMARY KEY (reference, blob_id)
);
CREATE INDEX retention_moves_by_due_time ON retention_moves (due_at);
CREATE INDEX retention_moves_by_key ON retention_moves (bucket_id, object_key);
INSERT INTO retention_moves (reference, blob_id, owner, due_at) SELECT reference, blob_id, owner, 0 FROM garbage WHERE released_at > 0;
