-- +goose Up
-- PostgreSQL waits for its synchronous replicas only if a transaction has written. One without another change writes here.
CREATE TABLE replication_barriers (
    id INTEGER PRIMARY KEY
);

-- The only row names the last start or crash recovery of PostgreSQL whose commits the synchronous replicas have confirmed.
CREATE TABLE confirmed_recovery (
    id          INTEGER PRIMARY KEY CHECK (id = 0),
    recovery_id TEXT NOT NULL
);
