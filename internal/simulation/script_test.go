package simulation

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/wire"
)

// script drives a directed test. Its cluster has one partition, the owners ABCD and the standby
// nodes E, F and G. A string of capitals names a set of nodes.
type script struct {
	*world
	writer, reader *gatewayHost
}

func runScript(t *testing.T, test func(*testing.T, script)) {
	runScriptWithStripeSize(t, blob.MinStripeSize, test)
}

func runScriptWithStripeSize(t *testing.T, stripeSize int, test func(*testing.T, script)) {
	t.Parallel()
	runWorld(t, newScriptConfig(stripeSize), func(w *world) { test(w.t, newScript(w)) })
}

func newScriptConfig(stripeSize int) worldConfig {
	return worldConfig{params: blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: stripeSize}, nodeCount: 4, standbyCount: 3}
}

func newScript(w *world) script { return script{w, w.gateways[0], w.gateways[1]} }

func (m message) isFrom(nodes string) bool { return strings.Contains(nodes, m.from) }
func (m message) isTo(nodes string) bool   { return strings.Contains(nodes, m.to) }

func (m message) isTransfer() bool {
	return m.method == wire.MethodGetGroups || m.method == wire.MethodGetPair || m.method == wire.MethodGetSymbols ||
		m.method == wire.MethodStoreRebuilt
}

func (m message) isRelease() bool {
	return m.method == wire.MethodGetProgress || m.method == wire.MethodConfirm
}

func (m message) isWrite() bool { return m.method == wire.MethodStore || m.method == wire.MethodCommit }

func getNodeIDs(nodes string) (ids []committee.NodeID) {
	for _, name := range nodes {
		ids = append(ids, committee.NodeID(name))
	}
	return ids
}

func (s script) applyChange(change control.Change) {
	s.logf("operator: %+v", change)
	s.waitUntil(time.Minute, func() error {
		_, err := s.controller.ApplyChange(context.Background(), change)
		return err
	})
}

// moveSlots starts an epoch in which the nodes of to take over the slots of from.
func (s script) moveSlots(from, to string) {
	s.applyChange(control.Change{Drain: getNodeIDs(from), Activate: getNodeIDs(to)})
	for _, node := range getNodeIDs(from + to) {
		require.Equal(s.t, strings.Count(to, string(node)), s.getLatestCommittee().GetSlotCount(node), "slots of %s", node)
	}
}

// advanceEpoch starts an epoch that moves no slot.
func (s script) advanceEpoch() {
	s.applyChange(control.Change{Weights: map[committee.NodeID]int{"D": 1}})
}

func (s script) storeBlob(ttl time.Duration) *blobHistory {
	b := s.newBlob(3000)
	s.waitUntil(30*time.Second, func() error {
		if status := s.writer.putBlob(b, ttl); status != http.StatusCreated {
			return fmt.Errorf("PUT returned %d", status)
		}
		return nil
	})
	return b
}

func (s script) getNodeState(name rune) control.NodeState {
	status, err := s.controller.GetStatus(context.Background())
	require.NoError(s.t, err)
	index := slices.IndexFunc(status.Nodes, func(node control.NodeStatus) bool { return node.ID == committee.NodeID(name) })
	if index < 0 {
		return control.NodeStandby
	}
	return status.Nodes[index].State
}

func (s script) waitForState(name rune, expected control.NodeState) {
	s.waitUntil(time.Minute, func() error {
		if state := s.getNodeState(name); state != expected {
			return fmt.Errorf("node %c is %s, expected %s", name, state, expected)
		}
		return nil
	})
}

func (s script) holdsPair(name rune, b *blobHistory) bool {
	return !s.auditDisks()[committee.NodeID(name)].entries[b.id].shards.IsEmpty()
}

func (s script) restartWithDisk(name rune, memory *vfs.MemFS) {
	n := s.getNode(name)
	require.True(s.t, n.chargeDisk(), "the schedule exceeds f failed shards")
	s.logf("%c restarts with another disk", name)
	n.replaceDisk(memory)
	n.start()
}

func (s script) wipeNode(name rune) { s.restartWithDisk(name, vfs.NewCrashableMem()) }

// readRepeatedly reads b for duration. The history checker fails the test on a false 404.
func (s script) readRepeatedly(b *blobHistory, duration time.Duration) (lastStatus int) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); s.advanceTime(time.Second) {
		lastStatus = s.reader.readBlob(b)
	}
	return lastStatus
}

// finishScript ends all faults, and requires convergence and that blobs can be read.
func (s script) finishScript(blobs ...*blobHistory) {
	s.auditDisks()
	s.clearFilter()
	s.healNetwork()
	for _, n := range s.nodes {
		n.lies.Store(0)
		n.disk.writeError.Store(0)
		s.restartDeadNode(n)
	}
	s.requireConverged(settlingDuration)
	for _, b := range blobs {
		require.Equal(s.t, http.StatusOK, s.reader.readBlob(b))
	}
	s.advanceTime(0)
}
