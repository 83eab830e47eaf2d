package assignment

import (
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	slowPeerDemotion  = 10 * time.Second
	lyingPeerDemotion = 10 * time.Minute
	minHedgeDelay     = 250 * time.Millisecond
	// MaxPenaltyLevel is the level of a peer that has sent wrong data.
	MaxPenaltyLevel = 2
)

// PeerHealth remembers which peers to ask last during repair.
type PeerHealth struct {
	mutex        sync.Mutex
	demotedUntil map[committee.NodeID]time.Time
	// meanLatency is a moving average over all repair calls.
	meanLatency time.Duration
}

func newPeerHealth() *PeerHealth {
	return &PeerHealth{demotedUntil: map[committee.NodeID]time.Time{}}
}

// DemoteSlowPeer makes repairs ask node last for slowPeerDemotion.
func (h *PeerHealth) DemoteSlowPeer(node committee.NodeID) { h.demotePeer(node, slowPeerDemotion) }

func (h *PeerHealth) demotePeer(node committee.NodeID, duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.demotedUntil[node] = wait.GetLaterTime(h.demotedUntil[node], time.Now().Add(duration))
}

// GetPenaltyLevel returns 0 for a healthy peer, 1 for a slow one and MaxPenaltyLevel for a liar.
func (h *PeerHealth) GetPenaltyLevel(node committee.NodeID) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch remaining := time.Until(h.demotedUntil[node]); {
	case remaining > slowPeerDemotion:
		return MaxPenaltyLevel
	case remaining > 0:
		return 1
	default:
		return 0
	}
}

// AddLatency records the duration of a repair call.
func (h *PeerHealth) AddLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.meanLatency = ewma.UpdateMean(h.meanLatency, latency, 1.0/32)
}

// GetHedgeDelay returns how long a repair waits without any reply before it asks other peers.
func (h *PeerHealth) GetHedgeDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(minHedgeDelay, 2*h.meanLatency)
}

// QuarantinePeer demotes a node that sent provably wrong data, and reports it to the controller.
func (n *Node) QuarantinePeer(node committee.NodeID, cause error) {
	if n.Peers.GetPenaltyLevel(node) < MaxPenaltyLevel {
		n.Logger.Warn("peer sent wrong data", "peer", node, "error", cause)
	}
	n.Peers.demotePeer(node, lyingPeerDemotion)
	n.Agent.ReportFaultyNode(node, cause.Error())
}
