package restore

import (
	"context"
	"errors"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

// ErrOutdated refuses a catalog that lacks writes which the cluster has seen.
var ErrOutdated = errors.New(`the catalog is an outdated copy: the cluster has recorded a later state of it. ` +
	`Use the current catalog, or make this one current with "gimbal-s3 finish-restore"`)

var errCheckpointEnded = errors.New("the checkpoint has ended in the cluster")

// CheckCatalog returns ErrOutdated, and marks source as a backup, if the cluster has ended its checkpoint.
func CheckCatalog(ctx context.Context, source *catalog.Catalog, service *client.Client) error {
	_, _, err := findCheckpoint(ctx, source, service)
	return err
}

// findCheckpoint is CheckCatalog, and also returns the checkpoint and whether the cluster has it.
func findCheckpoint(ctx context.Context, source *catalog.Catalog, service *client.Client) (_ *catalog.Checkpoint, isStored bool, _ error) {
	for {
		checkpoint, err := source.GetCheckpoint(ctx)
		if err != nil {
			return nil, false, err
		}
		if state, err := getCheckpointState(ctx, checkpoint, service); state != "ended" {
			return checkpoint, state == "live", err
		}
		if isOutdated, err := source.MarkOutdated(ctx, checkpoint); err != nil {
			return nil, false, err
		} else if isOutdated {
			return nil, false, ErrOutdated
		}
	}
}

// getCheckpointState is getReferenceState, but also returns "ended" if the cluster may have dropped the checkpoint's tombstone.
func getCheckpointState(ctx context.Context, checkpoint *catalog.Checkpoint, service *client.Client) (string, error) {
	reference := checkpoint.GetReference()
	state, err := getReferenceState(ctx, reference, service)
	era := blob.Era(service.GetEra())
	switch {
	case state != "absent" || era.KeepsTombstonesSince(blob.Era(max(checkpoint.Era, 0))):
		return state, err
	case !checkpoint.IsFirst():
		return "ended", nil
	}
	if usage, err := getReferenceState(ctx, catalog.GetUsageReference(reference), service); err != nil {
		return "", err
	} else if usage != "live" {
		return state, nil
	}
	// Another instance may have stored both since the first lookup.
	if state, err = getReferenceState(ctx, reference, service); state == "absent" {
		return "ended", nil
	}
	return state, err
}

// getReferenceState returns "live", "ended" or "absent", or an error.
func getReferenceState(ctx context.Context, reference catalog.Reference, service *client.Client) (string, error) {
	_, err := service.ForOwner(reference.Owner).GetCertificate(ctx, reference.BlobID, client.WithReference(reference.Name))
	if refusal, _ := errors.AsType[*client.StatusError](err); refusal != nil && refusal.ReferenceState != "" {
		return refusal.ReferenceState, nil
	} else if err != nil {
		return "", err
	}
	return "live", nil
}

// recordUsage precedes the end of a checkpoint that may be a first one, whose era no copy of the catalog knows.
func recordUsage(ctx context.Context, cluster refsync.Cluster, checkpoint catalog.Reference) error {
	if err := cluster.AddReference(ctx, catalog.GetUsageReference(checkpoint), client.Private, nil); !errors.Is(err, refsync.ErrBlobDeleted) {
		return err
	}
	return nil
}

// Checkpointer keeps the checkpoint of a serving catalog in the cluster. Each instance has one.
type Checkpointer struct {
	catalog *catalog.Catalog
	service *client.Client
	// writeCount is the catalog's GetWriteCount before the last replacement.
	writeCount int64
}

// NewCheckpointer returns the Checkpointer of served.
func NewCheckpointer(served *catalog.Catalog, service *client.Client) *Checkpointer {
	return &Checkpointer{catalog: served, service: service}
}

// UpdateCheckpoint is CheckCatalog, and then replaces the checkpoint if the catalog has changed. Every copy that lacks an
// earlier write of this instance is outdated afterwards.
func (c *Checkpointer) UpdateCheckpoint(ctx context.Context) error {
	writeCount := c.catalog.GetWriteCount()
	checkpoint, err := c.storeCheckpoint(ctx)
	// A deletion of all references of its blob ends a checkpoint too, without making the catalog outdated.
	isEnded := errors.Is(err, errCheckpointEnded)
	if isEnded {
		checkpoint, _, err = findCheckpoint(ctx, c.catalog, c.service)
	}
	if err != nil || !isEnded && writeCount == c.writeCount && !checkpoint.PrecedesWrites() {
		return err
	}
	cluster := refsync.NewCluster(c.service)
	if checkpoint.IsFirst() {
		if err := recordUsage(ctx, cluster, checkpoint.GetReference()); err != nil {
			return err
		}
	}
	entries, err := c.catalog.ReplaceCheckpoint(ctx, checkpoint, c.service.GetEra())
	if err != nil {
		return err
	}
	c.writeCount = writeCount
	if err := refsync.NewOutbox(c.catalog, cluster).ExecuteEntries(ctx, entries); err != nil {
		return err
	}
	_, err = c.storeCheckpoint(ctx)
	return err
}

// storeCheckpoint returns the current checkpoint, once the cluster has it. It never revives an ended one.
func (c *Checkpointer) storeCheckpoint(ctx context.Context) (*catalog.Checkpoint, error) {
	checkpoint, isStored, err := findCheckpoint(ctx, c.catalog, c.service)
	if err == nil && !isStored {
		_, err = c.service.ForOwner(catalog.RecordOwner).PutBytes(ctx, []byte(checkpoint.Name), client.WithReference(checkpoint.Name),
			client.WithVisibility(client.Private), client.WithReservationCheck(func(context.Context) error { return errCheckpointEnded }))
	}
	return checkpoint, err
}

// queueCheckpoints ends every checkpoint of the catalog, so that the one which the backup replaces is outdated if it returns.
func (c *comparison) queueCheckpoints(ctx context.Context) error {
	current, err := c.Catalog.GetCheckpoint(ctx)
	if err != nil {
		return err
	}
	var checkpoints []catalog.Reference
	for _, reference := range c.listing.records {
		record, _ := catalog.ParseRecord(reference)
		if reference.Name == current.Name || record.Kind == catalog.CheckpointRecord && c.isOwnID[record.CatalogID] {
			if err := recordUsage(ctx, c.Cluster, reference); err != nil {
				return err
			}
			checkpoints = append(checkpoints, reference)
		}
	}
	return c.Catalog.QueueUnnamedReferences(ctx, nil, checkpoints)
}
