package control

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// Change edits the members and the writer keys. It applies whole or not at all, and applying
// it twice does no harm.
type Change struct {
	// AddNodes registers standby nodes. For a known node it replaces the address, zone, weight and key, and ends a removal.
	AddNodes []committee.Member `json:"add_nodes,omitempty"`
	// IsReadOnly only checks that the committee lists AddNodes, for a grant. It changes nothing and needs no epoch.
	IsReadOnly bool `json:"read_only,omitempty"`

	Weights map[committee.NodeID]int `json:"weights,omitempty"`
	// Activate gives nodes their share of slots, and ends their drain, quarantine or loss.
	Activate []committee.NodeID `json:"activate,omitempty"`
	// Drain moves all slots off nodes and keeps them out of rotations.
	Drain []committee.NodeID `json:"drain,omitempty"`
	// Remove drains nodes, and unregisters each once no slot names it.
	Remove []committee.NodeID `json:"remove,omitempty"`
	// DeclareLost states that the data of nodes will never return, so that nothing waits for them. A running
	// node must have an empty or old store, and keeps its slots.
	DeclareLost []committee.NodeID `json:"declare_lost,omitempty"`

	AddWriterKeys []committee.WriterKey `json:"add_writer_keys,omitempty"`
	// RetireWriterKeys lists key IDs that may sign no new commit record.
	RetireWriterKeys []uint32 `json:"retire_writer_keys,omitempty"`

	// AddAdmin names an admin to put on the list. It needs no epoch, so all other fields but AdminKey must be empty.
	AddAdmin string `json:"add_admin,omitempty"`
	// AdminKey is that admin's TLS key. It replaces a listed one only after a revocation. Without it, nothing changes.
	AdminKey []byte `json:"admin_key,omitempty"`

	// Revoke voids all certificates that these processes hold. It retires the writer keys of a gateway,
	// except those in AddWriterKeys.
	Revoke []identity.Peer `json:"revoke,omitempty"`
	// IsReplacement means that Revoke precedes the approval of new keys. Like an enrollment, it is refused while no epoch can start.
	IsReplacement bool `json:"replacement,omitempty"`

	// IsForced accepts a change that would stop reads or writes, fill a disk, or end a node's maintenance, and the
	// revocation of an unlisted admin.
	IsForced bool `json:"force,omitempty"`

	// namesUnlistedNode means that DeclareLost named a node that can gain slots only after the recovery, by enrolling again.
	namesUnlistedNode bool
	// namesRecoveringNode means that DeclareLost named a running node, which will then sync from however few indexes.
	namesRecoveringNode bool
}

// ChangeResult names the first epoch known to include a Change.
type ChangeResult struct {
	Epoch uint64 `json:"epoch"`
	// LacksReplicas means that fewer than 2f + 1 shards store the entry of Change.AddAdmin.
	LacksReplicas bool `json:"lacks_witnesses,omitempty"`
}

// ApplyChange starts an early epoch that includes change, and returns once it has started.
func (c *Controller) ApplyChange(ctx context.Context, change Change) (ChangeResult, error) {
	if change.AddAdmin != "" {
		return c.addAdmin(ctx, change)
	}
	if change.IsReadOnly {
		return c.approveReadOnly(ctx, change)
	}
	var result ChangeResult
	t, err := c.getConfirmedTerm(ctx)
	if err == nil && change.isEnrollment() {
		if result.Epoch, err = c.checkEnrollment(ctx, change); result.Epoch != 0 {
			return result, nil
		}
	}
	var recovering []*session
	if err == nil && len(change.DeclareLost) > 0 {
		change, recovering, err = t.changes.declareLosses(ctx, change)
	}
	if err == nil {
		// If this is another term than t, the calls below fail.
		_, err = c.getObservedTerm(ctx)
	}
	if err == nil && change.isEnrollment() {
		err = t.guard.checkReplicaMajority(ctx, change)
	}
	if err == nil {
		// Only an acceptance needs the processes that may yet reconnect, since a refusal changes nothing.
		if err = t.guard.waitForGuardInput(ctx, change); errors.Is(err, errReconnecting) {
			err = cmp.Or(t.changes.validateChange(change), err)
		}
	}
	var queuedEpoch uint64
	if err == nil {
		err = t.commitState(func(next *snapshot) error {
			queuedEpoch = next.getEpoch()
			return t.runPlanner(next, func() error { return t.changes.queueChange(next, change) })
		})
	}
	if len(change.DeclareLost) > 0 && (errors.Is(err, ErrInvalid) || errors.Is(err, identity.ErrRevoked)) {
		t.cancel(errLossRefused)
	}
	if err != nil {
		return result, err
	}
	err = t.requireCondition(ctx, "the change is queued until enough nodes are up", func() bool {
		// Later calls can keep Changes.IsDue set. Each epoch that this term signs after queuedEpoch includes change, unlike one
		// that it merges from a node, and is final once it is checkpointed.
		if final := t.replication.checkpointed; final != nil && final.signedEpoch > queuedEpoch && final.signedEpoch == final.getEpoch() {
			result.Epoch = final.signedEpoch
			return true
		}
		result.Epoch = t.current.getEpoch()
		return !t.current.Changes.IsDue && (!change.isEnrollment() && len(change.Revoke) == 0 || t.replication.isEpochFinalLocked())
	})
	if err == nil {
		err = t.changes.deliverLosses(ctx, recovering, result.Epoch)
	}
	return result, err
}

// changeQueue validates an operator's changes, and adds them to the next epoch.
type changeQueue struct {
	*leaderState

	planner *epochPlanner
	guard   *changeGuard
}

func (q *changeQueue) queueChange(next *snapshot, change Change) error {
	if !next.isRecovered {
		return errNotLeader
	}
	if err := next.queueRevocations(change.Revoke, next.getWriterKeys(), change.IsForced); err != nil {
		return err
	}
	change.Remove = slices.DeleteFunc(slices.Clone(change.Remove), func(node committee.NodeID) bool {
		_, isMember := next.findMember(node)
		return !isMember && next.isRevocationQueued(node)
	})
	change.Activate = slices.Concat(change.Activate, next.findReweightedNodes(change.Weights))
	isNewLoss := slices.ContainsFunc(change.DeclareLost, func(node committee.NodeID) bool { return !next.isLost(node) })
	if err := next.editMembers(change); err != nil {
		return err
	}
	if change.namesRecoveringNode || isNewLoss && next.exceedsTolerableLoss() {
		next.queueLoss(q.areRemainingHoldersSynced(next))
	}
	if err := next.editWriterKeys(next.getWriterKeys(), change); err != nil {
		return err
	}
	next.Changes.IsDue = true
	plan, err := q.planner.planEpoch(next, nil)
	if err != nil && q.canApplyWithoutPlan(next, change) {
		// The slots move in a later epoch, as pendingChanges.IsDeferred describes.
		plan, err = q.planner.planUnchangedEpoch(next), nil
	}
	if err == nil {
		plan.Draft.WriterKeys = next.getWriterKeys()
		// Signing validates the draft. The cluster key must sign only one committee for an epoch.
		_, err = committee.Sign(plan.Draft, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	}
	if err != nil {
		return newInvalidError("%v", err)
	}
	if err := q.guard.guardChange(next, change, plan); err != nil {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, node := range change.Activate {
		delete(q.lostNodes, node)
		for _, s := range q.sessions {
			delete(s.faultReports, node)
		}
	}
	return nil
}

// canApplyWithoutPlan reports whether change may take effect in an epoch that moves no slot, if next has no plan.
func (q *changeQueue) canApplyWithoutPlan(next *snapshot, change Change) bool {
	if len(change.DeclareLost) > 0 {
		// The commands that let a remaining node gain slots may need the recovery that only the declaration completes.
		return change.namesUnlistedNode || slices.ContainsFunc(next.getMembers(), func(member committee.Member) bool { return !member.Lost })
	}
	if moving := change.getMovingNodes(); len(moving) > 0 {
		// A revocation must not wait for a node that can gain the slots.
		return !slices.ContainsFunc(moving, func(node committee.NodeID) bool {
			return !slices.Contains(change.Revoke, identity.Peer{Role: identity.RoleNode, ID: string(node)})
		})
	}
	_, previousError := q.planner.planEpoch(q.getSnapshot(), nil)
	return previousError != nil
}

// validateChange returns the error with which the current state would refuse change.
func (q *changeQueue) validateChange(change Change) error {
	next := q.getSnapshot().clone()
	if next.committee != nil {
		next.isRecovered = true
		return q.queueChange(next, change)
	}
	remaining := Genesis{Params: q.config.Genesis.Params, Members: slices.DeleteFunc(next.getMembers(), func(member committee.Member) bool {
		return slices.Contains(change.DeclareLost, member.ID)
	})}
	if _, err := remaining.planFirstEpoch(1); err != nil {
		return newInvalidError("%v; without a backup, only the members from 'gimbal init' can start anew: start one of them, "+
			"run 'gimbal restore', or create another cluster with 'gimbal init'", err)
	}
	return nil
}
