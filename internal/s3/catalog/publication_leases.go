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
//
// On PostgreSQL it must not queue behind the writes that it protects, so it uses reader. It occupies that connection no longer
// than a read: it skips the locked rows, which are being deleted, and does not wait for a flush or a replica. A crash that
// loses a renewal can only fail a write.
func (c *Catalog) RenewPublicationLeases(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	if !c.isPostgres {
		return c.runTransaction(ctx, func(t *transaction) (err error) {
			for i := 0; i < len(names) && err == nil; i++ {
				err = t.runStatement("UPDATE publication_leases SET expires_at = $1 WHERE reference = $2",
					time.Now().Add(PublicationLeaseDuration), names[i])
			}
			return err
		})
	}
	references := make([][]byte, len(names))
	for index, name := range names {
		references[index] = []byte(name)
	}
	_, err := queryRows[number](ctx, c, `WITH renewed AS (UPDATE publication_leases SET expires_at = $1 WHERE reference IN (
			SELECT reference FROM publication_leases WHERE reference = ANY($2) FOR NO KEY UPDATE SKIP LOCKED))
		SELECT length(set_config('synchronous_commit', 'off', TRUE))`, time.Now().Add(PublicationLeaseDuration), references)
	return err
}

// ExpirePublicationLeases makes the reservations due whose lease had expired at now, except those of a backup. It leaves the
// locked ones to the next call, because other transactions lock several rows in another order.
func (c *Catalog) ExpirePublicationLeases(ctx context.Context, now time.Time) error {
	lockingClause := ""
	if c.isPostgres {
		lockingClause = " FOR NO KEY UPDATE SKIP LOCKED"
	}
	return c.runStatement(ctx, `UPDATE unused_references SET due_at = $1 WHERE (reference, blob_id) IN (
		SELECT reference, blob_id FROM unused_references WHERE NOT is_claimed AND due_at > $1 AND due_at < $2
		AND reference IN (SELECT reference FROM publication_leases WHERE expires_at <= $1)`+lockingClause+")", now, neverDue)
}
