-- +goose Up
-- The token of a deleted key is retained while the collector may need it to delete the unused references of its owner.
CREATE TABLE retained_tokens (
    token      BYTEA PRIMARY KEY,
    owner      BYTEA NOT NULL,
    deleted_at BIGINT NOT NULL
);
