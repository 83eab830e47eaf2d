package control

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/control/rotation"
)

const (
	tickInterval = 100 * time.Millisecond
	storeTimeout = 10 * time.Second
	// callTimeout is how long an operator's call waits for progress before the client must repeat it.
	callTimeout = 5 * time.Second
)

// term is one period of leadership, and connects its components. Everything in them but the snapshot is rebuilt
// from heartbeats.
type term struct {
	*leaderState

	// run drives these.
	acceptances *acceptanceGranter
	reviewer    *memberReviewer
	upgrader    *formatUpgrader
	eras        *eraStarter
	epochs      *epochStarter
	routing     *routingPublisher

	// Calls of the control API use these.
	heartbeats *heartbeatHandler
	changes    *changeQueue
	guard      *changeGuard
	policy     *policyWriter
	scheduler  *rotationScheduler
	planner    *epochPlanner
	prober     *prober
	status     *statusBuilder
}

func newTerm(ctx context.Context, config Config) (*term, error) {
	state, err := loadLeaderState(ctx, config)
	if err != nil {
		return nil, err
	}
	t := &term{
		leaderState: state,
		acceptances: &acceptanceGranter{leaderState: state},
		upgrader:    &formatUpgrader{leaderState: state},
		eras:        &eraStarter{leaderState: state},
		policy:      &policyWriter{leaderState: state, checkSemaphore: make(chan struct{}, 1)},
		planner:     &epochPlanner{clusterView: state.clusterView},
		prober:      &prober{leaderState: state},
	}
	t.reviewer = &memberReviewer{
		leaderState: state, planner: t.planner, monitor: rotation.NewMonitor(config.EvictionTimeout),
		countersSavedAt: state.startedAt, historySavedAt: state.startedAt, isolatedAt: state.startedAt,
	}
	t.scheduler = &rotationScheduler{leaderState: state, planner: t.planner}
	t.epochs = &epochStarter{leaderState: state, planner: t.planner, prober: t.prober, scheduler: t.scheduler}
	t.routing = &routingPublisher{leaderState: state, prober: t.prober, upgrader: t.upgrader}
	t.heartbeats = &heartbeatHandler{leaderState: state, routing: t.routing}
	t.guard = &changeGuard{leaderState: state, planner: t.planner, prober: t.prober}
	t.changes = &changeQueue{leaderState: state, planner: t.planner, guard: t.guard}
	t.status = &statusBuilder{leaderState: state, planner: t.planner, builds: newSharedBuild()}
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

func (t *term) runStep() error {
	t.mutex.Lock()
	t.detectPauseLocked()
	if t.isStalledLocked() {
		t.reviewer.isolatedAt = time.Now()
	}
	t.mutex.Unlock()
	if !t.getSnapshot().isRecovered {
		t.routing.updateProvisionalRoutingState()
		return errors.Join(t.finishRecovery(), t.acceptances.acceptWithoutReplicas())
	}
	defer t.routing.updateRoutingState()
	// Each new checkpoint restarts the count of checkpoint replicas, so the next waits for a quorum.
	// This also batches acceptances.
	if !t.replication.confirmCheckpoint() {
		return t.acceptances.acceptWithoutReplicas()
	}
	return errors.Join(t.acceptances.grantAcceptances(), t.reviewer.reviewMembers(), t.upgrader.advanceFormat(), t.eras.advanceEra(),
		t.epochs.advanceEpoch(), t.reviewer.saveStoreCounters())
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
	return c.waitForUsableTerm(ctx, func(t *term) bool { return allowsUnrecovered && t.recovery.checkGenesisLocked() == nil })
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
		return t, cmp.Or(t.recovery.checkGenesisLocked(), err)
	}
	return t, c.checkCaller(ctx)
}
