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

// Object is a key and the references, of the bucket's owner, that keep and publish its blob.
type Object struct {
	Summary
	BlobID blob.ID
	// Reference is the name of the private retention reference.
	Reference string
	// Grant is the name of the public reference, or empty unless IsPublic is set. The commit chooses it.
	Grant    string `json:"-"`
	IsPublic bool
	// IsLegacy marks a public object of 81d8f49 that only its grant keeps. Its Reference may not exist in the cluster yet.
	IsLegacy bool `json:"-"`
	// FollowsBucket is set if the write named no ACL, and so keeps the privacy of the object that it replaces. Only a
	// multipart upload stores it.
	FollowsBucket bool `json:",omitempty"`
	// InitialOrigin is the GetOrigin of the key's object when the write began, or empty if it had none. Only a multipart upload
	// stores it, and one from an earlier release has nil.
	InitialOrigin *string `json:",omitempty"`
	// InitialSequence is the sequence of the key's last write at that time, or 0 if it had none. It is stored like InitialOrigin.
	InitialSequence *int64 `json:",omitempty"`
	Details
}

// Details are the stored properties of an object on which no query depends.
type Details struct {
	// Headers are sent with the object. Names are in lower case. Values need not be UTF-8.
	Headers  map[string][]byte `json:"headers,omitempty"`
	Checksum Checksum          `json:"checksum,omitzero"`
	// Parts is empty unless the object comes from a multipart upload.
	Parts []Digest `json:"parts,omitempty"`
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

func (s *Summary) getColumns() []any { return []any{&s.Key, &s.Size, &s.ETag, &s.ModifiedAt} }

func (o *Object) getColumns() []any {
	return append(o.Summary.getColumns(), &o.BlobID, &o.Reference, &o.IsPublic, jsonColumn{&o.Details}, &o.Grant)
}

// FindObject returns the object of key, or nil.
func (c *Catalog) FindObject(ctx context.Context, bucket *Bucket, key string) (*Object, error) {
	return c.findObject(ctx, c, bucket, key)
}

const objectColumns = "object_key, size, etag, modified_at, blob_id, reference, is_public, details, grant_name"

func (c *Catalog) findObject(ctx context.Context, source querier, bucket *Bucket, key string) (*Object, error) {
	object, err := queryRow[Object](ctx, source, nil,
		"SELECT "+objectColumns+" FROM objects WHERE bucket_id = $1 AND object_key = $2", bucket.ID, key)
	return c.decodeLegacyObject(object), err
}

func (t *transaction) findObject(bucket *Bucket, key string) (*Object, error) {
	return t.catalog.findObject(t.ctx, t, bucket, key)
}

// ObjectRow is an object with its bucket.
type ObjectRow struct {
	Bucket Bucket
	Object Object
}

func (r *ObjectRow) getColumns() []any {
	return append(r.Bucket.getColumns(), r.Object.getColumns()...)
}

// FindBucketAndObject is GetBucket and FindObject in one query. It returns neither unless both exist.
func (c *Catalog) FindBucketAndObject(ctx context.Context, bucketName, key string) (*Bucket, *Object, error) {
	found, err := queryRow[ObjectRow](ctx, c, nil, `SELECT buckets.*, object_key, size, etag, modified_at, blob_id,
		reference, objects.is_public, details, grant_name FROM buckets JOIN objects ON bucket_id = id
		WHERE name = $1 AND object_key = $2`, bucketName, key)
	if found == nil {
		return nil, nil, err
	}
	return &found.Bucket, c.decodeLegacyObject(&found.Object), nil
}

// ScanObjects returns the first limit objects of all buckets that follow afterKey in the bucket afterBucketID, ordered by
// bucket ID and key. A scan starts with the bucket ID -1.
func (c *Catalog) ScanObjects(ctx context.Context, afterBucketID int64, afterKey string, limit int) ([]ObjectRow, error) {
	return c.scanObjects(ctx, c, afterBucketID, afterKey, limit)
}

func (c *Catalog) scanObjects(ctx context.Context, source querier, afterBucketID int64, afterKey string, limit int) ([]ObjectRow, error) {
	rows, err := queryRows[ObjectRow](ctx, source, `SELECT buckets.*, object_key, size, etag, modified_at, blob_id, reference,
		page.is_public, details, grant_name FROM (
			SELECT * FROM objects WHERE (bucket_id, object_key) > ($1, $2) ORDER BY bucket_id, object_key LIMIT $3
		) AS page JOIN buckets ON bucket_id = id ORDER BY bucket_id, object_key`, afterBucketID, afterKey, limit)
	for index := range rows {
		c.decodeLegacyObject(&rows[index].Object)
	}
	return rows, err
}
