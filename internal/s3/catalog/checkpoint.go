package catalog

import (
	"context"
	"crypto/rand"
	"strconv"

	"github.com/vanterra/gimbal/internal/blob"
)

// The catalog names one record in the cluster, its checkpoint, and replaces it after it has changed. A catalog whose
// checkpoint the cluster has ended is therefore an outdated copy. Each checkpoint has a blob of its own, whose content is
// its name, so that no blob accumulates tombstones. The cluster stores a checkpoint before the catalog names it, unless it is a first one.

// legacyCatalogID stands in the first checkpoint of a catalog of 81d8f49, whose copies each get another ID.
const legacyCatalogID = "legacy"

// The values of Checkpoint.Era in a first checkpoint.
const (
	initialEra  int64 = -1
	restoredEra int64 = -2
)

// Checkpoint is the current checkpoint of a catalog.
type Checkpoint struct {
	Name string
	// Era is one that the cluster had reached before the checkpoint or its marker ended, unless IsFirst.
	Era int64
	// sequence is the highest one that had committed at its creation, and lastSequence the highest one now.
	sequence, lastSequence int64
	markerNumber           int64
}

func (c *Checkpoint) getColumns() []any {
	return []any{&c.Name, &c.Era, &c.sequence, &c.lastSequence, &c.markerNumber}
}

// GetReference returns the checkpoint's reference.
func (c *Checkpoint) GetReference() Reference {
	return Reference{c.Name, blob.ID(blob.Sum([]byte(c.Name))), RecordOwner}
}

// IsFirst reports whether the checkpoint was named without the cluster, at the creation or a restore of the catalog.
func (c *Checkpoint) IsFirst() bool { return c.Era < 0 }

// IsInitial reports whether the catalog has neither served nor been restored, so that a copy of it may have another ID.
func (c *Checkpoint) IsInitial() bool { return c.Era == initialEra }

// IsLegacy reports whether the checkpoint is the initial one of a catalog of 81d8f49, which its copies share.
func (c *Checkpoint) IsLegacy() bool {
	record, _ := ParseRecord(c.GetReference())
	return record.CatalogID == legacyCatalogID
}

// GetUsageReference returns the permanent record that follows checkpoint, a reference of a CheckpointRecord, on its blob.
func GetUsageReference(checkpoint Reference) Reference {
	record, _ := ParseRecord(checkpoint)
	record.Kind = UsedCheckpointRecord
	checkpoint.Name = record.GetName()
	return checkpoint
}

// PrecedesWrites reports whether a write with a higher sequence than all earlier ones has committed since its creation.
func (c *Checkpoint) PrecedesWrites() bool { return c.lastSequence > c.sequence }

const selectLastSequence = "(SELECT coalesce(max(sequence), 0) FROM last_writes)"

// GetCheckpoint returns the current checkpoint.
func (c *Catalog) GetCheckpoint(ctx context.Context) (*Checkpoint, error) {
	return queryRow[Checkpoint](ctx, c, errMissingState,
		"SELECT checkpoint_name, checkpoint_era, checkpoint_sequence, "+selectLastSequence+", marker_number FROM catalog_state")
}

// GetWriteCount returns the number of changes of keys, and deletions of access keys, that this process has attempted and ended.
func (c *Catalog) GetWriteCount() int64 { return c.writeCount.Load() }

// ReplaceCheckpoint replaces current, unless another instance has, and returns the outbox entry of its tombstone. era
// becomes Checkpoint.Era.
func (c *Catalog) ReplaceCheckpoint(ctx context.Context, current *Checkpoint, era uint32) (entries []Entry, err error) {
	reference := current.GetReference()
	err = c.runTransaction(ctx, func(t *transaction) error {
		rowCount, err := t.countChanges("UPDATE catalog_state SET checkpoint_name = $1, checkpoint_era = $3, checkpoint_sequence = "+selectLastSequence+
			" WHERE checkpoint_name = $2", c.ComputeNextCheckpointName(current), current.Name, int64(era))
		if entries = nil; rowCount == 0 {
			return err
		}
		if err := t.queueTombstone(-1, reference.Name, reference); err != nil {
			return err
		}
		entries, err = t.listEntries(-1, reference.Name)
		return err
	})
	return entries, err
}

const whereCheckpointIsCurrent = " WHERE checkpoint_name = $1 AND marker_number = $2"

// AdvanceCheckpointEra raises the Era of current to era, in which the cluster has shown that neither it nor its marker has ended.
func (c *Catalog) AdvanceCheckpointEra(ctx context.Context, current *Checkpoint, era uint32) error {
	return c.runStatement(ctx, "UPDATE catalog_state SET checkpoint_era = $3"+whereCheckpointIsCurrent+" AND checkpoint_era < $3",
		current.Name, current.markerNumber, int64(era))
}

// MarkOutdated sets IsBackup and returns true if the catalog still names ended and its marker.
func (c *Catalog) MarkOutdated(ctx context.Context, ended *Checkpoint) (isOutdated bool, err error) {
	err = c.runTransaction(ctx, func(t *transaction) error {
		rowCount, err := t.countChanges("UPDATE catalog_state SET is_backup = TRUE"+whereCheckpointIsCurrent, ended.Name, ended.markerNumber)
		isOutdated = rowCount > 0
		return err
	})
	return isOutdated && err == nil, err
}

// IsCheckpointCurrent is MarkOutdated without its change.
func (c *Catalog) IsCheckpointCurrent(ctx context.Context, checkpoint *Checkpoint) (bool, error) {
	current, err := c.GetCheckpoint(ctx)
	return err == nil && current.GetMarker() == checkpoint.GetMarker(), err
}

func (c *Catalog) newCheckpointName() string {
	return Record{c.id, CheckpointRecord, rand.Text()}.GetName()
}

// ComputeNextCheckpointName gives two copies that both replace current the same checkpoint, which the next replacement by either
// ends. With a name each, neither would ever be outdated.
func (c *Catalog) ComputeNextCheckpointName(current *Checkpoint) string {
	return Record{c.id, CheckpointRecord, blob.ID(blob.Sum([]byte(current.Name))).String()}.GetName()
}

// chooseFirstCheckpointName returns the same name in all copies of a catalog of 81d8f49 that have the same oldest bucket.
func (c *Catalog) chooseFirstCheckpointName(t *transaction) (string, error) {
	bucketID, err := queryRow[number](t.ctx, t, nil, "SELECT id FROM buckets ORDER BY created_at, id LIMIT 1")
	if bucketID == nil {
		return c.newCheckpointName(), err
	}
	return FormatLegacyCheckpointName(strconv.FormatInt(int64(*bucketID), 10)), nil
}

// FormatLegacyCheckpointName returns the name of the first checkpoint of a catalog of 81d8f49 whose oldest bucket has bucketID.
func FormatLegacyCheckpointName(bucketID string) string {
	return Record{legacyCatalogID, CheckpointRecord, bucketID}.GetName()
}
