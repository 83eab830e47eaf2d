-- +goose Up
-- A deleted key stays here, without its token, once the cluster has a record of its deletion, since the cluster can lose that.
CREATE TABLE recorded_keys (
    access_key BYTEA PRIMARY KEY,
    owner      BYTEA NOT NULL
);
