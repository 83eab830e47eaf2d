package catalog

import (
	"context"
	"strconv"
	"strings"
)

// A catalog describes itself in the cluster with private references, called records, which outlive any restore.

// RecordOwner owns all records. No token has this owner, so only a service token can write one.
const RecordOwner = "s3:catalog"

const recordPrefix = "s3-catalog/"

// RecordKind says what the value of a record is.
type RecordKind string

// The kinds of records.
const (
	// TokenRecord has the fingerprint of a service token with which the catalog has served.
	TokenRecord RecordKind = "token"
	// BucketRecord and KeyRecord have the ID of a bucket and an access key. They identify the catalog of a backup of
	// 81d8f49, which has no catalog ID.
	BucketRecord RecordKind = "bucket"
	KeyRecord    RecordKind = "key"
	// CheckpointRecord is a Checkpoint.
	CheckpointRecord RecordKind = "checkpoint"
	// UsedCheckpointRecord says that the checkpoint with its value has been stored. It outlasts that checkpoint's tombstone.
	UsedCheckpointRecord RecordKind = "used-checkpoint"
	// BackupRecord holds a part of a backup.
	BackupRecord RecordKind = "backup"
)

// Record is the parsed name of a record.
type Record struct {
	CatalogID string
	Kind      RecordKind
	Value     string
}

// GetName returns the name of the record's reference.
func (r Record) GetName() string {
	return recordPrefix + r.CatalogID + "/" + string(r.Kind) + "/" + r.Value
}

// ParseRecord returns false unless reference is a record.
func ParseRecord(reference Reference) (_ Record, isRecord bool) {
	rest, hasPrefix := strings.CutPrefix(reference.Name, recordPrefix)
	fields := strings.SplitN(rest, "/", 3)
	if reference.Owner != RecordOwner || !hasPrefix || len(fields) < 3 {
		return Record{}, false
	}
	return Record{fields[0], RecordKind(fields[1]), fields[2]}, true
}

// GetIdentityContent returns the content of the blob of a BucketRecord or KeyRecord. It has no catalog ID, so that a copy
// with another one finds the blob without a listing.
func (r Record) GetIdentityContent() []byte {
	r.CatalogID = legacyCatalogID
	return []byte(r.GetName())
}

// ListIdentifyingRecords returns up to limit records each of the buckets and the access keys, the oldest first. A backup that
// has any of the catalog's buckets or keys has its oldest bucket or its oldest key.
func (c *Catalog) ListIdentifyingRecords(ctx context.Context, limit int64) (records []Record, _ error) {
	buckets, err := queryRows[Bucket](ctx, c, selectBuckets+" ORDER BY created_at LIMIT $1", limit)
	if err != nil {
		return nil, err
	}
	for _, bucket := range buckets {
		records = append(records, Record{c.id, BucketRecord, strconv.FormatInt(bucket.ID, 10)})
	}
	keys, err := queryRows[Key](ctx, c, selectKeys+" ORDER BY created_at LIMIT $1", limit)
	for _, key := range keys {
		records = append(records, Record{c.id, KeyRecord, key.AccessKey})
	}
	return records, err
}

// IsIdentifiedBy reports whether record names a bucket or an access key of c, whatever its CatalogID is.
func (c *Catalog) IsIdentifiedBy(ctx context.Context, record Record) (bool, error) {
	var found *number
	var err error
	if bucketID, parseErr := strconv.ParseInt(record.Value, 10, 64); record.Kind == BucketRecord && parseErr == nil {
		found, err = queryRow[number](ctx, c, nil, "SELECT id FROM buckets WHERE id = $1", bucketID)
	} else if record.Kind == KeyRecord {
		found, err = queryRow[number](ctx, c, nil, "SELECT created_at FROM access_keys WHERE access_key = $1", record.Value)
	}
	return found != nil, err
}
