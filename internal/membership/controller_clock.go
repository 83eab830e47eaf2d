package membership

import "time"

// controllerClock is a HeartbeatReply.Clock, and its arrival by the monotonic clock.
type controllerClock struct{ controllerTime, arrivalTime time.Time }

// RecordControllerClock takes the leader's wall clock in Unix milliseconds, and ignores 0.
func (a *Agent) RecordControllerClock(clock int64) {
	if clock != 0 {
		a.controllerClock.Store(&controllerClock{time.UnixMilli(clock), time.Now()})
	}
}

// GetControllerTime returns a lower bound of the leader's wall clock, which does not depend on the local one. Until a poll has
// reported that clock, it is the start of the epoch. It requires a committee.
func (a *Agent) GetControllerTime() time.Time {
	if clock := a.controllerClock.Load(); clock != nil {
		return clock.controllerTime.Add(time.Since(clock.arrivalTime))
	}
	return a.GetCommittee().StartTime
}

// GetPrewarmTime returns the time to compare with Prewarm.EndUnixMilli, which the leader's clock has set. Until that clock is
// known it is the local one, since the start of the epoch would revive ended prewarms.
func (a *Agent) GetPrewarmTime() time.Time {
	if clock := a.GetControllerClock(); clock != 0 {
		return time.UnixMilli(clock)
	}
	return time.Now()
}

// GetControllerClock returns the argument for another process's RecordControllerClock. It is 0 until the leader's clock is known.
func (a *Agent) GetControllerClock() int64 {
	if a.controllerClock.Load() == nil {
		return 0
	}
	return a.GetControllerTime().UnixMilli()
}
