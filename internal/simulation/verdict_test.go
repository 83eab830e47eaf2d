package simulation

import (
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
)

// verdictDelay is how long the health verdict may lag behind a change.
const verdictDelay = 30 * time.Second

// lastingFaults lose no data, so any number of nodes may have them.
var lastingFaults = []struct {
	name   string
	inject func(*nodeHost)
}{
	{"stops", func(n *nodeHost) { n.stop() }},
	{"is paused", func(n *nodeHost) { n.pause() }},
	{"has a full disk", func(n *nodeHost) { n.disk.writeError.Store(uintptr(syscall.ENOSPC)) }},
	{"has a failed disk", func(n *nodeHost) { n.disk.writeError.Store(uintptr(syscall.EIO)) }},
	{"is cut from the gateways", func(n *nodeHost) {
		for _, g := range n.world.gateways {
			n.world.network.Partition(n.peer.ID, g.peer.ID)
		}
	}},
}

// runLastingFaults breaks any number of nodes, and requires that the status then says what clients get.
func (c *chaos) runLastingFaults() {
	c.network.SetDelay(time.Millisecond, 5*time.Millisecond)
	c.advanceTime(15 * time.Second) // Connections that failed in the previous round leave their backoff.
	saved := c.newProbeBlobs()
	for _, b := range saved {
		require.Equal(c.t, http.StatusCreated, c.gateways[0].putBlob(b, 0))
	}
	c.requireConverged(settlingDuration)
	var faultyNodes []*nodeHost
	for _, index := range c.random.Perm(len(c.nodes))[:c.random.IntN(len(c.nodes)+1)] {
		n, kind := c.nodes[index], pickElement(c.random, lastingFaults...)
		c.logf("%s %s", n.id, kind.name)
		kind.inject(n)
		faultyNodes = append(faultyNodes, n)
	}
	c.isEraHeld.Store(true) // The verdict needs a time without epochs.
	defer c.isEraHeld.Store(false)
	// An eviction is another change, after which the verdict may lag again.
	for current := (*committee.Committee)(nil); current != c.getLatestCommittee(); {
		current = c.getLatestCommittee()
		if c.advanceTime(verdictDelay); current == c.getLatestCommittee() {
			c.checkVerdict(current, saved, faultyNodes)
		}
	}
	c.healNetwork()
	for _, n := range faultyNodes {
		n.resume()
		n.disk.writeError.Store(0)
		c.restartDeadNode(n)
	}
	c.requireConverged(settlingDuration)
}

// newProbeBlobs returns a new blob in each partition.
func (c *chaos) newProbeBlobs() []*blobHistory {
	blobs := make([]*blobHistory, c.params.PartitionCount)
	for slices.Contains(blobs, nil) {
		b := c.newBlob(2000)
		blobs[c.params.GetPartition(b.id)] = b
	}
	c.testBlobs = append(c.testBlobs, blobs...)
	return blobs
}

// checkVerdict reads saved, which no cache holds, and stores new blobs. It decides nothing if the epoch ends meanwhile.
func (c *chaos) checkVerdict(current *committee.Committee, saved []*blobHistory, faultyNodes []*nodeHost) {
	status, err := c.controller.GetStatus(c.t.Context())
	require.NoError(c.t, err)
	observed, g := health.Degraded, c.gateways[1]
	if slices.ContainsFunc(saved, func(b *blobHistory) bool { return g.readBlob(b) != http.StatusOK }) {
		observed = health.ReadsUnavailable
	} else if slices.ContainsFunc(c.newProbeBlobs(), func(b *blobHistory) bool { return g.putBlob(b, 0) != http.StatusCreated }) {
		observed = health.WritesUnavailable
	}
	if current != c.getLatestCommittee() {
		return
	}
	maxSpareCount := c.params.GetMaxFaulty()
	for partition := range c.params.PartitionCount {
		spareCount := c.params.GetMaxFaulty()
		for _, n := range faultyNodes {
			spareCount -= current.GetOwnedShards(n.id, partition).Count()
		}
		maxSpareCount = min(maxSpareCount, max(spareCount, 0))
	}
	isHealthy := status.Health == health.Healthy && observed == health.Degraded && maxSpareCount == c.params.GetMaxFaulty()
	hasLiar := slices.ContainsFunc(c.nodes, func(n *nodeHost) bool { return n.hasLied }) // It may be in quarantine.
	isTooPessimistic := len(faultyNodes) == 0 && !hasLiar && (!isHealthy || status.SpareShardCount != maxSpareCount)
	// In a handover, a new owner or a former one may have these blobs without being known to have all others.
	isUnknown := status.Health == health.ReadsUnavailable && observed == health.WritesUnavailable && status.MovedSlotCount > 0
	if status.Health != observed && !isHealthy && !isUnknown || status.SpareShardCount > maxSpareCount || isTooPessimistic {
		c.reportViolation("the status says %s with %d spare shards, but clients find %s with at most %d: %q",
			status.Health, status.SpareShardCount, observed, maxSpareCount, status.Warnings)
	}
	c.advanceTime(0)
}
