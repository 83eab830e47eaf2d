package control

import (
	"maps"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/identity"
)

// callerSet holds the time of each process's latest heartbeat to this controller, whether it led or not.
type callerSet struct {
	mutex     sync.Mutex
	callTimes map[identity.Peer]time.Time
}

func (s *callerSet) recordCall(peer identity.Peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	allocateMap(&s.callTimes)
	s.callTimes[peer] = time.Now()
}

// CountCallers returns the number of nodes and gateways that have recently sent this controller a heartbeat.
// A follower gets heartbeats only from processes that search for the leader.
func (c *Controller) CountCallers() int {
	c.callers.mutex.Lock()
	defer c.callers.mutex.Unlock()
	maps.DeleteFunc(c.callers.callTimes, func(_ identity.Peer, callTime time.Time) bool { return time.Since(callTime) > downTimeout })
	return len(c.callers.callTimes)
}
