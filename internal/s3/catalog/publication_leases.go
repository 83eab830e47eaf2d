package catalog

import (
	"context"
	"fmt"
	"strings"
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
	// One statement holds the locks of the rows, for which their commits wait, for only one round trip.
	var arguments []any
	var placeholders []string
	for index, name := range names {
		arguments, placeholders = append(arguments, name), append(placeholders, fmt.Sprintf("$%d", index+2))
	}
	return c.runTransaction(ctx, func(t *transaction) error {
		return t.runStatement("UPDATE publication_leases SET expires_at = $1 WHERE reference IN ("+strings.Join(placeholders, ", ")+")",
			append([]any{time.Now().Add(PublicationLeaseDuration)}, arguments...)...)
	})
}

// ExpirePublicationLeases makes the reservations due whose lease had expired at now, except those of a backup.
func (c *Catalog) ExpirePublicationLeases(ctx context.Context, now time.Time) error {
	return c.runStatement(ctx, `UPDATE unused_references SET due_at = $1 WHERE NOT is_claimed AND due_at > $1 AND due_at < $2
		AND reference IN (SELECT reference FROM publication_leases WHERE expires_at <= $1)`, now, neverDue)
}
