package control

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/rotation"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	tickInterval = 100 * time.Millisecond
	storeTimeout = 10 * time.Second
	// callTimeout is how long an operator's call waits for progress before the client must repeat it.
	callTimeout = 5 * time.Second
)

// term is one period of leadership. Everything in it but the snapshot is rebuilt from heartbeats.
type term struct {
	config    Config
	publicKey ed25519.PublicKey
	startedAt time.Time
	// ctx ends with the term.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// stepDue wakes run before its next tick.
	stepDue chan struct{}

	// commitSemaphore serialises commits and guards storeVersion.
	commitSemaphore chan struct{}
	storeVersion    int64

	// mutex guards the fields below. Methods whose name ends in Locked require it.
	mutex sync.Mutex
	// changed is closed and replaced whenever a waiting call may have something to return.
	changed chan struct{}
	// current is in the StateStore. witnessed is the latest snapshot that a quorum of nodes
	// stores too, or nil.
	current, witnessed *snapshot
	witnesses          voteWeights
	// committedAt is when current was published, and unwitnessedSince when the first snapshot after witnessed was.
	committedAt, unwitnessedSince time.Time
	// replicatedAcceptances are those of the current epoch that every later leader will find, and that may be sent.
	replicatedAcceptances map[committee.NodeID]committee.ShardSet
	// acceptanceSequences is, by partition, the sequence of the latest snapshot that added an acceptance.
	acceptanceSequences [blob.MaxPartitionCount]uint64
	// The owners of fallbackPartitions store checkpoints for their acceptances, and those of reservedPartitions for the
	// reservation.
	fallbackPartitions, reservedPartitions committee.ShardSet
	// epochSeenAt and rotationSeenAt are when this leader learned of the current committee and of the pending
	// rotation. The latter bounds the notice when the wall clock jumps back.
	epochSeenAt, rotationSeenAt time.Time
	// quorumCollectedAt is zero until recovery has heard a quorum of the current witnesses.
	quorumCollectedAt time.Time
	// lostNodes holds the time until which a declaration of loss counts without being committed.
	lostNodes map[committee.NodeID]time.Time
	sessions  map[identity.Peer]*session
	edges     map[string]*edgeSession
	advice    *membership.Advice
	// provisionalAdvice replaces advice until the state is recovered. It may be nil.
	provisionalAdvice *membership.Advice
	// announcedSlots is the NextOwners of advice, by the node that they name.
	announcedSlots map[committee.NodeID]nextOwners
	// storeCounters holds the counters that nodes have reported in this term.
	storeCounters   map[committee.NodeID]committee.StoreCounter
	policyTransfers policyTransfers
	// tickedAt is the latest time at which this process was seen running, and resumedAt the end of its latest pause.
	tickedAt, resumedAt time.Time
	// survey is the latest request of surveyOwners.
	survey probeRound
	// watchedAt is the time of the latest call to GetLiveStatus.
	watchedAt time.Time
	// planError is why the latest plan failed, and keptNodes are those for whose slots it found no room.
	planError error
	keptNodes []committee.NodeID
	// stuckNodes is the latest result of monitor.GetStuckNodes. It is immutable.
	stuckNodes map[committee.NodeID]bool

	// Only run's goroutine uses the fields below.
	acceptedAt, advisedAt, publishedAt, reviewedAt time.Time
	countersSavedAt, historySavedAt, replannedAt   time.Time
	// isolatedAt is the latest time at which most witnesses were down, or the leader was stalled.
	isolatedAt            time.Time
	monitor               *rotation.Monitor
	announcedAt           time.Time
	provisionalAdviceTime time.Time
	probeRound            probeRound
	upgrade               upgrade
}

func newTerm(ctx context.Context, config Config) (*term, error) {
	t := &term{
		config:          config,
		publicKey:       config.ClusterKey.Public().(ed25519.PublicKey),
		startedAt:       time.Now(),
		stepDue:         make(chan struct{}, 1),
		commitSemaphore: make(chan struct{}, 1),
		changed:         make(chan struct{}),
		storeCounters:   map[committee.NodeID]committee.StoreCounter{},
		countersSavedAt: time.Now(),
		historySavedAt:  time.Now(),
		lostNodes:       map[committee.NodeID]time.Time{},
		sessions:        map[identity.Peer]*session{},
		monitor:         rotation.NewMonitor(config.EvictionTimeout),
		isolatedAt:      time.Now(),
	}
	loadContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	data, version, err := config.StateStore.Load(loadContext)
	var documents membership.Documents
	if err == nil && version != 0 {
		err = codec.Unmarshal(data, &documents)
	}
	if err != nil {
		return nil, fmt.Errorf("load the state: %w", err)
	}
	loaded, _, err := parseSnapshot(documents, t.publicKey)
	if err != nil {
		return nil, fmt.Errorf("parse the stored state: %w", err)
	}
	t.storeVersion = version
	t.publishLocked(loaded)
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	config.Logger.Info("leading; collecting state from the nodes", "stored_epoch", loaded.getEpoch())
	return t, nil
}

// run advances the cluster until leadership or a commit is lost, and returns the cause.
func (t *term) run() error {
	defer t.cancel(errNotLeader)
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for t.config.StateStore.IsLeader() {
		if err := t.runStep(); err != nil {
			return err
		}
		select {
		case <-t.ctx.Done():
			return context.Cause(t.ctx)
		case <-t.stepDue:
		case <-ticker.C:
		}
	}
	return errNotLeader
}

// detectPauseLocked sets resumedAt if this process has not run for a while, so that its sessions look silent.
func (t *term) detectPauseLocked() {
	if !t.tickedAt.IsZero() && time.Since(t.tickedAt) > membership.PollDuration {
		t.resumedAt = time.Now()
	}
	t.tickedAt = time.Now()
}

func (t *term) runStep() error {
	t.mutex.Lock()
	t.detectPauseLocked()
	if t.isStalledLocked() {
		t.isolatedAt = time.Now()
	}
	t.mutex.Unlock()
	if !t.getSnapshot().isRecovered {
		t.updateProvisionalAdvice()
		return errors.Join(t.finishRecovery(), t.acceptWithoutWitnesses())
	}
	defer t.updateAdvice()
	// Each commit restarts the count of witnesses, so the next waits for a quorum.
	// This also batches acceptances.
	if !t.countWitnesses() {
		return t.acceptWithoutWitnesses()
	}
	return errors.Join(t.grantAcceptances(), t.reviewMembers(), t.advanceFormat(), t.advanceEpoch(), t.saveStoreCounters())
}

func (t *term) requestStep() {
	wait.SendSignal(t.stepDue)
}

// commitState lets edit modify a copy of the current snapshot, stores the result and then publishes it.
// edit runs without the mutex, and no other commit intervenes. A store failure ends the term.
func (t *term) commitState(edit func(next *snapshot) error) error {
	t.commitSemaphore <- struct{}{}
	defer func() { <-t.commitSemaphore }()
	if t.ctx.Err() != nil {
		return errNotLeader
	}
	t.mutex.Lock()
	previous := t.current
	isEpochWitnessed := t.witnessed != nil && t.witnessed.committee == previous.committee
	t.mutex.Unlock()

	next := previous.clone()
	if err := edit(next); err != nil {
		return err
	}
	t.publishAdmins(next)
	next.signCheckpoint(t.config.ClusterKey)
	isUnchanged := next.checkpointHash == previous.checkpointHash && bytes.Equal(next.documents.Policy, previous.documents.Policy)
	if isUnchanged && next.isRecovered == previous.isRecovered {
		return nil
	}
	// During recovery the revision stays that of the newest checkpoint found.
	if next.isRecovered {
		if isEpochWitnessed && next.committee == previous.committee {
			next.PreviousWitnesses = nil
		}
		next.revision++
		next.signCheckpoint(t.config.ClusterKey)
	}

	ctx, cancel := context.WithTimeout(t.ctx, storeTimeout)
	defer cancel()
	version, err := t.config.StateStore.CompareAndSwap(ctx, t.storeVersion, codec.Marshal(next.documents))
	if err != nil {
		err = fmt.Errorf("%w: store the state: %w", ErrUnavailable, err)
		t.cancel(err)
		return err
	}
	t.storeVersion = version
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.publishLocked(next)
	return nil
}

func (t *term) publishLocked(next *snapshot) {
	previous := t.current
	next.sequence++
	// A restriction does not interrupt the stall of a recovery.
	if previous == nil || next.isRecovered || next.Restrictions.UnixMilli == previous.Restrictions.UnixMilli {
		t.committedAt = time.Now()
	}
	if t.current = next; previous == t.witnessed {
		t.unwitnessedSince = t.committedAt
	}
	t.forgetCommittedLossesLocked()
	t.trackAcceptancesLocked(previous)
	if previous == nil || previous.committee != next.committee {
		t.epochSeenAt, t.witnesses, t.quorumCollectedAt = time.Now(), t.getWitnesses(next), time.Time{}
	}
	if previous != nil && previous.committee != next.committee {
		t.endRevokedSessionsLocked()
		forgetRevokedCounters(t.storeCounters, previous.getEpoch(), next.committee)
	}
	if next.Rotation != nil && (previous == nil || previous.Rotation == nil || !previous.Rotation.StartTime.Equal(next.Rotation.StartTime)) {
		t.rotationSeenAt = time.Now()
	}
	t.notifyLocked()
	t.requestStep()
}

func (t *term) notifyLocked() {
	close(t.changed)
	t.changed = make(chan struct{})
}

func (t *term) getSnapshot() *snapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.current
}

// waitUntil calls condition with the mutex held after every change, until it returns true or
// timeout passes. It returns an error only if ctx or the term ends.
func (t *term) waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) (isMet bool, err error) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		t.mutex.Lock()
		isMet, changed := condition(), t.changed
		t.mutex.Unlock()
		if isMet {
			return true, nil
		}
		select {
		case <-changed:
		case <-timer.C:
			return false, nil
		case <-ctx.Done():
			return false, ctx.Err()
		case <-t.ctx.Done():
			return false, errNotLeader
		}
	}
}

// pollUntil is waitUntil for a condition on sessions, whose changes wake nobody.
func (t *term) pollUntil(ctx context.Context, timeout time.Duration, condition func() bool) (isMet bool, err error) {
	for deadline := time.Now().Add(timeout); ; {
		isMet, err = t.waitUntil(ctx, tickInterval/5, condition)
		if isMet || err != nil || time.Now().After(deadline) {
			return isMet, err
		}
	}
}

// requireCondition is waitUntil for operator calls, to which a timeout is an error that names reason.
func (t *term) requireCondition(ctx context.Context, reason string, condition func() bool) error {
	isMet, err := t.waitUntil(ctx, callTimeout, condition)
	if err == nil && !isMet {
		return fmt.Errorf("%w: %s", ErrUnavailable, reason)
	}
	return err
}

// confirmLeadership returns errNotLeader unless no other leader has changed the state before this call.
func (t *term) confirmLeadership(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	_, version, err := t.config.StateStore.Load(ctx)
	if err != nil || !t.config.StateStore.IsLeader() {
		return errNotLeader
	}
	select {
	case t.commitSemaphore <- struct{}{}:
		defer func() { <-t.commitSemaphore }()
	case <-ctx.Done():
		return errNotLeader
	}
	if version > t.storeVersion {
		t.cancel(errNotLeader)
		return errNotLeader
	}
	return nil
}

// getConfirmedTerm is getTerm for operator calls, which a deposed leader must not answer from its old state.
func (c *Controller) getConfirmedTerm(ctx context.Context) (*term, error) {
	t, err := c.getTerm()
	if err != nil {
		return nil, err
	}
	return t, t.confirmLeadership(ctx)
}

// getReadyTerm returns the term once it has recovered and has a committee.
func (c *Controller) getReadyTerm(ctx context.Context) (*term, error) {
	return c.waitForTerm(ctx, false)
}

// waitForTerm returns the term once it has a committee, and has recovered or, with allowsUnrecovered, has long failed to.
func (c *Controller) waitForTerm(ctx context.Context, allowsUnrecovered bool) (*term, error) {
	return c.waitForUsableTerm(ctx, func(t *term) bool { return allowsUnrecovered && t.checkGenesisLocked() == nil })
}

// waitForUsableTerm is waitForTerm for a call that allowsUnrecovered decides with the term's mutex held.
func (c *Controller) waitForUsableTerm(ctx context.Context, allowsUnrecovered func(*term) bool) (*term, error) {
	t, err := c.getConfirmedTerm(ctx)
	if err != nil {
		return nil, err
	}
	err = t.requireCondition(ctx, "it has not heard from two thirds of the nodes", func() bool {
		return t.current.committee != nil && (t.current.isRecovered || time.Since(t.startedAt) > recoveryGracePeriod && allowsUnrecovered(t))
	})
	if err != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return t, cmp.Or(t.checkGenesisLocked(), err)
	}
	return t, c.checkCaller(ctx)
}
