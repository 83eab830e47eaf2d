-- +goose Up
-- The references that hold, or may hold, the parts of the catalog's backups in the cluster.
CREATE TABLE backup_parts (
    reference BYTEA PRIMARY KEY,
    blob_id   BYTEA NOT NULL
);
