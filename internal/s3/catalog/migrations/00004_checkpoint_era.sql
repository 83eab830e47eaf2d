-- +goose Up
-- The cluster's era when the checkpoint was named, or -1 for the first checkpoint of a new or restored catalog.
ALTER TABLE catalog_state ADD COLUMN checkpoint_era BIGINT NOT NULL DEFAULT -1;
