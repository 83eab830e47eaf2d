package gc

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// rangeBits is the length of the ID prefix that names an idRange. At 40 million blobs, a range has about 40.
const rangeBits = 20

// idRange is the IDs with one prefix. They are in one partition.
type idRange uint32

func getRange(id blob.ID) idRange { return idRange(binary.BigEndian.Uint32(id[:]) >> (32 - rangeBits)) }

func (r idRange) getBounds() (first, last blob.ID) {
	for index := range last {
		last[index] = 0xff
	}
	binary.BigEndian.PutUint32(first[:], uint32(r)<<(32-rangeBits))
	binary.BigEndian.PutUint32(last[:], (uint32(r)+1)<<(32-rangeBits)-1)
	return first, last
}

// dueTimes says when entries must be examined, in milliseconds. Either time suffices.
type dueTimes struct {
	// expiry is a Unix time that both clocks of invariant I4 must reach.
	expiry int64
	// timeout is on the monotonic clock, and counts from the start of the Collector.
	timeout int64
}

var neverDue = dueTimes{blob.NoExpiry, blob.NoExpiry}

func (d dueTimes) getEarliest(other dueTimes) dueTimes {
	return dueTimes{min(d.expiry, other.expiry), min(d.timeout, other.timeout)}
}

func (d dueTimes) isDue(now dueTimes) bool { return d.expiry <= now.expiry || d.timeout <= now.timeout }

// partitionSchedule lists the ranges of one partition in which something will become collectable, so that an epoch
// reads only those.
type partitionSchedule struct {
	ranges map[idRange]dueTimes
	// earliest is at most the times of every range.
	earliest dueTimes
	// A full scan fills ranges at the start, and repeats it at scanAt. cursor is its last ID, or nil.
	scanAt time.Time
	cursor *blob.ID
	drop   dropState
	// unconfirmed and erasures require Collector.mutex.
	unconfirmed unconfirmedDrops
	erasures    erasureState
}

func (p *partitionSchedule) addRange(ids idRange, due dueTimes) {
	if due == neverDue {
		return
	}
	if known, isKnown := p.ranges[ids]; isKnown {
		due = due.getEarliest(known)
	}
	p.ranges[ids], p.earliest = due, p.earliest.getEarliest(due)
}

// listDueRanges returns the ranges that are due at now, in order. The caller takes each of them.
func (p *partitionSchedule) listDueRanges(now dueTimes) (due []idRange) {
	if !p.earliest.isDue(now) {
		return nil
	}
	p.earliest = neverDue
	for ids, times := range p.ranges {
		if times.isDue(now) {
			due = append(due, ids)
		} else {
			p.earliest = p.earliest.getEarliest(times)
		}
	}
	slices.Sort(due)
	return due
}

// takeRange removes the times of ids, except an expiry that is not due at now. It reports whether the expiry was due.
func (p *partitionSchedule) takeRange(ids idRange, now dueTimes) (hasExpired bool) {
	expiry := p.ranges[ids].expiry
	delete(p.ranges, ids)
	if expiry > now.expiry {
		p.addRange(ids, dueTimes{expiry, blob.NoExpiry})
	}
	return expiry <= now.expiry
}
