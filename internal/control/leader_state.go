package control

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

const maxMergedCheckpointCount = 2 * committee.MaxMemberCount

// leaderState is the only writer of the StateStore in a term, and of the view's snapshot.
type leaderState struct {
	*clusterView

	replication *replication
	recovery    *recovery
	counters    *counterTracker
	editor      *stateEditor

	publicKey ed25519.PublicKey
	// ctx ends with the term.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// stepDue wakes term.run before its next tick.
	stepDue chan struct{}

	// editSemaphore serialises commitState, and is acquired before commitSemaphore.
	editSemaphore chan struct{}
	// commitSemaphore serialises commits and guards storeVersion.
	commitSemaphore chan struct{}
	storeVersion    int64
	// mergedCheckpoints has the hashes of up to maxMergedCheckpointCount checkpoints that agents have sent. Most nodes hold one of a few,
	// which would otherwise be collected and merged once per node. The mutex guards it.
	mergedCheckpoints map[blob.Hash]bool
	// deferredPolicyVersions has the signed policies that stateEditor.mergePolicy has left for after the recovery.
	deferredPolicyVersions map[uint64]bool
	// mergeSemaphore serialises mergeDocuments.
	mergeSemaphore chan struct{}
}

func loadLeaderState(ctx context.Context, config Config) (*leaderState, error) {
	view := newClusterView(config)
	l := &leaderState{
		clusterView:       view,
		replication:       &replication{clusterView: view},
		recovery:          &recovery{clusterView: view},
		counters:          &counterTracker{clusterView: view, storeCounters: map[committee.NodeID]committee.StoreCounter{}},
		editor:            &stateEditor{config: config},
		publicKey:         config.ClusterKey.Public().(ed25519.PublicKey),
		stepDue:           make(chan struct{}, 1),
		editSemaphore:     make(chan struct{}, 1),
		commitSemaphore:   make(chan struct{}, 1),
		mergeSemaphore:    make(chan struct{}, 1),
		mergedCheckpoints: map[blob.Hash]bool{},
	}
	loadContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	data, version, err := config.StateStore.Load(loadContext)
	if err != nil {
		return nil, fmt.Errorf("load the state: %w", err)
	}
	loaded, err := parseStoredState(data, l.publicKey, config.Logger)
	if err != nil {
		return nil, fmt.Errorf("parse the stored state: %w", err)
	}
	loaded.genesis, l.storeVersion = config.Genesis, version
	loaded.policyHistory = loaded.policyHistory.WithPolicy(loaded.documents.Policy)
	l.publishLocked(loaded)
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	config.Logger.Info("leading; collecting state from the nodes", "stored_epoch", loaded.getEpoch())
	return l, nil
}

func (l *leaderState) requestStep() {
	wait.SendSignal(l.stepDue)
}

func (l *leaderState) publishLocked(next *snapshot) {
	previous := l.current
	next.sequence++
	switch {
	case previous != nil && next.isRecovered && next.hasCheckpointOf(previous):
		if l.replication.checkpointed == previous {
			l.replication.checkpointed = next
		}
	// A restriction does not interrupt the stall of a recovery.
	case previous == nil || next.isRecovered || next.Restrictions.UnixMilli == previous.Restrictions.UnixMilli:
		l.replication.committedAt = time.Now()
	}
	l.published.Store(next)
	if l.current = next; previous == l.replication.checkpointed {
		l.replication.checkpointPendingSince = l.replication.committedAt
	}
	l.forgetCommittedLossesLocked()
	l.replication.trackAcceptancesLocked(previous)
	if previous == nil || previous.committee != next.committee {
		l.epochSeenAt, l.checkpointReplicas, l.recovery.quorumCollectedAt = time.Now(), next.getCheckpointReplicas(), time.Time{}
	}
	if previous != nil && previous.committee != next.committee {
		l.endRevokedSessionsLocked()
		forgetRevokedCounters(l.counters.storeCounters, previous.getEpoch(), next.committee)
	}
	if next.Rotation != nil && (previous == nil || previous.Rotation == nil || !previous.Rotation.StartTime.Equal(next.Rotation.StartTime)) {
		l.rotationSeenAt = time.Now()
	}
	l.notifyLocked()
	l.requestStep()
}

// mergeDocuments adds what documents hold and the current snapshot lacks. It never moves
// anything backwards, so their age does not matter.
func (l *leaderState) mergeDocuments(documents membership.Documents) error {
	hash := blob.Sum(documents.Checkpoint)
	isMerged := func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return documents.Committee == nil && documents.Policy == nil && l.mergedCheckpoints[hash]
	}
	if isMerged() {
		return nil
	}
	// The agents that wait here mostly hold the same checkpoint.
	l.mergeSemaphore <- struct{}{}
	defer func() { <-l.mergeSemaphore }()
	if isMerged() {
		return nil
	}
	other, checkpointEpoch, err := parseSnapshot(documents, l.publicKey)
	if err != nil {
		return newInvalidError("%v", err)
	}
	err = l.commitState(func(next *snapshot) error {
		next.IsCollected = next.IsCollected || next.committee == nil && other.committee != nil
		return l.editor.mergeSnapshot(next, other, checkpointEpoch)
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil && len(l.mergedCheckpoints) < maxMergedCheckpointCount {
		l.mergedCheckpoints[hash] = true
	}
	if err == nil && other.policy.Version > l.current.policy.Version {
		allocateMap(&l.deferredPolicyVersions)
		l.deferredPolicyVersions[other.policy.Version] = true
	}
	return err
}

// finishRecovery ends the collection of state from the nodes if it has heard enough of them.
// Every leader collects, because it cannot tell whether its store was rolled back.
func (l *leaderState) finishRecovery() error {
	if !l.recovery.hasCollectedEnough() {
		return nil
	}
	return l.commitState(func(next *snapshot) error {
		// A merge may have changed the checkpoint replicas since the check above.
		if !l.recovery.hasCollectedEnough() {
			return nil
		}
		// The new revision that this causes also fences the previous leader's next write.
		next.isRecovered, next.recoveryRevision = true, next.revision+1
		if next.committee == nil {
			next.GenesisID = rand.Uint64() | 1
		}
		if next.IsRestored || l.recovery.mayHaveLostEpochs() {
			next.skipLostEpochs(l.config.Now().Unix())
		}
		next.IsRestored, next.IsCollected = false, false
		if next.hasReservation() {
			// The previous leader may have signed the reserved number.
			next.reserveEpoch()
		}
		if next.documents.Policy == nil {
			genesis := l.config.Genesis
			next.setPolicy(membership.Policy{
				Version: 1, RecoveryRevision: next.recoveryRevision, Tokens: genesis.Tokens, Edges: genesis.Edges, Layout: genesis.Layout,
			}, l.config.ClusterKey)
		}
		l.editor.finishRestrictions(next)
		l.editor.recordControllerSet(next)
		l.config.Logger.Info("recovered the state", "epoch", next.getEpoch(), "revision", next.revision)
		return nil
	})
}

// isStalledLocked reports whether recovery or a checkpoint has long lacked its checkpoint replicas.
func (l *leaderState) isStalledLocked() bool {
	isFinishingRecovery := !l.current.isRecovered && !l.recovery.quorumCollectedAt.IsZero()
	return !l.replication.isReplicatedLocked() && !isFinishingRecovery && time.Since(l.replication.committedAt) > recoveryGracePeriod
}

// waitUntil calls condition with the mutex held after every change, until it returns true or
// timeout passes. It returns an error only if ctx or the term ends.
func (l *leaderState) waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) (isMet bool, err error) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		l.mutex.Lock()
		isMet, changed := condition(), l.changed
		l.mutex.Unlock()
		if isMet {
			return true, nil
		}
		select {
		case <-changed:
		case <-timer.C:
			return false, nil
		case <-ctx.Done():
			return false, ctx.Err()
		case <-l.ctx.Done():
			return false, errNotLeader
		}
	}
}

// pollUntil is waitUntil for a condition on sessions, whose changes wake nobody.
func (l *leaderState) pollUntil(ctx context.Context, timeout time.Duration, condition func() bool) (isMet bool, err error) {
	for deadline := time.Now().Add(timeout); ; {
		isMet, err = l.waitUntil(ctx, tickInterval/5, condition)
		if isMet || err != nil || time.Now().After(deadline) {
			return isMet, err
		}
	}
}

// requireCondition is waitUntil for operator calls, to which a timeout is an error that names reason.
func (l *leaderState) requireCondition(ctx context.Context, reason string, condition func() bool) error {
	isMet, err := l.waitUntil(ctx, callTimeout, condition)
	if err == nil && !isMet {
		return fmt.Errorf("%w: %s", ErrUnavailable, reason)
	}
	return err
}

// confirmLeadership returns errNotLeader unless no other leader has changed the state before this call.
func (l *leaderState) confirmLeadership(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	_, version, err := l.config.StateStore.Load(ctx)
	if err != nil || !l.config.StateStore.IsLeader() {
		return errNotLeader
	}
	select {
	case l.commitSemaphore <- struct{}{}:
		defer func() { <-l.commitSemaphore }()
	case <-ctx.Done():
		return errNotLeader
	}
	if version > l.storeVersion {
		l.cancel(errNotLeader)
		return errNotLeader
	}
	return nil
}
