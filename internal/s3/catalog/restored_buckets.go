package catalog

import "context"

// ListRestoredBuckets returns the buckets of a backup that may have unchecked objects.
func (c *Catalog) ListRestoredBuckets(ctx context.Context) ([]Bucket, error) {
	return queryRows[Bucket](ctx, c, "SELECT buckets.* FROM restored_buckets JOIN buckets ON bucket_id = id")
}

// ListUncheckedObjects returns up to limit objects of a restored bucket that follow those given to RecordCheckedObjects.
func (c *Catalog) ListUncheckedObjects(ctx context.Context, bucket *Bucket, limit int) ([]Object, error) {
	return queryRows[Object](ctx, c, selectObjects+` WHERE bucket_id = $1 AND object_key > (
		SELECT checked_key FROM restored_buckets WHERE bucket_id = $1) ORDER BY object_key LIMIT $2`, bucket.ID, limit)
}

// IsObjectUnchecked reports whether key is in the range of ListUncheckedObjects.
func (c *Catalog) IsObjectUnchecked(ctx context.Context, bucket *Bucket, key string) (bool, error) {
	found, err := queryRow[number](ctx, c, nil,
		"SELECT bucket_id FROM restored_buckets WHERE bucket_id = $1 AND checked_key < $2", bucket.ID, key)
	return found != nil, err
}

// RecordCheckedObjects takes a result of ListUncheckedObjects. An empty one ends the check of bucket.
func (c *Catalog) RecordCheckedObjects(ctx context.Context, bucket *Bucket, objects []Object) error {
	if len(objects) == 0 {
		return c.runStatement(ctx, "DELETE FROM restored_buckets WHERE bucket_id = $1", bucket.ID)
	}
	return c.runStatement(ctx, "UPDATE restored_buckets SET checked_key = $2 WHERE bucket_id = $1 AND checked_key < $2",
		bucket.ID, objects[len(objects)-1].Key)
}
