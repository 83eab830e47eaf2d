-- +goose Up
-- Retention references that the cluster may have, and whose writes have not committed. Any instance may end a write from due_at.
CREATE TABLE pending_writes (
    reference BYTEA NOT NULL,
    blob_id   BYTEA NOT NULL,
    owner     BYTEA NOT NULL,
    due_at    BIGINT NOT NULL,
    PRIMARY KEY (reference, blob_id)
);
