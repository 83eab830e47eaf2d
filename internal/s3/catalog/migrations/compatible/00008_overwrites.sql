-- +goose Up
-- A key has a row here for some time after an unconditional write or deletion. sequence is that of its WriteOrder.
CREATE TABLE overwrites (
    bucket_id  BIGINT NOT NULL,
    object_key BYTEA NOT NULL,
    sequence   BIGINT NOT NULL,
    PRIMARY KEY (bucket_id, object_key)
);
CREATE INDEX overwrites_by_sequence ON overwrites (sequence);
