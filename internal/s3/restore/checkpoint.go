package restore

import (
	"context"
	"errors"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

var errCheckpointEnded = errors.New("the checkpoint has ended in the cluster")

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
	// storedSuccessorName is that of the last storeSuccessor.
	storedSuccessorName string
}

// NewCheckpointer returns the Checkpointer of served.
func NewCheckpointer(served *catalog.Catalog, service *client.Client) *Checkpointer {
	return &Checkpointer{catalog: served, service: service}
}

// UpdateCheckpoint is VerifyCatalog, and then replaces the checkpoint if the catalog has changed, or if it is a first one. Every
// copy that lacks an earlier write of this instance is outdated afterwards.
func (c *Checkpointer) UpdateCheckpoint(ctx context.Context) error {
	writeCount := c.catalog.GetWriteCount()
	checkpoint, err := c.storeCheckpoint(ctx)
	// A deletion of all references of its blob ends a checkpoint too, without making the catalog outdated.
	isEnded := errors.Is(err, errCheckpointEnded)
	if isEnded {
		checkpoint, _, err = Check{Catalog: c.catalog, Service: c.service}.findCheckpoint(ctx)
	}
	if err == nil && checkpoint.IsLegacy() {
		err = c.claimLegacyCatalog(ctx, checkpoint)
	}
	if err == nil {
		err = c.storeSuccessor(ctx, checkpoint)
	}
	if err != nil || !isEnded && writeCount == c.writeCount && !checkpoint.PrecedesWrites() && !checkpoint.IsFirst() {
		return err
	}
	if checkpoint.IsFirst() {
		if err := recordUsage(ctx, refsync.NewCluster(c.service), checkpoint.GetReference()); err != nil {
			return err
		}
	}
	entries, err := c.catalog.ReplaceCheckpoint(ctx, checkpoint, c.service.GetEra())
	if err != nil {
		return err
	}
	c.writeCount = writeCount
	if err := refsync.NewOutbox(c.catalog, refsync.NewCluster(c.service)).ExecuteEntries(ctx, entries); err != nil {
		return err
	}
	if checkpoint, err = c.storeCheckpoint(ctx); err != nil {
		return err
	}
	return c.storeSuccessor(ctx, checkpoint)
}

// storeSuccessor stores the checkpoint that will replace current. Whenever the instance crashes, its catalog then names one that
// a restore ends and that a read confirms. It is stored ahead, so that a cluster which has since become full still ends current.
func (c *Checkpointer) storeSuccessor(ctx context.Context, current *catalog.Checkpoint) error {
	name := c.catalog.ComputeNextCheckpointName(current)
	if name == c.storedSuccessorName {
		return nil
	}
	// An ended successor is judged like any checkpoint, if the catalog names it.
	if err := c.putCheckpoint(ctx, name); err != nil && !errors.Is(err, errCheckpointEnded) {
		return err
	}
	c.storedSuccessorName = name
	return nil
}

// putCheckpoint returns errCheckpointEnded instead of reviving an ended checkpoint.
func (c *Checkpointer) putCheckpoint(ctx context.Context, name string) error {
	_, err := c.service.ForOwner(catalog.RecordOwner).PutBytes(ctx, []byte(name), client.WithReference(name),
		client.WithVisibility(client.Private), client.WithReservationCheck(func(context.Context) error { return errCheckpointEnded }))
	return err
}

// storeCheckpoint returns the current checkpoint, once the cluster has it. It never revives an ended one.
func (c *Checkpointer) storeCheckpoint(ctx context.Context) (*catalog.Checkpoint, error) {
	checkpoint, isStored, err := Check{Catalog: c.catalog, Service: c.service}.findCheckpoint(ctx)
	if err == nil && !isStored {
		err = c.putCheckpoint(ctx, checkpoint.Name)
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
			err := recordUsage(ctx, c.Cluster, reference)
			if refsync.IsContentLost(err) { // The content of a checkpoint is its name.
				err = c.UploadRecord(ctx, catalog.GetUsageReference(reference).Name, []byte(reference.Name))
			}
			if err != nil {
				return err
			}
			checkpoints = append(checkpoints, reference)
		}
	}
	return c.Catalog.QueueUnnamedReferences(ctx, nil, checkpoints)
}
