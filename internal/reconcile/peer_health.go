package reconcile

import (
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wait"
)

const (
	slowPeerDemotion  = 10 * time.Second
	lyingPeerDemotion = 10 * time.Minute
	minHedgeDelay     = 250 * time.Millisecond
	maxSuspicion      = 2
)

// peerHealth remembers which peers to ask last during repair.
type peerHealth struct {
	mutex        sync.Mutex
	demotedUntil map[committee.NodeID]time.Time
	// meanLatency is a moving average over all repair calls.
	meanLatency time.Duration
}

func newPeerHealth() *peerHealth {
	return &peerHealth{demotedUntil: map[committee.NodeID]time.Time{}}
}

func (h *peerHealth) demotePeer(node committee.NodeID, duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.demotedUntil[node] = wait.GetLaterTime(h.demotedUntil[node], time.Now().Add(duration))
}

// getSuspicion returns 0 for a healthy peer, 1 for a slow one and maxSuspicion for a liar.
func (h *peerHealth) getSuspicion(node committee.NodeID) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch remaining := time.Until(h.demotedUntil[node]); {
	case remaining > slowPeerDemotion:
		return maxSuspicion
	case remaining > 0:
		return 1
	default:
		return 0
	}
}

func (h *peerHealth) addLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.meanLatency += (latency - h.meanLatency) / 32
}

// getHedgeDelay returns how long a repair waits without any reply before it asks other peers.
func (h *peerHealth) getHedgeDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(minHedgeDelay, 2*h.meanLatency)
}

// quarantinePeer demotes a node that sent provably wrong data, and reports it to the controller.
func (r *Reconciler) quarantinePeer(node committee.NodeID, cause error) {
	if r.peers.getSuspicion(node) < maxSuspicion {
		r.config.Logger.Warn("peer sent wrong data", "peer", node, "error", cause)
	}
	r.peers.demotePeer(node, lyingPeerDemotion)
	r.config.Agent.AccuseNode(node, cause.Error())
}
