package catalog

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"
)

// ClaimDuration is how long other instances leave an outbox entry or garbage to the one that has queued or claimed it.
// Executing either twice is harmless.
const ClaimDuration = 5 * time.Second

// Entry is a change of a grant that the cluster may not have yet. It may be executed only after a transaction that has
// written returns it, because a failover can lose any other.
type Entry struct {
	ID          string
	BucketID    int64
	Key         string
	Grant       Reference
	IsTombstone bool
	// Era is one that the cluster had reached while the entry was still in the outbox. It is not stored.
	Era uint32
	// IsClaimed is set by ClaimEntries, so no request waits for the entry. It is not stored.
	IsClaimed bool
}

// SetEraSource makes getEra supply Entry.Era, which is otherwise 0.
func (c *Catalog) SetEraSource(getEra func() uint32) { c.eraSource.Store(&getEra) }

// GetEra returns an era that the cluster has reached.
func (c *Catalog) GetEra() uint32 {
	if getEra := c.eraSource.Load(); getEra != nil {
		return (*getEra)()
	}
	return 0
}

// readEntries returns the result of read, with an era from before that call.
func (c *Catalog) readEntries(read func() ([]Entry, error)) ([]Entry, error) {
	era := c.GetEra()
	entries, err := read()
	for index := range entries {
		entries[index].Era = era
	}
	return entries, err
}

const (
	entryColumns  = "id, bucket_id, object_key, reference, blob_id, owner, is_tombstone"
	selectEntries = "SELECT " + entryColumns + " FROM outbox"
)

func (e *Entry) getColumns() []any {
	return append(append([]any{&e.ID, &e.BucketID, &e.Key}, e.Grant.getColumns()...), &e.IsTombstone)
}

func (t *transaction) queueTombstone(bucketID int64, key string, grant Reference) error {
	return t.saveEntry(Entry{ID: rand.Text(), BucketID: bucketID, Key: key, Grant: grant, IsTombstone: true})
}

func (t *transaction) queueAdd(bucketID int64, key string, grant Reference) error {
	return t.saveEntry(Entry{ID: rand.Text(), BucketID: bucketID, Key: key, Grant: grant})
}

func (t *transaction) saveEntry(entry Entry) error {
	return t.runStatement("INSERT INTO outbox VALUES ($1, $2, $3, $4, $5, $6, $7, $8)",
		append(entry.getColumns(), t.catalog.GetTime().Add(ClaimDuration))...)
}

// endGrant replaces the adds of grant with a tombstone. No row may name grant afterwards.
func (t *transaction) endGrant(bucketID int64, key string, grant Reference) error {
	if err := t.deleteGrantEntries(bucketID, key, grant); err != nil {
		return err
	}
	return t.queueTombstone(bucketID, key, grant)
}

func (t *transaction) deleteGrantEntries(bucketID int64, key string, grant Reference) error {
	return t.runStatement("DELETE FROM outbox WHERE bucket_id = $1 AND object_key = $2 AND reference = $3", bucketID, key, grant.Name)
}

func (t *transaction) listEntries(bucketID int64, key string) ([]Entry, error) {
	return t.catalog.readEntries(func() ([]Entry, error) {
		return queryRows[Entry](t.ctx, t, selectEntries+" WHERE bucket_id = $1 AND object_key = $2", bucketID, key)
	})
}

// ListEntries returns the entries of key, once the synchronous replicas have every visible commit. A write that finds its
// change already made must execute them before it reports success.
func (c *Catalog) ListEntries(ctx context.Context, bucket *Bucket, key string) (entries []Entry, err error) {
	err = c.runTransaction(ctx, func(t *transaction) (err error) {
		if entries, err = t.listEntries(bucket.ID, key); err != nil {
			return err
		}
		return t.requireReplication()
	})
	return entries, err
}

// claimableCondition selects the entries and moves that are due at $1, or whose due time precedes a backward step of the clock:
// no other is over two ClaimDuration ahead. Executing either early is harmless, so they need only one clock, GetTime.
var claimableCondition = fmt.Sprintf("due_at <= $1 OR due_at > $1 + %d", 2*ClaimDuration.Milliseconds())

// ClaimEntries returns up to limit entries that are due at now, and makes them due again after ClaimDuration.
func (c *Catalog) ClaimEntries(ctx context.Context, now time.Time, limit int) ([]Entry, error) {
	condition := " FROM outbox WHERE " + claimableCondition + " ORDER BY due_at LIMIT "
	return c.readEntries(func() ([]Entry, error) {
		entries, err := claimRows[Entry](ctx, c, "SELECT due_at"+condition+"1",
			"UPDATE outbox SET due_at = $3 WHERE id IN (SELECT id"+condition+"$2"+c.getSkipLockedClause()+") RETURNING "+entryColumns, now, limit)
		for index := range entries {
			entries[index].IsClaimed = true
		}
		return entries, err
	})
}

// claimRows runs the statement claim with cutoff, limit and the end of the claim, unless the query probe finds no row for cutoff.
func claimRows[T any, P row[T]](ctx context.Context, c *Catalog, probe, claim string, cutoff time.Time, limit int) (rows []T, err error) {
	if found, err := queryRow[number](ctx, c, nil, probe, cutoff); found == nil {
		return nil, err
	}
	if err := c.runTransaction(ctx, func(t *transaction) (err error) {
		rows, err = queryRows[T, P](t.ctx, t, claim, cutoff, limit, cutoff.Add(ClaimDuration))
		return err
	}); err != nil {
		return nil, err
	}
	return rows, nil
}

// IsGrantCurrent reports whether the row of the entry's key still names its grant. It writes, so that neither a former
// primary nor a commit that a failover could lose decides the result.
func (c *Catalog) IsGrantCurrent(ctx context.Context, entry Entry) (isCurrent bool, err error) {
	err = c.runTransaction(ctx, func(t *transaction) error {
		object, err := t.findObject(&Bucket{ID: entry.BucketID}, entry.Key)
		if err != nil {
			return err
		}
		isCurrent = object != nil && object.Grant == entry.Grant.Name
		return t.requireReplication()
	})
	return isCurrent && err == nil, err
}

// IsGrantPending reports whether the outbox still has an add of the grant of object.
func (c *Catalog) IsGrantPending(ctx context.Context, bucket *Bucket, object *Object) (bool, error) {
	entries, err := queryRows[Entry](ctx, c, selectEntries+" WHERE bucket_id = $1 AND object_key = $2 AND reference = $3", bucket.ID, object.Key, object.Grant)
	return slices.ContainsFunc(entries, func(entry Entry) bool { return !entry.IsTombstone }), err
}

// DeleteEntries removes executed entries.
func (c *Catalog) DeleteEntries(ctx context.Context, entries ...Entry) error {
	return c.runTransaction(ctx, func(t *transaction) (err error) {
		for index := 0; index < len(entries) && err == nil; index++ {
			err = t.runStatement("DELETE FROM outbox WHERE id = $1", entries[index].ID)
		}
		return err
	})
}

// CountEntries returns the size of the outbox.
func (c *Catalog) CountEntries(ctx context.Context) (int64, error) {
	return c.countRows(ctx, "SELECT count(*) FROM outbox")
}

func (c *Catalog) countRows(ctx context.Context, query string, arguments ...any) (int64, error) {
	rowCount, err := queryRow[number](ctx, c, nil, query, arguments...)
	if err != nil {
		return 0, err
	}
	return int64(*rowCount), nil
}
