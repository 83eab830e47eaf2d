package control

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// MaxNotice limits RotateRequest.Notice.
	MaxNotice = 24 * time.Hour
	// A scheduled rotation is announced for the last sixth of an epoch.
	scheduledNoticeDivisor = 6
	// maxRememberedRequestCount bounds the request IDs in the state.
	maxRememberedRequestCount = 16
)

var errRotationStarting = fmt.Errorf("%w: another rotation is starting", ErrUnavailable)

// RotateRequest asks for the next epoch.
type RotateRequest struct {
	// RequestID makes the request idempotent. If it is 0, Rotate chooses one.
	RequestID uint64 `json:"request_id,omitempty"`
	// Mode defaults to replace, which reshuffles when no standby node is available.
	Mode committee.Mode `json:"mode,omitempty"`
	// Fraction is in (0, 1]. Zero means DefaultFraction.
	Fraction float64 `json:"fraction,omitempty"`
	// Notice is how long the next owners may pre-copy before the epoch starts.
	Notice time.Duration `json:"notice,omitempty"`
}

// RotateResult names the epoch that a rotation started.
type RotateResult struct {
	// Epoch is 0 while the rotation has not started.
	Epoch uint64 `json:"epoch"`
}

func (r *pendingRotation) getRequest() committee.Request {
	return committee.Request{Mode: r.Mode, Fraction: r.Fraction}
}

// Rotate starts the next epoch after request.Notice, and returns once it has started.
func (c *Controller) Rotate(ctx context.Context, request RotateRequest) (RotateResult, error) {
	return repeatRotateRequest(ctx, request, c.submitRotation)
}

// submitRotation queues the rotation unless it is known, and waits for it for a bounded time.
func (c *Controller) submitRotation(ctx context.Context, request RotateRequest) (RotateResult, error) {
	var result RotateResult
	rotation := pendingRotation{
		RequestIDs: []uint64{request.RequestID},
		Mode:       cmp.Or(request.Mode, committee.ModeReplace),
		Fraction:   cmp.Or(request.Fraction, DefaultFraction),
		Notice:     request.Notice,
		StartTime:  c.config.Now().Add(request.Notice),
	}
	if err := rotation.validate(); err != nil {
		return result, err
	}
	t, err := c.getReadyTerm(ctx)
	if err != nil {
		return result, err
	}
	if err := t.commitState(func(next *snapshot) error { return t.queueRotation(next, rotation) }); err != nil {
		return result, err
	}
	isStarted := func() bool {
		result.Epoch = t.current.findStartedEpoch(request.RequestID)
		return result.Epoch != 0
	}
	t.mutex.Lock()
	isDue := t.isRotationDueLocked(t.current)
	t.mutex.Unlock()
	if isDue {
		err = t.requireCondition(ctx, "the rotation is queued until enough nodes are up", isStarted)
	} else {
		_, err = t.waitUntil(ctx, callTimeout, isStarted)
	}
	return result, err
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

// queueRotation replaces a rotation that is still in its notice period, and answers its requests too.
func (t *term) queueRotation(next *snapshot, rotation pendingRotation) error {
	requestID, pending := rotation.RequestIDs[0], next.Rotation
	if next.findStartedEpoch(requestID) != 0 || pending != nil && slices.Contains(pending.RequestIDs, requestID) {
		return nil
	}
	t.mutex.Lock()
	isDue := t.isRotationDueLocked(next)
	t.mutex.Unlock()
	if isDue || !next.isRecovered {
		return errRotationStarting
	}
	if _, err := t.planEpoch(next, rotation.getRequest()); err != nil {
		return newInvalidError("%v", err)
	}
	if pending != nil {
		rotation.RequestIDs = keepLast(append(pending.RequestIDs, requestID), maxRememberedRequestCount)
	}
	next.Rotation = &rotation
	return nil
}

func (t *term) isRotationDueLocked(s *snapshot) bool {
	return s.Rotation != nil && (!t.config.Now().Before(s.Rotation.StartTime) || time.Since(t.rotationSeenAt) >= s.Rotation.Notice)
}

// scheduleRotation queues the scheduled rotation when its notice period begins.
func (t *term) scheduleRotation(current *snapshot) error {
	if t.config.EpochDuration == 0 || current.Rotation != nil {
		return nil
	}
	t.mutex.Lock()
	epochAge := max(t.config.Now().Sub(current.committee.StartTime), time.Since(t.epochSeenAt))
	t.mutex.Unlock()
	// After a restart, an overdue rotation waits until it is known which nodes are down.
	notice := max(t.config.EpochDuration-epochAge, recoveryGracePeriod/2-time.Since(t.startedAt), 0)
	if notice > t.config.EpochDuration/scheduledNoticeDivisor {
		return nil
	}
	return t.commitState(func(next *snapshot) error {
		if next.Rotation == nil && next.committee == current.committee {
			next.Rotation = &pendingRotation{
				Mode: committee.ModeReplace, Fraction: DefaultFraction, Notice: notice, StartTime: t.config.Now().Add(notice),
			}
		}
		return nil
	})
}

func (s *snapshot) finishRotation() {
	for _, requestID := range s.Rotation.RequestIDs {
		s.StartedRotations = append(s.StartedRotations, startedRotation{RequestID: requestID, Epoch: s.getEpoch()})
	}
	s.Rotation, s.StartedRotations = nil, keepLast(s.StartedRotations, maxRememberedRequestCount)
}

// findStartedEpoch returns the epoch that the request started, or 0.
func (s *state) findStartedEpoch(requestID uint64) uint64 {
	for _, started := range s.StartedRotations {
		if started.RequestID == requestID {
			return started.Epoch
		}
	}
	return 0
}

func keepLast[T any](items []T, count int) []T {
	return items[max(0, len(items)-count):]
}

// repeatRotateRequest calls submit with one request ID until the rotation has started.
func repeatRotateRequest(ctx context.Context, request RotateRequest, submit func(context.Context, RotateRequest) (RotateResult, error)) (RotateResult, error) {
	request.RequestID = cmp.Or(request.RequestID, rand.Uint64())
	for {
		if result, err := submit(ctx, request); err != nil || result.Epoch != 0 {
			return result, err
		}
	}
}
