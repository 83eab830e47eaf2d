package control

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/control/rotation"
)

const (
	// MaxNotice limits RotateRequest.Notice.
	MaxNotice = 24 * time.Hour
	// maxRememberedRequestCount bounds the request IDs in the state.
	maxRememberedRequestCount = 16
)

var errRotationStarting = fmt.Errorf("%w: another rotation is starting", ErrUnavailable)

// RotateRequest asks for the next epoch.
type RotateRequest struct {
	// RequestID makes the request idempotent. If it is 0, Rotate chooses one.
	RequestID uint64 `json:"request_id,omitempty"`
	// Mode defaults to replace, which reshuffles when no standby node is available or draining.
	Mode planner.Mode `json:"mode,omitempty"`
	// Fraction is in (0, 1]. Zero means DefaultFraction.
	Fraction float64 `json:"fraction,omitempty"`
	// Notice is how long the next owners may pre-copy before the epoch starts.
	Notice time.Duration `json:"notice,omitempty"`
}

// RotateResult names the epoch that a rotation started.
type RotateResult struct {
	// Epoch is 0 while the rotation has not started.
	Epoch uint64 `json:"epoch"`
	// Summary is nil if the controller no longer knows it.
	Summary *rotation.Summary `json:"summary,omitempty"`
}

func (r *pendingRotation) getRequest() planner.Request {
	return planner.Request{Mode: r.Mode, Fraction: r.Fraction}
}

// isScheduled is false for nil.
func (r *pendingRotation) isScheduled() bool { return r != nil && len(r.RequestIDs) == 0 }

// Rotate starts the next epoch after request.Notice, and returns once it has started.
func (c *Controller) Rotate(ctx context.Context, request RotateRequest) (RotateResult, error) {
	return repeatRotateRequest(ctx, request, c.submitRotation)
}

// PreviewRotation returns what request would do if its epoch started now. It changes nothing.
func (c *Controller) PreviewRotation(ctx context.Context, request RotateRequest) (rotation.Preview, error) {
	t, requested, err := c.admitRotation(ctx, request)
	if err != nil {
		return rotation.Preview{}, err
	}
	plan, err := t.planner.planRequestedRotation(t.getSnapshot(), requested)
	if err != nil {
		return rotation.Preview{}, err
	}
	return plan.cluster.BuildPreview(plan.Result), nil
}

// admitRotation validates request, and returns the term that can plan it.
func (c *Controller) admitRotation(ctx context.Context, request RotateRequest) (*term, *pendingRotation, error) {
	requested := &pendingRotation{
		RequestIDs: []uint64{request.RequestID},
		Mode:       cmp.Or(request.Mode, planner.ModeReplace),
		Fraction:   cmp.Or(request.Fraction, DefaultFraction),
		Notice:     request.Notice,
		StartTime:  c.config.Now().Add(request.Notice),
	}
	if err := requested.validate(); err != nil {
		return nil, nil, err
	}
	t, err := c.getObservedTerm(ctx)
	return t, requested, err
}

// submitRotation queues the rotation unless it is known, and waits for it for a bounded time.
func (c *Controller) submitRotation(ctx context.Context, request RotateRequest) (RotateResult, error) {
	t, requested, err := c.admitRotation(ctx, request)
	if err == nil {
		err = t.commitState(func(next *snapshot) error {
			return t.runPlanner(next, func() error { return t.scheduler.queueRotation(next, requested) })
		})
	}
	if err != nil {
		return RotateResult{}, err
	}
	var outcome startedRotation
	var summary *rotation.Summary
	var isAnswered, isStalled bool
	_, err = t.waitUntil(ctx, callTimeout, func() bool {
		outcome, isAnswered = t.current.findOutcome(request.RequestID)
		summary = t.current.LastRotation
		return isAnswered
	})
	t.mutex.Lock()
	isStalled = t.isRotationDueLocked(t.current) && !t.replication.isReplicatedLocked()
	t.mutex.Unlock()
	switch {
	case outcome.IsCancelled:
		return RotateResult{}, newInvalidError("the rotation was cancelled by a pause of the schedule")
	case err == nil && !isAnswered && isStalled:
		return RotateResult{}, fmt.Errorf("%w: the rotation is queued until enough nodes are up", ErrUnavailable)
	case summary == nil || summary.Epoch != outcome.Epoch:
		summary = nil
	}
	return RotateResult{Epoch: outcome.Epoch, Summary: summary}, err
}

func (r *pendingRotation) validate() error {
	if err := r.getRequest().Validate(); err != nil {
		return newInvalidError("%v", err)
	}
	if r.Notice < 0 || r.Notice > MaxNotice {
		return newInvalidError("notice is %s, expected 0 to %s", r.Notice, MaxNotice)
	}
	return nil
}

func (r *pendingRotation) setAnnouncement(plan epochPlan) {
	r.Announced, r.Reasons = &plan.Announcement, plan.Reasons
}

// finishRotation records that the reserved epoch performs the pending rotation as planned.
func (s *snapshot) finishRotation(plan epochPlan) {
	summary := plan.Summarize()
	summary.Epoch = s.reservedEpoch
	// The reasons for the size of an announced plan may be gone by now.
	if announced := s.Rotation.Announced; announced != nil && slices.Equal(plan.Moves, announced.Moves) {
		summary.Reasons = append([]string{}, s.Rotation.Reasons...)
	} else if len(summary.Reasons) == 0 && summary.IsShort {
		summary.Reasons = append(summary.Reasons, s.Rotation.Reasons...)
	}
	// Even a remainder must not hide that the schedule moves nothing, since that may repeat in every interval.
	if s.Rotation.isScheduled() && summary.MovedSlotCount == 0 {
		if summary.IsShort = true; len(summary.Reasons) == 0 {
			summary.Reasons = []string{"an earlier rotation is unfinished"}
		}
	}
	s.LastRotation = &summary
	s.answerRotationRequests(startedRotation{Epoch: s.reservedEpoch})
}

// answerRotationRequests removes the pending rotation, and gives its requests the outcome.
func (s *state) answerRotationRequests(outcome startedRotation) {
	for _, outcome.RequestID = range s.Rotation.RequestIDs {
		s.StartedRotations = append(s.StartedRotations, outcome)
	}
	s.Rotation, s.StartedRotations = nil, keepLast(s.StartedRotations, maxRememberedRequestCount)
}

// findOutcome returns the epoch that the request started, or that it was cancelled.
func (s *state) findOutcome(requestID uint64) (outcome startedRotation, isAnswered bool) {
	index := slices.IndexFunc(s.StartedRotations, func(started startedRotation) bool { return started.RequestID == requestID })
	if index < 0 {
		return startedRotation{}, false
	}
	return s.StartedRotations[index], true
}

func keepLast[T any](items []T, count int) []T {
	return items[max(0, len(items)-count):]
}

// repeatRotateRequest calls submit with one request ID until the rotation has started.
func repeatRotateRequest(
	ctx context.Context, request RotateRequest, submit func(context.Context, RotateRequest) (RotateResult, error),
) (RotateResult, error) {
	request.RequestID = cmp.Or(request.RequestID, rand.Uint64())
	for {
		if result, err := submit(ctx, request); err != nil || result.Epoch != 0 {
			return result, err
		}
	}
}
