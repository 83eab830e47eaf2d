package catalog

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	referencePrefix = "s3/"
	grantPrefix     = "grant-"
)

// Reference names a reference in the cluster.
type Reference struct {
	Name   string
	BlobID blob.ID
	Owner  string
}

func (r *Reference) getColumns() []any { return []any{&r.Name, &r.BlobID, &r.Owner} }

// GetID returns the ID that distinguishes the references of c from those of other catalogs. A backup has the same one.
func (c *Catalog) GetID() string { return c.id }

// loadID reads the catalog's ID, and creates it in the first call after the migration.
func (c *Catalog) loadID(ctx context.Context) error {
	const selectID = "SELECT catalog_id FROM catalog_state"
	// A reading connection would wait for the synchronous replicas after a recovery.
	if err := c.writer.QueryRowContext(ctx, selectID).Scan(&c.id); err != nil || c.id != "" {
		return err
	}
	c.id = rand.Text()[:13]
	if err := c.runTransaction(ctx, func(t *transaction) error {
		checkpointName, err := c.chooseFirstCheckpointName(t)
		if err != nil {
			return err
		}
		return t.runStatement("UPDATE catalog_state SET catalog_id = $1, checkpoint_name = $2 WHERE length(catalog_id) = 0", c.id, checkpointName)
	}); err != nil {
		return err
	}
	return c.writer.QueryRowContext(ctx, selectID).Scan(&c.id)
}

// NewRetentionName returns a unique name for the retention reference of a write with sequence.
func (c *Catalog) NewRetentionName(sequence int64) string {
	return c.formatRetentionName(sequence, rand.Text())
}

func (c *Catalog) formatRetentionName(sequence int64, random string) string {
	return fmt.Sprintf("%s%s/%d-%s", referencePrefix, c.id, sequence, random)
}

func (c *Catalog) newGrantName() string {
	return referencePrefix + c.id + "/" + grantPrefix + rand.Text()
}

// Name is the parsed name of a retention reference or a grant. A retained reference parses like the one that it has replaced.
type Name struct {
	// CatalogID is empty in a name of 81d8f49, which is s3/RANDOM or s3/RANDOM/NUMBER and may be of either kind.
	CatalogID string
	IsGrant   bool
	// Sequence is 0 in a grant, a name of 81d8f49, and the retention reference that the migration derives from one.
	Sequence int64
	// Random identifies the write. The migration keeps it.
	Random string
}

// ParseName returns false unless a catalog can have generated name.
func ParseName(name string) (_ Name, isValid bool) {
	rest, hasPrefix := strings.CutPrefix(name, referencePrefix)
	if retained, isRetained := strings.CutPrefix(name, blob.RetainedPrefix); isRetained {
		rest = retained
	}
	first, second, hasSecond := strings.Cut(rest, "/")
	if !hasPrefix || !isRandomText(first) {
		return Name{}, false
	}
	if _, err := strconv.ParseUint(second, 10, 63); !hasSecond || err == nil {
		return Name{Random: first}, true
	}
	if random, isGrant := strings.CutPrefix(second, grantPrefix); isGrant {
		return Name{CatalogID: first, IsGrant: true, Random: random}, isRandomText(random)
	}
	digits, random, _ := strings.Cut(second, "-")
	sequence, err := strconv.ParseUint(digits, 10, 63)
	return Name{CatalogID: first, Sequence: int64(sequence), Random: random}, err == nil && isRandomText(random)
}

func isRandomText(text string) bool {
	return text != "" && strings.Trim(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567") == ""
}

// GetOrigin identifies the write that created o. A change of visibility keeps it, and so does the migration. Multipart
// uploads store it, so it has the format of 81d8f49.
func (o *Object) GetOrigin() string {
	name, _ := ParseName(o.Reference)
	return referencePrefix + name.Random + "/1"
}
