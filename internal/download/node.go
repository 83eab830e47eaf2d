package download

import (
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

// quarantineDuration is how long a node that sent wrong data is used only as a last resort.
const quarantineDuration = 10 * time.Minute

// node is what this gateway has observed of one node. Its fields are guarded by nodeTable.mutex.
type node struct {
	quarantineEnd time.Time
}

// nodeTable holds one node per member of the committee.
type nodeTable struct {
	mutex sync.Mutex
	nodes map[committee.NodeID]*node
}

// setMembers keeps the state of current members, drops that of others, and returns the new map, which is immutable.
func (t *nodeTable) setMembers(members []committee.Member) map[committee.NodeID]*node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nodes := make(map[committee.NodeID]*node, len(members))
	for _, member := range members {
		if nodes[member.ID] = t.nodes[member.ID]; nodes[member.ID] == nil {
			nodes[member.ID] = new(node)
		}
	}
	t.nodes = nodes
	return nodes
}

// quarantine demotes a node that sent provably wrong data, and reports it to the controller.
func (d *Downloader) quarantine(faulty *peer, cause error) {
	now := time.Now()
	d.nodes.mutex.Lock()
	isKnown := now.Before(faulty.node.quarantineEnd)
	if !isKnown {
		faulty.node.quarantineEnd = now.Add(quarantineDuration)
	}
	d.nodes.mutex.Unlock()
	if isKnown {
		return
	}
	d.metrics.quarantines.Inc()
	d.config.Logger.Warn("node sent wrong data and is quarantined", "node", faulty.member.ID, "cause", cause)
	d.config.Agent.Accuse(faulty.member.ID, cause.Error())
}
