package gc

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/wire"
)

// Indexes differ while only some have dropped a partition's tombstones, and each index sync then lists those. So all nodes
// scan a partition at the same time: dropDelay into the era, when they have its marker, and after dropScanTime for each
// record of the earlier partitions.
const (
	dropDelay     = wire.FreshnessWindow
	dropScanTime  = 100 * time.Microsecond
	maxDropSpread = time.Hour
)

// dropState is the progress of a partition toward the floor. Only Run uses it.
type dropState struct {
	// floor is the rank below which the collector drops records.
	floor blob.Rank
	// dueTime is when floor will rise, or zero.
	dueTime time.Time
}

// IsDropped reports whether a synced index treats record, which may be nil, as absent because of the floor of current.
// That holds before the collector has deleted it too.
func (c *Collector) IsDropped(current *assignment.Roles, record *blob.Record) bool {
	return record != nil && current.View.Committee.IsOld(record) && c.isDroppable(c.GetRetention(current), record)
}

// isDroppable reports whether an index can do without record once that is old.
func (c *Collector) isDroppable(retention Retention, record *blob.Record) bool {
	hasEnded := func(record *blob.Record) bool {
		return record.IsTombstone() && record.Purpose != blob.PurposeIntent || retention.isExpired(record, recordGrace)
	}
	if !hasEnded(record) {
		return false
	}
	if record.IsReservation || record.Reference.Name != "" || record.Reference.IsLegacy() {
		return true
	}
	// Without a record of this reference, a repeated deletion would delete the legacy one.
	legacy, err := c.Store.GetRecord(blob.Position{ID: record.ID})
	return err == nil && (legacy == nil || hasEnded(legacy))
}

// isDeletable reports whether the collector deletes record, which may be nil. An index that is catching up needs its
// tombstones against the records that a lying peer replays.
func (c *Collector) isDeletable(retention Retention, record *blob.Record) bool {
	if record == nil {
		return false
	}
	partition := c.Params.GetPartition(record.ID)
	return retention.IsObsolete(record) ||
		record.GetRank() < c.schedules[partition].drop.floor && c.Store.IsSynced(partition) && c.isDroppable(retention, record)
}

// advanceFloor raises the floor of partition when that is due, and starts a full scan. The floor follows the marker, so a
// node that gets an outdated committee after a restart still knows which records it may have dropped.
func (c *Collector) advanceFloor(current *assignment.Roles, partition int) {
	schedule := &c.schedules[partition]
	if schedule.cursor == nil && c.takeDropRetry(partition) {
		schedule.scanAt = time.Time{}
	}
	markerEra, _ := c.Store.GetMarker(partition)
	switch floor := markerEra.GetFloor(); {
	case floor <= schedule.drop.floor:
		schedule.drop = dropState{floor: floor}
	case schedule.drop.dueTime.IsZero():
		spread := min(time.Duration(c.Store.GetRecordCount(partition)*c.Params.PartitionCount)*dropScanTime, maxDropSpread)
		delay := dropDelay + spread/time.Duration(c.Params.PartitionCount)*time.Duration(partition)
		schedule.drop.dueTime = time.Now().Add(delay - max(c.Now().Sub(current.View.Committee.EraStartTime), 0))
	case !time.Now().Before(schedule.drop.dueTime) && schedule.cursor == nil: // A scan in progress ends first.
		schedule.drop, schedule.scanAt = dropState{floor: floor}, time.Time{}
		c.resetDropRetry(partition)
	}
}
