package catalog

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/versity/versitygw/s3err"
)

// Bucket is a namespace of objects, which all belong to Owner.
type Bucket struct {
	Name string
	// ID differs from that of any earlier bucket with the same name.
	ID       int64
	Owner    string
	IsPublic bool
	// CORS is the XML configuration, or empty.
	CORS      string
	CreatedAt time.Time
}

const bucketEntryLimit = 1000

const selectBuckets = "SELECT name, id, owner, is_public, cors, created_at FROM buckets"

func (b *Bucket) getColumns() []any {
	return []any{&b.Name, &b.ID, &b.Owner, &b.IsPublic, &b.CORS, &b.CreatedAt}
}

func newNoSuchBucketError(name string) error { return s3err.GetBucketErr(s3err.ErrNoSuchBucket, name) }

// CreateBucket adds a bucket unless the name is taken, and returns the bucket that then has the name.
// It calls confirmCaller before it commits a new one. A retry of the call that has added one returns the bucket that it describes.
func (c *Catalog) CreateBucket(
	ctx context.Context, name, owner string, isPublic bool, order Order, confirmCaller func() error,
) (result *Bucket, err error) {
	bucket := Bucket{Name: name, ID: rand.Int64(), Owner: owner, IsPublic: isPublic, CreatedAt: time.Now()}
	result = &bucket
	err = c.changeBucket(ctx, name, order, func(t *transaction) (bool, error) {
		// The update changes nothing, but makes the statement return an existing row.
		stored, err := queryRow[Bucket](t.ctx, t, nil, `INSERT INTO buckets VALUES ($1, $2, $3, $4, $5, $6)
			ON CONFLICT (name) DO UPDATE SET cors = buckets.cors RETURNING *`, bucket.getColumns()...)
		if err != nil {
			return false, err
		} else if result = stored; stored.ID != bucket.ID {
			return false, nil
		}
		return true, confirmCaller()
	})
	return result, err
}

// GetBucket returns the bucket called name.
func (c *Catalog) GetBucket(ctx context.Context, name string) (*Bucket, error) {
	return queryRow[Bucket](ctx, c, newNoSuchBucketError(name), selectBuckets+" WHERE name = $1", name)
}

// ListBuckets returns up to limit buckets of owner whose names start with prefix and follow after.
func (c *Catalog) ListBuckets(ctx context.Context, owner, prefix, after string, limit int) ([]Bucket, error) {
	return queryRows[Bucket](ctx, c,
		selectBuckets+" WHERE owner = $1 AND name >= $2 AND name < $3 AND name > $4 ORDER BY name LIMIT $5",
		owner, prefix, getPrefixEnd(prefix), after, limit)
}

// SetCORS replaces the CORS configuration of bucket. It calls confirmCaller with the bucket locked.
func (c *Catalog) SetCORS(ctx context.Context, bucket *Bucket, configuration string, order Order, confirmCaller func() error) error {
	return c.changeBucket(ctx, bucket.Name, order, func(t *transaction) (bool, error) {
		if err := t.requireChange(newNoSuchBucketError(bucket.Name),
			"UPDATE buckets SET cors = $1 WHERE id = $2", configuration, bucket.ID); err != nil {
			return false, err
		}
		return true, confirmCaller()
	})
}

// DeleteBucket removes a bucket that has no objects, with its multipart uploads. It calls confirmCaller with the bucket
// locked. While the outbox has entries of the bucket, it only returns some of them, which the caller must execute first.
func (c *Catalog) DeleteBucket(ctx context.Context, bucket *Bucket, order Order, confirmCaller func() error) (entries []Entry, err error) {
	err = c.changeBucket(ctx, bucket.Name, order, func(t *transaction) (bool, error) {
		if err := t.acquireLock(bucket.Name, false); err != nil {
			return false, err
		}
		rows, err := queryRows[number](t.ctx, t,
			"SELECT size FROM objects WHERE bucket_id = $1 ORDER BY object_key LIMIT 1", bucket.ID)
		if err != nil {
			return false, err
		} else if len(rows) > 0 {
			return false, s3err.GetBucketErr(s3err.ErrBucketNotEmpty, bucket.Name)
		}
		entries, err = queryRows[Entry](t.ctx, t, selectEntries+" WHERE bucket_id = $1 LIMIT $2", bucket.ID, bucketEntryLimit)
		if err != nil || len(entries) > 0 {
			return false, cmp.Or(err, t.requireReplication())
		}
		uploadIDs, err := queryRows[text](t.ctx, t, "SELECT id FROM uploads WHERE bucket_id = $1 AND NOT is_complete", bucket.ID)
		for index := 0; index < len(uploadIDs) && err == nil; index++ {
			err = t.deleteParts(bucket, &Upload{ID: string(uploadIDs[index])})
		}
		if err != nil {
			return false, err
		}
		if err := t.runStatement("DELETE FROM uploads WHERE bucket_id = $1", bucket.ID); err != nil {
			return false, err
		}
		if err := t.requireChange(newNoSuchBucketError(bucket.Name), "DELETE FROM buckets WHERE id = $1", bucket.ID); err != nil {
			return false, err
		}
		return true, confirmCaller()
	})
	return entries, err
}

// lockKey excludes the other transactions that act on key, and the deletion of bucket.
func (t *transaction) lockKey(bucket *Bucket, key string) error {
	if err := t.acquireLock(bucket.Name, true); err != nil {
		return err
	}
	return t.acquireLock(bucket.Name+"/"+key, false)
}

// changeKey runs change while bucket exists and no other transaction acts on key.
func (c *Catalog) changeKey(ctx context.Context, bucket *Bucket, key string, change func(*transaction) error) error {
	defer c.writeCount.Add(1)
	return c.runTransaction(ctx, func(t *transaction) error {
		if err := t.lockKey(bucket, key); err != nil {
			return err
		}
		missing := newNoSuchBucketError(bucket.Name)
		if _, err := queryRow[number](t.ctx, t, missing, "SELECT id FROM buckets WHERE id = $1", bucket.ID); err != nil {
			return err
		}
		return change(t)
	})
}
