-- +goose Up
-- The microseconds that are added to the catalog's clock for a sequence. They grow when that clock steps back.
ALTER TABLE catalog_state ADD COLUMN sequence_offset BIGINT NOT NULL DEFAULT 0;
