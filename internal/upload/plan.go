package upload

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// plan is one record to commit, and the content to store first.
type plan struct {
	// record is unsigned. If ttl is set, its expiry is raised to that long after the commit.
	record blob.Record
	ttl    *time.Duration
	// clockLag is how far the gateway's clock is behind the nodes' clocks, which decide on expiry.
	clockLag time.Duration
	// current is the highest record that the lookup found, or nil.
	current *blob.Record
	// isStored skips the first phase. Pairs are then sent only to nodes that report them missing.
	isStored bool
	// content and metadata are nil if the operation has no content.
	content  *spool
	metadata *blob.Metadata
}

// raiseGeneration moves the record to the first generation from minGeneration that keeps it live, or
// keeps it a tombstone.
func (p *plan) raiseGeneration(minGeneration uint32) {
	if p.record.Generation >= minGeneration {
		return
	}
	p.record.Generation = minGeneration + (minGeneration-p.record.Generation)%2
	// The stored pairs are of an earlier generation, which a tombstone that is still spreading deletes.
	p.isStored = p.isStored && p.content == nil
}

// needsReservation reports whether the record starts a generation other than the one that the lookup
// reserved. reservation may be nil.
func (p *plan) needsReservation(reservation *blob.Record) bool {
	generation := p.record.Generation
	isStarted := generation == 0 || p.current != nil && p.current.Generation == generation
	return !isStarted && (reservation == nil || reservation.GetReservedGeneration() != generation)
}

// signRecord returns the record to commit. It reuses an equivalent current record, so that the
// nodes' indexes do not change.
func (u *Uploader) signRecord(p plan, c *committee.Committee) blob.Record {
	record := p.record
	switch {
	case p.ttl == nil:
	case *p.ttl == NoTTL:
		record.ExpiresAt = blob.NoExpiry
	default:
		record.ExpiresAt = max(record.ExpiresAt, u.config.Now().Add(p.clockLag).UnixMilli()+p.ttl.Milliseconds())
	}
	if current := p.current; current != nil && current.Generation == record.Generation &&
		current.ExpiresAt == record.ExpiresAt && c.IsWriterKeyActive(current.WriterKey) {
		return *current
	}
	return record.Sign(u.config.WriterKey)
}
