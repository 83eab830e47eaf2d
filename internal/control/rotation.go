package control

import (
	"cmp"
	"context"
	"errors"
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
	// RequestID makes the request idempotent. If it is 0, Rotate chooses one, and withdraws the rotation after a failure.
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

// Rotate starts the next epoch after request.Notice, and returns once it has started. The cancellation of ctx withdraws nothing.
func (c *Controller) Rotate(ctx context.Context, request RotateRequest) (RotateResult, error) {
	return repeatRotateRequest(ctx, request, c.submitRotation, c.withdrawRotation)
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
	if err != nil {
		return RotateResult{}, err
	}
	// The plan may outlast this call. The client's repetition then joins it.
	deadline := time.Now().Add(callTimeout)
	queueRotation := func() (any, error) { return nil, t.scheduler.queueRotation(requested) }
	select {
	case queued := <-t.scheduler.requestGroup.DoChan(fmt.Sprint(request.RequestID), queueRotation):
		if queued.Err != nil {
			return RotateResult{}, queued.Err
		}
	case <-time.After(callTimeout):
		return RotateResult{}, nil
	case <-ctx.Done():
		return RotateResult{}, ctx.Err()
	}
	var outcome startedRotation
	isAnswered, err := t.waitUntil(ctx, time.Until(deadline), func() (isAnswered bool) {
		outcome, isAnswered = t.current.findOutcome(request.RequestID)
		return isAnswered
	})
	t.mutex.Lock()
	isStalled := t.isRotationDueLocked(t.current) && !t.replication.isReplicatedLocked()
	t.mutex.Unlock()
	switch {
	case outcome.IsCancelled:
		return RotateResult{}, newInvalidError("the rotation was cancelled by a pause of the schedule, or replaced by one that has failed")
	case err == nil && !isAnswered && isStalled:
		return RotateResult{}, fmt.Errorf("%w: too few nodes are up to start the rotation", ErrUnavailable)
	}
	return t.getSnapshot().describeOutcome(outcome), err
}

// withdrawRotation ensures that request starts no epoch from now on, even if it has yet to arrive. It returns the epoch
// that the request has started already, if any.
func (c *Controller) withdrawRotation(ctx context.Context, request RotateRequest) (result RotateResult, _ error) {
	err := c.editState(ctx, 0, func(next *snapshot, _ time.Time) error {
		if outcome, isAnswered := next.findOutcome(request.RequestID); isAnswered {
			result = next.describeOutcome(outcome)
			return nil
		}
		if pending := next.Rotation; pending != nil && !pending.isScheduled() {
			// The rotation is that of its last request, which has replaced the others.
			if pending.RequestIDs[len(pending.RequestIDs)-1] == request.RequestID {
				next.answerRotationRequests(startedRotation{IsCancelled: true})
				return nil
			}
			pending.RequestIDs = slices.DeleteFunc(pending.RequestIDs, func(id uint64) bool { return id == request.RequestID })
		}
		next.addOutcome(startedRotation{RequestID: request.RequestID, IsCancelled: true})
		return nil
	})
	return result, err
}

func (s *state) describeOutcome(outcome startedRotation) RotateResult {
	if s.LastRotation != nil && s.LastRotation.Epoch == outcome.Epoch {
		return RotateResult{Epoch: outcome.Epoch, Summary: s.LastRotation}
	}
	return RotateResult{Epoch: outcome.Epoch}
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
		s.addOutcome(outcome)
	}
	s.Rotation = nil
}

func (s *state) addOutcome(outcome startedRotation) {
	s.StartedRotations = keepLast(append(s.StartedRotations, outcome), maxRememberedRequestCount)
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

// repeatRotateRequest calls submit with one request ID until the rotation has started. If it has chosen that ID, it
// calls withdraw after a failure, so that an operator who repeats the command does not rotate twice.
func repeatRotateRequest(
	ctx context.Context, request RotateRequest, submit, withdraw func(context.Context, RotateRequest) (RotateResult, error),
) (result RotateResult, err error) {
	isRepeatable := request.RequestID != 0
	request.RequestID = cmp.Or(request.RequestID, rand.Uint64())
	for err == nil && result.Epoch == 0 {
		result, err = submit(ctx, request)
	}
	if err == nil || isRepeatable || errors.Is(err, ErrInvalid) || errors.Is(ctx.Err(), context.Canceled) {
		return result, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	switch withdrawn, withdrawalError := withdraw(ctx, request); {
	case withdrawalError != nil:
		return result, errors.Join(err, errors.New("the rotation may still start: check `gimbal status` before repeating it"))
	case withdrawn.Epoch != 0:
		return withdrawn, nil
	}
	return result, errors.Join(err, errors.New("the rotation will not start"))
}
