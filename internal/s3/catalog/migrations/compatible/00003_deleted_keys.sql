-- +goose Up
-- A deleted key is kept, without its secret, until the cluster has a record of its deletion.
CREATE TABLE deleted_keys (
    access_key BYTEA PRIMARY KEY,
    token      BYTEA NOT NULL
);

-- A restored key comes from a backup, and is not accepted until the cluster has been searched for such a record.
CREATE TABLE restored_keys (
    access_key BYTEA PRIMARY KEY REFERENCES access_keys (access_key) ON DELETE CASCADE
);
