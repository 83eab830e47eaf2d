package catalog

import (
	"context"
	"time"
)

// PublicationLeaseDuration is how long a public reservation lasts after ReserveReference or RenewPublicationLeases.
const PublicationLeaseDuration = 15 * time.Second

func (t *transaction) createPublicationLease(object *Object) error {
	return t.runStatement("INSERT INTO publication_leases VALUES ($1, $2, $3)",
		object.Reference, &object.BlobID, time.Now().Add(PublicationLeaseDuration))
}

// RenewPublicationLeases extends the leases of the references called names. It ignores those that have none.
func (c *Catalog) RenewPublicationLeases(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	return c.runTransaction(ctx, func(t *transaction) (err error) {
		for i := 0; i < len(names) && err == nil; i++ {
			err = t.runStatement("UPDATE publication_leases SET expires_at = $1 WHERE reference = $2",
				time.Now().Add(PublicationLeaseDuration), names[i])
		}
		return err
	})
}

// ExpirePublicationLeases makes the reservations due whose lease had expired at now, except those of a backup.
func (c *Catalog) ExpirePublicationLeases(ctx context.Context, now time.Time) error {
	return c.runStatement(ctx, `UPDATE unused_references SET due_at = $1 WHERE NOT is_claimed AND due_at > $1 AND due_at < $2
		AND reference IN (SELECT reference FROM publication_leases WHERE expires_at <= $1)`, now, neverDue)
}
