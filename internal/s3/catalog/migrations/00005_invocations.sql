-- +goose Up
-- The last recorded attempt of an SDK's call to write one key or part. invocations.go explains the columns.
CREATE TABLE invocations (
    id           BYTEA PRIMARY KEY,
    recorded_at  BIGINT NOT NULL,
    is_committed BOOLEAN NOT NULL,
    blob_id      BYTEA NOT NULL,
    attempt      BIGINT NOT NULL,
    lag_seconds  BIGINT NOT NULL,
    key_sequence BIGINT NOT NULL
);
CREATE INDEX invocations_by_time ON invocations (recorded_at);
