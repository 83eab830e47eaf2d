-- +goose Up
-- A public deletion marks an unused reference that keeps its blob public. Priority 0 is deleted first.
CREATE TABLE public_deletions (
    reference BYTEA NOT NULL,
    blob_id   BYTEA NOT NULL,
    owner     BYTEA NOT NULL,
    due_at    BIGINT NOT NULL,
    priority  INTEGER NOT NULL,
    PRIMARY KEY (reference, blob_id),
    FOREIGN KEY (reference, blob_id) REFERENCES unused_references (reference, blob_id) ON DELETE CASCADE
);
CREATE INDEX public_deletions_by_owner ON public_deletions (owner, priority, due_at);
