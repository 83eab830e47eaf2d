package catalog

import (
	"context"
	"crypto/rand"
	"strings"
)

// Only its grant keeps the blob of a legacy object, so the outbox entry of its withdrawal adds the retention reference before it
// ends the grant. The entry is stored as an add of the grant. An instance of d74b435e would execute a tombstone at once and so
// delete the blob, but drops an add that no row names.

const legacyWithdrawalPrefix = "withdrawal-"

// IsLegacyWithdrawal reports whether e needs the steps of GetLegacyRetention and ConfirmLegacyRetention, and then a tombstone.
func (e *Entry) IsLegacyWithdrawal() bool { return strings.HasPrefix(e.ID, legacyWithdrawalPrefix) }

// withdrawLegacyObject is replaceObject for the withdrawal of current, which has IsLegacy.
func (t *transaction) withdrawLegacyObject(bucket *Bucket, current *Object) error {
	grant := Reference{current.Grant, current.BlobID, bucket.Owner}
	if err := t.replaceEntries(Entry{ID: legacyWithdrawalPrefix + rand.Text(), BucketID: bucket.ID, Key: current.Key, Grant: grant}); err != nil {
		return err
	}
	next := *current
	next.Grant, next.IsPublic, next.IsLegacy = "", false, false
	return t.saveObject(bucket, &next)
}

// GetLegacyRetention returns the retention reference that the legacy withdrawal entry must add.
func (c *Catalog) GetLegacyRetention(entry Entry) Reference {
	name, _ := ParseName(entry.Grant.Name)
	return Reference{c.formatRetentionName(0, name.Random), entry.Grant.BlobID, entry.Grant.Owner}
}

// ConfirmLegacyRetention follows that add. If the row has gone, the collector may have deleted the reference before it was added.
func (c *Catalog) ConfirmLegacyRetention(ctx context.Context, entry Entry) error {
	bucket, retention := &Bucket{ID: entry.BucketID}, c.GetLegacyRetention(entry)
	return c.runTransaction(ctx, func(t *transaction) error {
		current, err := t.findObject(bucket, entry.Key)
		if err != nil || current != nil && current.Reference == retention.Name {
			return err
		}
		return t.queueGarbage("", retention, dueNow) // It keeps an earlier row, with its retention period.
	})
}
