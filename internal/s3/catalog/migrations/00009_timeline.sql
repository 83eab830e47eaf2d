-- +goose Up
-- The PostgreSQL timeline on which instances may write. It is empty in SQLite.
ALTER TABLE catalog_state ADD COLUMN timeline TEXT NOT NULL DEFAULT '';
