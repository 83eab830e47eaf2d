package upload

import (
	"context"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/base/fairbudget"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// maxLag is how far a node may fall behind before writes pause. Later, its reconciler would repair the same pairs.
	maxLag = time.Second
	// minLaggingCallCount keeps a few late calls from counting as lag.
	minLaggingCallCount = 8
	// maxSlowdown limits the pauses to that multiple of the time in which quorums were storing groups. maxPauseCredit
	// is how much of that time can accumulate over several groups.
	maxSlowdown    = 3
	maxPauseCredit = time.Second
	// silenceTime is how long after its last completed call a node can cause a pause.
	silenceTime = 5 * time.Second
	// exclusionTime is how long a node causes no pause after it has exhausted the credit.
	exclusionTime = 30 * time.Second
	pauseStep     = 5 * time.Millisecond
)

// backlog accounts for the pair groups in flight to nodes that are behind the quorum, and pauses all writes while those
// nodes catch up. A node that is silent, or needs more than maxSlowdown, is left to repair instead
// (journal/design/upload.md).
type backlog struct {
	budget fairbudget.Budget[committee.NodeID]
	// gate is held by the write that spends the credit. The others queue behind it, and all continue together.
	gate chan struct{}

	mutex         sync.Mutex
	nodes         map[committee.NodeID]*nodeBacklog
	credit        time.Duration
	creditedUntil time.Time
}

type nodeBacklog struct {
	size      int64
	callCount int
	// storedCount is the calls that the node has completed, with the time constant maxLag.
	storedCount   ewma.DecayingValue
	storeTime     time.Time
	excludedUntil time.Time
}

func newBacklog() *backlog {
	return &backlog{
		budget: fairbudget.Budget[committee.NodeID]{Capacity: stragglerMemory},
		gate:   make(chan struct{}, 1), nodes: map[committee.NodeID]*nodeBacklog{},
	}
}

// getRecentCount estimates how many calls the node completes in maxLag.
func (n *nodeBacklog) getRecentCount(now time.Time) float64 {
	return n.storedCount.GetValue(now, maxLag)
}

// addCall charges a call of size bytes to node, and reports whether it fits.
func (b *backlog) addCall(node committee.NodeID, size int64) bool {
	if !b.budget.TryAcquire(node, size) {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.nodes[node] == nil {
		b.nodes[node] = &nodeBacklog{}
	}
	b.nodes[node].size += size
	b.nodes[node].callCount++
	return true
}

func (b *backlog) removeCall(node committee.NodeID, size int64, isStored bool) {
	b.budget.Release(node, size)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state, now := b.nodes[node], time.Now()
	state.size -= size
	state.callCount--
	if isStored {
		state.storedCount.AddTerm(now, maxLag, 1)
		state.storeTime = now
	}
}

// addCredit follows the quorum for a group that waitForNodes admitted at startTime.
func (b *backlog) addCredit(startTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	limit := max(maxPauseCredit, maxSlowdown*now.Sub(startTime))
	b.credit = min(b.credit+maxSlowdown*now.Sub(wait.GetLaterTime(startTime, b.creditedUntil)), limit)
	b.creditedUntil = now
}

// waitForNodes precedes the first transfer of each group, and returns the time of the pause. It ends early with ctx.
func (b *backlog) waitForNodes(ctx context.Context) (pauseTime time.Duration) {
	select {
	case b.gate <- struct{}{}:
		defer func() { <-b.gate }()
	case <-ctx.Done():
		return 0
	}
	for b.spendCredit() && wait.Sleep(ctx, pauseStep) {
		pauseTime += pauseStep
	}
	return pauseTime
}

// spendCredit reports whether writes pause for another pauseStep.
func (b *backlog) spendCredit() (isPaused bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for now := time.Now(); ; {
		lagging := b.findLaggingNode(now)
		if lagging == nil {
			return false
		}
		if b.credit >= pauseStep {
			b.credit -= pauseStep
			return true
		}
		lagging.excludedUntil = now.Add(exclusionTime)
	}
}

// findLaggingNode returns the node that most needs a pause, or nil. A pause starts while two thirds of the available
// memory are free, because the groups that have been admitted must still fit.
func (b *backlog) findLaggingNode(now time.Time) *nodeBacklog {
	var (
		slowest                *nodeBacklog
		highestLag             float64 // in units of maxLag
		awaitedSize, totalSize int64
		isLagging              bool
	)
	for node, state := range b.nodes {
		totalSize += state.size
		recentCount := state.getRecentCount(now)
		switch {
		case now.Before(state.excludedUntil):
		case now.Sub(state.storeTime) > silenceTime:
			if state.callCount == 0 {
				delete(b.nodes, node)
			}
		default:
			awaitedSize += state.size
			isLagging = isLagging || float64(state.callCount) > recentCount+minLaggingCallCount
			if lag := float64(state.callCount) / recentCount; lag > highestLag {
				slowest, highestLag = state, lag
			}
		}
	}
	if isLagging || 2*awaitedSize > stragglerMemory-totalSize {
		return slowest
	}
	return nil
}
