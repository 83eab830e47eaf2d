-- +goose Up
-- A lease marks a public reservation. The instance that writes its object renews it.
CREATE TABLE publication_leases (
    reference  BYTEA PRIMARY KEY,
    blob_id    BYTEA NOT NULL,
    expires_at BIGINT NOT NULL,
    FOREIGN KEY (reference, blob_id) REFERENCES unused_references (reference, blob_id) ON DELETE CASCADE
);
