package fetch

import (
	"sync"
	"time"
)

// journal/design/overload.md has the measurements behind these values.
const (
	// maxRequestAge is the wait for a core from which a read starts no fetch, since that would end after its deadline.
	maxRequestAge = FirstByteTimeout - minFetchTime
	// maxPausedRequestAge is the part of the wait that counts for pauseRecoveryTime after a pause of the process. Serving
	// that backlog ends it soonest, whereas its refusal would start retries.
	maxPausedRequestAge, pauseRecoveryTime = 200 * time.Millisecond, 2 * time.Second
	// minPauseDuration is well below maxRequestAge, since the backlog of a pause also waits for a core and for admission.
	minPauseDuration = 300 * time.Millisecond
	// A backlog lasts while requests above maxPausedRequestAge are at most maxLateRequestGap apart.
	maxLateRequestGap = 250 * time.Millisecond
)

// requestBacklog tells a pause of the process from a lasting shortage of CPU time, which only refusals end. It is safe for
// concurrent use.
type requestBacklog struct {
	mutex sync.Mutex
	// The first and the latest late request of the backlog were read at startTime and lateTime.
	startTime, lateTime time.Time
	followsPause        bool
}

// countAge returns the part of a request's wait for a core that counts against its deadline.
func (b *requestBacklog) countAge(age time.Duration) time.Duration {
	if age <= maxPausedRequestAge {
		return age
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if now.Sub(b.lateTime) > maxLateRequestGap {
		b.startTime, b.followsPause = now, false
	}
	// A queue that grows while the process runs has no request that was already that old at startTime.
	duration := now.Sub(b.startTime)
	b.lateTime, b.followsPause = now, b.followsPause || age-duration >= minPauseDuration
	if b.followsPause && duration < pauseRecoveryTime {
		return maxPausedRequestAge
	}
	return min(age, maxRequestAge)
}
