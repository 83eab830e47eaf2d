package route

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// A suspension doubles from minSuspension while the gateway fails again within maxSuspension of its return.
	minSuspension, maxSuspension = 100 * time.Millisecond, 5 * time.Second
	// A gateway is slow if its high latency exceeds latencyMargin plus latencyFactor times that of its substitute.
	latencyMargin, latencyFactor = 5 * time.Millisecond, 3
	// latencyWeight is that of a sample in a moving average. One below the high latency has only fallWeight in that.
	latencyWeight, fallWeight = 1.0 / 8, 1.0 / 128
	// A slow gateway returns with returnLatencyShare of that limit, so one or two slow samples suspend it again.
	returnLatencyShare = 0.9
	// A gateway on probation gets no further request while one is open, but at least one per maxTrialDuration.
	maxTrialDuration = time.Second
	// Each request earns hedgeShare of a hedge, and at most maxHedgeCount are saved.
	hedgeShare, maxHedgeCount = 0.05, 10
)

// State says how far a gateway is avoided. A higher state is selected only if no lower one is left.
type State int

// The states of a gateway.
const (
	StateHealthy State = iota
	// StateSuspended is that of a gateway that answers, but has a fault, a high latency or a high load.
	StateSuspended
	// StateUnreachable follows a failed connection or a silence.
	StateUnreachable
)

// Gateway is what a Selector knows of one gateway.
type Gateway struct {
	seed Seed

	// The Selector's mutex guards the fields below.
	openCount     int
	baseState     State
	isOnProbation bool
	suspension    time.Duration
	returnTime    time.Time
	// trialEndTime is maxTrialDuration after the latest BeginRequest, or zero if EndRequest has followed that.
	trialEndTime time.Time
	// logLatency is the moving average of the logarithm of nanoseconds, which one outlier barely moves. It starts at 0.
	logLatency float64
	// logHighLatency follows the slower samples. The plain average of hits and misses depends on their shares, which a
	// suspension changes: diverted reads are misses, and would make each substitute look slow in turn.
	logHighLatency float64
}

// NewGateway returns a healthy gateway.
func NewGateway(name string) *Gateway { return &Gateway{seed: NewSeed(name)} }

func getDuration(logLatency float64) time.Duration {
	if logLatency == 0 {
		return 0
	}
	return time.Duration(math.Exp(logLatency))
}

func (g *Gateway) getState(now time.Time) State {
	if now.Before(g.returnTime) {
		return max(g.baseState, StateSuspended)
	}
	return g.baseState
}

func (g *Gateway) suspend(now time.Time) {
	switch {
	case now.Before(g.returnTime):
		return
	case now.Sub(g.returnTime) > maxSuspension:
		g.suspension = minSuspension
	default:
		g.suspension = min(2*g.suspension, maxSuspension)
	}
	g.returnTime = now.Add(g.suspension)
}

// Selector picks the owner of a key, or a substitute while the owner is slow, overloaded or unreachable. Those states
// only reorder the gateways, so a fault that all of them share leaves each key with its owner. It does no I/O, is safe
// for concurrent use, and its zero value has a full budget of hedges.
type Selector struct {
	mutex           sync.Mutex
	totalOpenCount  int
	spentHedgeCount float64
}

// SelectGateway returns the index of the best of gateways for key, and its state. The index is -1 if all are excluded.
func (s *Selector) SelectGateway(key Key, gateways, excluded []*Gateway) (index int, state State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	type candidate struct {
		index int
		state State
		score uint64
	}
	isBetter := func(a, b candidate) bool {
		return b.index < 0 || a.state < b.state || a.state == b.state && a.score > b.score
	}
	now, best, substitute := time.Now(), candidate{index: -1}, candidate{index: -1}
	for index, gateway := range gateways {
		next := candidate{index, gateway.getState(now), key.GetScore(gateway.seed)}
		if IsOverloaded(gateway.openCount, s.totalOpenCount, len(gateways)) || gateway.isOnProbation && now.Before(gateway.trialEndTime) {
			next.state = max(next.state, StateSuspended)
		}
		switch {
		case slices.Contains(excluded, gateway):
		case isBetter(next, best):
			best, substitute = next, best
		case isBetter(next, substitute):
			substitute = next
		}
	}
	if substitute.index >= 0 && substitute.state == StateHealthy {
		owner, other := gateways[best.index], gateways[substitute.index]
		limit := latencyMargin + latencyFactor*getDuration(other.logHighLatency)
		if other.logHighLatency != 0 && getDuration(owner.logHighLatency) > limit {
			owner.suspend(now)
			owner.logHighLatency, best = math.Log(float64(limit)*returnLatencyShare), substitute
			owner.logLatency = min(owner.logLatency, owner.logHighLatency)
		}
	}
	return best.index, best.state
}

// BeginRequest counts an open request of gateway until EndRequest.
func (s *Selector) BeginRequest(gateway *Gateway) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gateway.openCount++
	gateway.trialEndTime = time.Now().Add(maxTrialDuration)
	s.totalOpenCount++
	s.spentHedgeCount = max(s.spentHedgeCount-hedgeShare, 0)
}

// EndRequest follows BeginRequest.
func (s *Selector) EndRequest(gateway *Gateway) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gateway.openCount--
	gateway.trialEndTime = time.Time{}
	s.totalOpenCount--
}

// ClaimHedge reports whether the budget allows a second request for the same content, and charges it if so.
func (s *Selector) ClaimHedge() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.spentHedgeCount+1 > maxHedgeCount {
		return false
	}
	s.spentHedgeCount++
	return true
}

// AddLatency records how long gateway took for one unit of content.
func (s *Selector) AddLatency(gateway *Gateway, latency time.Duration) {
	sample := math.Log(float64(max(latency, time.Microsecond)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if gateway.logLatency == 0 {
		gateway.logLatency, gateway.logHighLatency = sample, sample
	}
	gateway.logLatency += latencyWeight * (sample - gateway.logLatency)
	excess := sample - gateway.logHighLatency
	gateway.logHighLatency += max(latencyWeight*excess, fallWeight*excess)
}

// GetLatency returns the geometric mean of the recent samples of gateway, or 0 before the first.
func (s *Selector) GetLatency(gateway *Gateway) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return getDuration(gateway.logLatency)
}

// GetState returns the state of gateway, apart from its load.
func (s *Selector) GetState(gateway *Gateway) State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return gateway.getState(time.Now())
}

// SuspendGateway follows a request that another gateway served better.
func (s *Selector) SuspendGateway(gateway *Gateway) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gateway.suspend(time.Now())
}

// SuspendGatewayFor is SuspendGateway for at least duration.
func (s *Selector) SuspendGatewayFor(gateway *Gateway, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if gateway.suspend(now); gateway.returnTime.Sub(now) < duration {
		gateway.returnTime = now.Add(duration)
	}
}

// SetBaseState sets the lowest state of gateway until the next call.
func (s *Selector) SetBaseState(gateway *Gateway, state State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gateway.baseState = state
}

// SetProbation limits gateway to one new request at a time, so that few reads test whether it has recovered. An old
// request does not count, since its consumer may be idle.
func (s *Selector) SetProbation(gateway *Gateway, isOnProbation bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gateway.isOnProbation = isOnProbation
}

// RenameGateway gives gateway the keys of name, and keeps its state.
func (s *Selector) RenameGateway(gateway *Gateway, name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gateway.seed = NewSeed(name)
}
