-- +goose Up
ALTER TABLE catalog_state ADD COLUMN marker_number BIGINT NOT NULL DEFAULT 0;
