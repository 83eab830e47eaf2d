-- +goose Up
-- A bucket of a backup has a row here until the references of its objects have been checked, in the order of their keys.
CREATE TABLE restored_buckets (
    bucket_id   BIGINT PRIMARY KEY REFERENCES buckets (id) ON DELETE CASCADE,
    checked_key BYTEA NOT NULL
);
