package control

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// firstProbeDuration is how long after a process's start its periodic probes, and those of it, may take to fail.
const firstProbeDuration = 2 * roundTimeout

// isReconnectionAwaitedLocked reports whether a process that counts as down may still be looking for this leader,
// after its election or its pause. gateways are those that the caller judges, which may have reconnected since.
func (t *term) isReconnectionAwaitedLocked(gateways []health.Gateway) bool {
	t.detectPauseLocked()
	// A gateway may have a session and still count as down, if its first poll ended with the timeout of the failover.
	isDown := func(gateway health.Gateway) bool { return gateway.IsDown }
	return time.Since(t.resumedAt) < reconnectDuration || time.Since(t.startedAt) < downTimeout &&
		(t.hasUnseenProcessLocked() || slices.ContainsFunc(gateways, isDown))
}

// waitForReconnection returns nil once a process that counts as down is known to be down.
func (t *term) waitForReconnection(ctx context.Context) error {
	isMet, err := t.pollUntil(ctx, reconnectDuration, func() bool {
		return !t.isReconnectionAwaitedLocked(t.describeGatewaysLocked(t.current))
	})
	if err == nil && !isMet {
		return errReconnecting
	}
	return err
}

// surveyOwners returns nil once the sessions show which owners run and who reaches them. It requests fresh probes,
// since a process that has just started has neither probed nor been probed.
func (t *term) surveyOwners(ctx context.Context) error {
	if err := t.waitForReconnection(ctx); err != nil {
		return err
	}
	survey := t.startSurvey()
	isAwaited := func(s *session) bool {
		return s.probes == nil || s.probes.Survey < survey.id || s.probes.Survey > t.survey.id || s.createdAt.After(survey.requestedAt)
	}
	// For a process that does not answer the survey, its periodic probes must do.
	isRecent := func(s *session) bool { return time.Since(s.createdAt) < firstProbeDuration }
	isMet, err := t.pollUntil(ctx, callTimeout, func() bool {
		return !t.hasServingSessionLocked(isAwaited) || time.Since(survey.requestedAt) > roundTimeout && !t.hasServingSessionLocked(isRecent)
	})
	if err == nil && !isMet {
		return fmt.Errorf("%w: it is waiting for the probes of a node or gateway that has just connected", ErrUnavailable)
	}
	return err
}

// startSurvey makes the next advice request fresh probes.
func (t *term) startSurvey() probeRound {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The IDs of one term are consecutive, so that a later survey also answers an earlier one.
	if t.survey.id == 0 {
		t.survey.id = rand.Uint64() >> 1
	}
	t.survey = probeRound{id: t.survey.id + 1, requestedAt: time.Now()}
	return t.survey
}

// hasServingSessionLocked reports whether a gateway or an owner is up and satisfies condition.
func (t *term) hasServingSessionLocked(condition func(*session) bool) bool {
	for peer, s := range t.sessions {
		if s.isUp() && condition(s) && (peer.Role == identity.RoleGateway || t.current.committee.GetSlotCount(committee.NodeID(peer.ID)) > 0) {
			return true
		}
	}
	return false
}

// getSurveyID returns the survey that the advice requests, or 0.
func (t *term) getSurveyID() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.survey.requestedAt) > callTimeout {
		return 0
	}
	return t.survey.id
}
