package simulation

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

// toleratedFaults hit only the target nodes, or no node.
var toleratedFaults = []fault{
	{inject: (*chaos).rotateEpoch}, {inject: (*chaos).rotateEpoch}, {inject: (*chaos).rotateEpoch},
	{inject: (*chaos).crashNode}, {inject: (*chaos).pauseHost}, {inject: (*chaos).throttleUplink},
	{inject: (*chaos).partitionNetwork}, {inject: (*chaos).cutControllerLink}, {inject: (*chaos).wipeDisk},
	{inject: (*chaos).rollBackDisk}, {inject: (*chaos).corruptDisk}, {inject: (*chaos).failDisk}, {inject: (*chaos).startLying},
}

// tolerance describes a round in which only some nodes are faulty.
type tolerance struct {
	firstEpoch  uint64
	faultyNodes []*nodeHost
}

// runToleratedFaults runs a round whose faults stay within f shards, unless rotations give the
// faulty nodes more. While they do, no upload and no read of a saved blob may fail even once.
func (c *chaos) runToleratedFaults() {
	c.network.SetDelay(time.Millisecond, 5*time.Millisecond)
	// Connections that failed in the previous round leave their backoff.
	c.advanceTime(15 * time.Second)
	var faultyNodes []*nodeHost
	for range c.params.GetMaxFaulty() {
		if n := c.pickNode(); c.chargeNode(n.id, nil) {
			c.logf("only a faulty node has faults: %s is one", n.id)
			faultyNodes = append(faultyNodes, n)
		}
	}
	if len(faultyNodes) == 0 {
		return
	}
	c.markOrphanedRecords()
	c.setTolerance(&tolerance{c.getLatestCommittee().Epoch, faultyNodes})
	c.targets = faultyNodes
	c.runSteps(toleratedFaults)
	c.tasks.Wait()
	c.targets = c.nodes
	c.setTolerance(nil)
}

// markOrphanedRecords finds the failed uploads whose content is gone. The limits allow 503 for those.
func (w *world) markOrphanedRecords() {
	w.auditDisks()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, b := range w.blobs {
		isRequired := func(sent *sentRecord) bool { return b.isRequired(sent.Record) }
		b.hasOrphanedRecord = b.isContentGone && slices.ContainsFunc(b.sent, isRequired)
	}
}

func (w *world) setTolerance(t *tolerance) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.tolerance = t
}

func (w *world) isTolerated() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.tolerance != nil
}

// isWithinTolerance reports whether the faulty nodes have had a role in at most f shards of the
// blob's partition during this round. The caller holds w.mutex.
func (w *world) isWithinTolerance(b *blobHistory) bool {
	if w.tolerance == nil {
		return false
	}
	var shards committee.ShardSet
	for epoch, c := range w.committees {
		for _, n := range w.tolerance.faultyNodes {
			if epoch >= w.tolerance.firstEpoch {
				shards = shards.Union(getRoleShards(c, n.id, w.params.GetPartition(b.id)))
			}
		}
	}
	return shards.Count() <= w.params.GetMaxFaulty()
}

// canReplicasBlockAcceptances reports whether, in a format 1 epoch of this round that moves slots of the
// blob's partition, the faulty nodes are more than f of its or the previous epoch's checkpoint replicas. No new
// owner can then be accepted, so writes may fail. Reads must not. The caller holds w.mutex.
func (w *world) canReplicasBlockAcceptances(b *blobHistory) bool {
	isBlocking := func(c *committee.Committee) bool {
		count := 0
		for _, n := range w.tolerance.faultyNodes {
			count += c.GetOwnedShards(n.id, 0).Count()
		}
		return count > w.params.GetMaxFaulty()
	}
	for epoch, c := range w.committees {
		hasNewOwner := slices.ContainsFunc(c.GetDraft().Slots[w.params.GetPartition(b.id)], func(slot committee.Slot) bool { return slot.Owner != slot.Voter })
		if previous := w.committees[epoch-1]; epoch > w.tolerance.firstEpoch && c.GetFormat() == 1 && hasNewOwner &&
			(isBlocking(c) || previous != nil && isBlocking(previous)) {
			return true
		}
	}
	return false
}
