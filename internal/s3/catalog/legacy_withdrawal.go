package catalog

import (
	"context"
	"strings"
)

// Only its grant keeps the blob of a legacy object, so the outbox entry of its withdrawal adds the retention reference before it
// ends the grant. An instance of d74b435e would execute a tombstone of the grant at once and so delete the blob, and would drop an
// add. So the entry is a tombstone of a prefixed name, which every gateway refuses to a service token.

const legacyWithdrawalPrefix = "withdrawal/"

// IsLegacyWithdrawal reports whether e needs the steps of GetLegacyRetention and ConfirmLegacyRetention, and then a tombstone.
func (e *Entry) IsLegacyWithdrawal() bool {
	return strings.HasPrefix(e.Grant.Name, legacyWithdrawalPrefix)
}

// GetWithdrawnGrant returns the grant that the legacy withdrawal e ends.
func (e *Entry) GetWithdrawnGrant() Reference {
	return Reference{strings.TrimPrefix(e.Grant.Name, legacyWithdrawalPrefix), e.Grant.BlobID, e.Grant.Owner}
}

// withdrawLegacyObject is replaceObject for the withdrawal of current, which has IsLegacy.
func (t *transaction) withdrawLegacyObject(bucket *Bucket, current *Object) error {
	grant := Reference{current.Grant, current.BlobID, bucket.Owner}
	if err := t.deleteGrantEntries(bucket.ID, current.Key, grant); err != nil {
		return err
	}
	grant.Name = legacyWithdrawalPrefix + grant.Name
	if err := t.queueTombstone(bucket.ID, current.Key, grant); err != nil {
		return err
	}
	next := *current
	next.Grant, next.IsPublic, next.IsLegacy = "", false, false
	return t.saveObject(bucket, &next)
}

// GetLegacyRetention returns the retention reference that the legacy withdrawal entry must add.
func (c *Catalog) GetLegacyRetention(entry Entry) Reference {
	name, _ := ParseName(entry.GetWithdrawnGrant().Name)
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
