package catalog

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// Summary is what a listing shows of an object.
type Summary struct {
	Key  string
	Size int64
	// ETag includes its quotes.
	ETag       string
	ModifiedAt time.Time
}

// Object is a key and the reference, of the bucket's owner, that keeps its blob.
type Object struct {
	Summary
	BlobID    blob.ID
	Reference string
	IsPublic  bool
	// FollowsBucket is set if the write named no ACL. Only a multipart upload stores it.
	FollowsBucket bool `json:",omitempty"`
	// InitialOrigin is the GetOrigin of the key's object when the write began, or empty if it had none. Only a multipart upload
	// stores it, and one from an earlier release has nil.
	InitialOrigin *string `json:",omitempty"`
	// IsRepair marks a new reference that no client has requested, which therefore ends no reservation of its key.
	IsRepair bool `json:"-"`
	// Order is that of the write that commits the object. It is not stored with it.
	Order WriteOrder `json:"-"`
	// IsSkipped is set by a commit that has no effect, because the write is obsolete.
	IsSkipped bool `json:"-"`
	Details
}

// Details are the stored properties of an object on which no query depends.
type Details struct {
	// Headers are sent with the object. Names are in lower case. Values need not be UTF-8.
	Headers  map[string][]byte `json:"headers,omitempty"`
	Checksum Checksum          `json:"checksum,omitzero"`
	// Parts is empty unless the object comes from a multipart upload.
	Parts []Digest `json:"parts,omitempty"`
	// ReferenceNumber is the last number that AllocateReference has given out for the object, or 0.
	ReferenceNumber int `json:"reference_number,omitempty"`
	// WithdrawnNumber is the ReferenceNumber at the last withdrawal that found an uncommitted reference, or 0.
	WithdrawnNumber int `json:"withdrawn_number,omitempty"`
}

// Checksum is an x-amz-checksum value with the names that S3 uses. The zero value means none.
type Checksum struct {
	Algorithm string `json:"algorithm"`
	Type      string `json:"type,omitempty"`
	Value     string `json:"value,omitempty"`
}

// Digest describes the content of one request.
type Digest struct {
	Size     int64    `json:"size"`
	ETag     string   `json:"etag"`
	Checksum Checksum `json:"checksum,omitzero"`
}

// Precondition receives the current object of a key, or nil. Its error cancels the change.
type Precondition func(current *Object) error

func (s *Summary) getColumns() []any { return []any{&s.Key, &s.Size, &s.ETag, &s.ModifiedAt} }

func (o *Object) getColumns() []any {
	return append(o.Summary.getColumns(), &o.BlobID, &o.Reference, &o.IsPublic, jsonColumn{&o.Details})
}

// FindObject returns the object of key, or nil.
func (c *Catalog) FindObject(ctx context.Context, bucket *Bucket, key string) (*Object, error) {
	return findObject(ctx, c, bucket, key)
}

type bucketAndObject struct {
	bucket Bucket
	object Object
}

func (r *bucketAndObject) getColumns() []any {
	return append(r.bucket.getColumns(), r.object.getColumns()...)
}

// FindBucketAndObject is GetBucket and FindObject in one query. It returns neither unless both exist.
func (c *Catalog) FindBucketAndObject(ctx context.Context, bucketName, key string) (*Bucket, *Object, error) {
	found, err := queryRow[bucketAndObject](ctx, c, nil, `SELECT buckets.*, object_key, size, etag, modified_at, blob_id,
		reference, objects.is_public, details FROM buckets JOIN objects ON bucket_id = id
		WHERE name = $1 AND object_key = $2`, bucketName, key)
	if found == nil {
		return nil, nil, err
	}
	return &found.bucket, &found.object, nil
}

const selectObjects = "SELECT object_key, size, etag, modified_at, blob_id, reference, is_public, details FROM objects"

func findObject(ctx context.Context, source querier, bucket *Bucket, key string) (*Object, error) {
	return queryRow[Object](ctx, source, nil, selectObjects+" WHERE bucket_id = $1 AND object_key = $2", bucket.ID, key)
}

// PutObject adds or replaces object, whose reference must come from ReserveReference. If another request has changed
// the key since then, it first calls confirmCaller, with the key locked. An obsolete write only makes its reference due.
func (c *Catalog) PutObject(
	ctx context.Context, bucket *Bucket, object *Object, check Precondition, confirmCaller func() error,
) error {
	return c.changeKey(ctx, bucket, object.Key, func(t *transaction) error {
		return t.putObject(bucket, object, check, confirmCaller)
	})
}

func (t *transaction) putObject(bucket *Bucket, object *Object, check Precondition, confirmCaller func() error) error {
	if isObsolete, err := t.orderWrite(bucket, object.Key, object.Order); err != nil {
		return err
	} else if isObsolete {
		return t.skipPut(bucket, object, check)
	}
	superseded, err := queryRow[number](t.ctx, t, nil,
		"SELECT bucket_id FROM reservations WHERE reference = $1 AND is_superseded", object.Reference)
	if superseded != nil {
		err = confirmCaller()
	}
	if err != nil {
		return err
	}
	if err := t.deleteObject(bucket, object.Key, object, check); err != nil {
		return err
	}
	if err := t.requireChange(ErrReservationExpired,
		"DELETE FROM unused_references WHERE reference = $1 AND NOT is_claimed", object.Reference); err != nil {
		return err
	}
	return t.runStatement("INSERT INTO objects VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)",
		append([]any{bucket.ID}, object.getColumns()...)...)
}

// DeleteObject removes the object of key, if there is one, and queues the deletion of its reference.
func (c *Catalog) DeleteObject(ctx context.Context, bucket *Bucket, key string, order WriteOrder, check Precondition) error {
	return c.changeKey(ctx, bucket, key, func(t *transaction) error {
		if isObsolete, err := t.orderWrite(bucket, key, order); err != nil {
			return err
		} else if isObsolete {
			return t.skipDeletion(bucket, key, order, check)
		}
		if err := t.deleteObject(bucket, key, nil, check); err != nil {
			return err
		}
		return t.requireReplication()
	})
}

// deleteObject removes the object of key before next, which may be nil, is added.
func (t *transaction) deleteObject(bucket *Bucket, key string, next *Object, check Precondition) error {
	current, err := findObject(t.ctx, t, bucket, key)
	if err != nil {
		return err
	}
	if err := check(current); err != nil {
		return err
	}
	if next == nil || !next.IsRepair && !next.IsPublic {
		if err := t.limitPublicReservations(bucket, key); err != nil {
			return err
		}
	}
	if err := t.supersedeReservations(bucket, key); err != nil || current == nil {
		return err
	}
	reference := Reference{Name: current.Reference, BlobID: current.BlobID, Owner: bucket.Owner}
	if err := t.queueReference(reference, t.catalog.DeletionDelay); err != nil {
		return err
	}
	if current.IsPublic {
		if err := t.prioritizeDeletion(current.Reference, publicDeletionPriority); err != nil {
			return err
		}
	}
	if next == nil || !next.IsRepair && (!next.IsPublic || next.BlobID != current.BlobID) {
		if err := t.expirePublicReservations(bucket, current); err != nil {
			return err
		}
	}
	if !current.hasSameOrigin(next) {
		if err := t.recordDeletedObject(current); err != nil {
			return err
		}
	}
	return t.runStatement("DELETE FROM objects WHERE bucket_id = $1 AND object_key = $2", bucket.ID, key)
}
