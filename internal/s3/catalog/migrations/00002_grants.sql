-- This migration scans no objects, so it takes the same time for any number of them. legacy.go converts their rows afterwards.
-- A running instance of 81d8f49 can still read, but each of its writes needs a table that is dropped here.

-- +goose Up
-- catalog_id is part of each reference's name. A commit refuses a sequence below min_sequence.
-- is_backup is set until a restore has finished. checkpoint.go explains the other columns.
CREATE TABLE catalog_state (
    id              INTEGER PRIMARY KEY CHECK (id = 0),
    catalog_id      BYTEA NOT NULL,
    min_sequence    BIGINT NOT NULL,
    is_backup       BOOLEAN NOT NULL,
    checkpoint_name     BYTEA NOT NULL,
    checkpoint_sequence BIGINT NOT NULL
);
-- A restore by 81d8f49 leaves rows whose blobs only later references keep, even public ones. Only a listing finds those.
INSERT INTO catalog_state VALUES (0, '', 1, EXISTS (SELECT 1 FROM restored_buckets) OR EXISTS (SELECT 1 FROM restores), '', 0);

-- The last write of each key, or of its part if part is not empty. A row without an object is a deletion marker.
CREATE TABLE last_writes (
    bucket_id  BIGINT NOT NULL,
    object_key BYTEA NOT NULL,
    part       BYTEA NOT NULL,
    sequence   BIGINT NOT NULL,
    access_key BYTEA NOT NULL,
    signed_at  BIGINT NOT NULL,
    kind       INTEGER NOT NULL,
    PRIMARY KEY (bucket_id, object_key, part)
);
CREATE INDEX last_writes_by_sequence ON last_writes (sequence);

-- Grants that the cluster must add or tombstone. Any instance may claim an entry from due_at.
CREATE TABLE outbox (
    id           BYTEA PRIMARY KEY,
    bucket_id    BIGINT NOT NULL,
    object_key   BYTEA NOT NULL,
    reference    BYTEA NOT NULL,
    blob_id      BYTEA NOT NULL,
    owner        BYTEA NOT NULL,
    is_tombstone BOOLEAN NOT NULL,
    due_at       BIGINT NOT NULL
);
CREATE INDEX outbox_by_key ON outbox (bucket_id, object_key);
CREATE INDEX outbox_by_due_time ON outbox (due_at);

-- Private references that no row names. Each is deleted once the retention period has passed since released_at.
CREATE TABLE garbage (
    reference   BYTEA NOT NULL,
    blob_id     BYTEA NOT NULL,
    owner       BYTEA NOT NULL,
    bucket_name BYTEA NOT NULL,
    released_at BIGINT NOT NULL,
    PRIMARY KEY (reference, blob_id)
);
CREATE INDEX garbage_by_release_time ON garbage (released_at);
CREATE INDEX garbage_by_bucket ON garbage (bucket_name, released_at);

-- The locks are taken in the order in which the transactions of 81d8f49 take them: buckets, overwrites, objects, the queue.
DROP TABLE restored_buckets;
DROP TABLE overwrites;
ALTER TABLE objects ADD COLUMN grant_name BYTEA NOT NULL DEFAULT '';
ALTER TABLE unused_references RENAME TO legacy_references;

-- The only row is the last object that the conversion has claimed. It is deleted after a pass that finds no legacy object.
CREATE TABLE migration_cursor (
    bucket_id        BIGINT NOT NULL,
    object_key       BYTEA NOT NULL,
    has_found_object BOOLEAN NOT NULL
);
INSERT INTO migration_cursor SELECT -1, object_key, FALSE FROM objects LIMIT 1;

-- A reservation that is never due is a write that was in progress during a backup, and may have been acknowledged afterwards.
-- Unless its key has that blob, nothing else keeps its content.
DELETE FROM legacy_references WHERE due_at = 9223372036854775807 AND reference IN (
    SELECT reference FROM reservations WHERE NOT EXISTS (SELECT 1 FROM objects WHERE objects.bucket_id = reservations.bucket_id
        AND objects.object_key = reservations.object_key AND objects.blob_id = reservations.blob_id));
INSERT INTO outbox SELECT reference, -1, '', reference, blob_id, owner, TRUE, 0 FROM legacy_references
    WHERE reference IN (SELECT reference FROM reservations WHERE is_public UNION SELECT reference FROM public_deletions);
INSERT INTO garbage SELECT reference, blob_id, owner, '', 0 FROM legacy_references
    WHERE NOT EXISTS (SELECT 1 FROM outbox WHERE id = legacy_references.reference);

DROP TABLE reservations;
DROP TABLE public_deletions;
DROP TABLE deleted_objects;
DROP TABLE publication_leases;
DROP TABLE legacy_references;
DROP TABLE retained_tokens;
DROP TABLE restores;
