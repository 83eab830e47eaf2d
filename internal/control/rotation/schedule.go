package rotation

import (
	"cmp"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// A scheduled rotation is announced for the last sixth of its interval.
	noticeDivisor = 6
	// defaultHandoverDuration sets deadlines when no rotations are scheduled.
	defaultHandoverDuration = time.Hour
	// minRenewalAge is the least time between an epoch and its renewal.
	minRenewalAge = time.Hour
	// maxClockSkew is how far an epoch's start time may be ahead of the leader's clock before one of them counts as wrong.
	maxClockSkew = time.Minute
)

// Schedule is the durable state of the scheduled rotations. Their times are one interval apart, whatever other
// epochs start. An interval of 0 means that none are scheduled.
type Schedule struct {
	NextTime time.Time `cbor:"1,keyasint,omitzero"`
	IsPaused bool      `cbor:"2,keyasint,omitempty"`
	// ResumeTime ends the pause, unless it is zero.
	ResumeTime time.Time `cbor:"3,keyasint,omitzero"`
}

// Update returns the schedule at now. A schedule that has no NextTime begins at firstEpochTime.
func (s Schedule) Update(now, firstEpochTime time.Time, interval time.Duration) Schedule {
	if s.IsPaused && !s.ResumeTime.IsZero() && !now.Before(s.ResumeTime) {
		s.IsPaused, s.ResumeTime = false, time.Time{}
	}
	if interval == 0 {
		s.NextTime = time.Time{}
		return s
	}
	if s.NextTime.IsZero() {
		s.NextTime = firstEpochTime.Add(interval)
	}
	// The clock has jumped back, or the interval has been shortened.
	if remaining := s.NextTime.Sub(now); remaining > interval+interval/2 {
		s.NextTime = now.Add(remaining % interval)
	}
	if s.IsPaused {
		s = s.advanceNextTime(now, interval)
	}
	return s
}

// advanceNextTime moves NextTime, by whole intervals, past limit.
func (s Schedule) advanceNextTime(limit time.Time, interval time.Duration) Schedule {
	if interval > 0 && !s.NextTime.After(limit) {
		s.NextTime = limit.Add(interval - limit.Sub(s.NextTime)%interval)
	}
	return s
}

// IsNoticeDue reports whether the notice of the next scheduled rotation has begun.
func (s Schedule) IsNoticeDue(now time.Time, interval time.Duration) bool {
	return interval > 0 && !s.IsPaused && s.NextTime.Sub(now) <= interval/noticeDivisor
}

// IsRenewalDue reports whether current needs a successor although no slot has to move. Nodes delete expired data only up
// to the start time of their committee (invariant I4), so that time must advance without rotations too.
func IsRenewalDue(current *committee.Committee, now time.Time) bool {
	return now.After(current.Deadline) && now.Sub(current.StartTime) > minRenewalAge || current.StartTime.Sub(now) > maxClockSkew
}

// GetCorrectedDeadline returns the deadline of current. If current starts in the future, it counts as starting now.
func GetCorrectedDeadline(current *committee.Committee, now time.Time) time.Time {
	if skew := current.StartTime.Sub(now); skew > maxClockSkew {
		return current.Deadline.Add(-skew)
	}
	return current.Deadline
}

// RecordRotation returns the schedule after a rotation at now. An operator's rotation stands in for a scheduled one
// only if that came due during its notice. Missed rotations are skipped, and a late one gets half an interval at least.
func (s Schedule) RecordRotation(now time.Time, interval time.Duration, isScheduled bool) Schedule {
	if !isScheduled && s.NextTime.After(now) {
		return s
	}
	return s.advanceNextTime(now.Add(interval/2), interval)
}

// Handover describes the moves at the start of an epoch.
type Handover struct {
	// PreviousDeadline is that of the previous epoch, and IsUnfinished says whether its handover continues.
	PreviousDeadline time.Time
	IsUnfinished     bool
	IsScheduled      bool
	HasNewMoves      bool
}

// GetDeadline returns the deadline of an epoch that starts at now, once RecordRotation has been applied. No other
// epoch moves the deadline of a scheduled rotation or of an unfinished handover.
func (s Schedule) GetDeadline(now time.Time, interval time.Duration, handover Handover) time.Time {
	switch {
	case handover.IsScheduled && interval > 0:
		return s.NextTime
	case handover.IsUnfinished || !handover.HasNewMoves && handover.PreviousDeadline.After(now):
		return handover.PreviousDeadline
	}
	return now.Add(cmp.Or(interval, defaultHandoverDuration))
}
