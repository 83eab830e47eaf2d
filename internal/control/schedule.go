package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// The attempts to announce a scheduled rotation are separated by announcementRetryDelay at least, and by announcementRetryFactor
// times their duration, because the term does nothing else meanwhile.
const (
	announcementRetryDelay  = time.Second
	announcementRetryFactor = 4
	// maxSettingDelay limits the wait of editSetting, which must also work without a quorum of nodes.
	maxSettingDelay = 3 * time.Second
)

// ScheduleChange pauses or resumes the scheduled rotations.
type ScheduleChange struct {
	// IsPaused also cancels a rotation that is in its notice period.
	IsPaused bool `json:"is_paused"`
	// Duration limits the pause, unless it is 0.
	Duration time.Duration `json:"duration,omitempty"`
}

// Maintenance keeps nodes from gaining and losing slots, and from eviction.
type Maintenance struct {
	Nodes []committee.NodeID `json:"nodes"`
	// Duration replaces that of an earlier call. 0 ends the maintenance.
	Duration time.Duration `json:"duration"`
}

// ChangeSchedule stores change. It starts no epoch.
func (c *Controller) ChangeSchedule(ctx context.Context, change ScheduleChange) (struct{}, error) {
	return struct{}{}, c.editSetting(ctx, change.Duration, func(next *snapshot, endTime time.Time) error {
		next.Schedule.IsPaused, next.Schedule.ResumeTime = change.IsPaused, time.Time{}
		if !change.IsPaused {
			return nil
		}
		if change.Duration > 0 {
			next.Schedule.ResumeTime = endTime
		}
		if next.Rotation != nil && next.Rotation.Notice > 0 || next.Rotation.isScheduled() {
			next.answerRotationRequests(startedRotation{IsCancelled: true})
		}
		return nil
	})
}

// SetMaintenance stores maintenance. It starts no epoch.
func (c *Controller) SetMaintenance(ctx context.Context, maintenance Maintenance) (struct{}, error) {
	return struct{}{}, c.editSetting(ctx, maintenance.Duration, func(next *snapshot, endTime time.Time) error {
		for _, node := range maintenance.Nodes {
			if _, isMember := next.findMember(node); !isMember {
				return newInvalidError("node %q is not a member", node)
			}
			next.MaintenanceEndTimes[node] = endTime
		}
		next.forgetEndedMaintenance(endTime.Add(-maintenance.Duration))
		return nil
	})
}

// settingCommit describes a commit of editSetting.
type settingCommit struct {
	sequence uint64
	// deadline ends the wait of all calls that follow it. With a timeout of its own, each would commit in turn, and
	// prevent the replication for which the next one waits. It is a multiple of maxSettingDelay, so that a batch of commits shares it.
	deadline time.Time
}

// editSetting is editState for the calls that can arrive in a stream. Each restarts the count of checkpoint replicas, for which
// epochs wait. So the calls that follow one wait until advanceEpoch has examined it, and then proceed together.
func (c *Controller) editSetting(ctx context.Context, duration time.Duration, edit func(next *snapshot, endTime time.Time) error) error {
	t, err := c.getTerm()
	if err != nil {
		return err
	}
	if previous := t.epochs.latestSetting.Load(); previous != nil {
		isExamined := func() bool { return t.epochs.examinedSequence.Load() >= previous.sequence }
		if _, err := t.pollUntil(ctx, time.Until(previous.deadline), isExamined); err != nil {
			return err
		}
	}
	if err = c.editState(ctx, duration, edit); err == nil {
		now := time.Now()
		deadline := now.Add(maxSettingDelay - time.Duration(now.UnixNano())%maxSettingDelay)
		t.epochs.latestSetting.Store(&settingCommit{sequence: t.getSnapshot().sequence, deadline: deadline})
	}
	return err
}

// editState commits an operator's setting that lasts for duration, until endTime.
func (c *Controller) editState(
	ctx context.Context, duration time.Duration, edit func(next *snapshot, endTime time.Time) error,
) error {
	if duration < 0 {
		return newInvalidError("duration is %s, expected 0 or more", duration)
	}
	t, err := c.getReadyTerm(ctx)
	if err != nil {
		return err
	}
	return t.commitState(func(next *snapshot) error {
		if !next.isRecovered {
			return errNotLeader
		}
		return edit(next, c.config.Now().Add(duration))
	})
}

func (s *state) isInMaintenance(node committee.NodeID, now time.Time) bool {
	return s.MaintenanceEndTimes[node].After(now)
}

func (s *state) forgetEndedMaintenance(now time.Time) {
	maps.DeleteFunc(s.MaintenanceEndTimes, func(node committee.NodeID, _ time.Time) bool {
		return !s.isInMaintenance(node, now)
	})
}

// rotationScheduler queues and announces rotations, which epochStarter performs.
type rotationScheduler struct {
	*leaderState

	planner *epochPlanner
	// requestGroup runs queueRotation once for the concurrent calls with one request ID.
	requestGroup singleflight.Group
	// announcementRetryTime is the earliest next attempt to announce a scheduled rotation. Only the term's goroutine uses it.
	announcementRetryTime time.Time
}

// advanceSchedule keeps the schedule current, queues its rotation when the notice period begins, and announces it.
func (r *rotationScheduler) advanceSchedule(current *snapshot) error {
	now, interval := r.config.Now(), r.config.EpochDuration
	schedule := current.Schedule.Update(now, current.committee.StartTime, interval)
	isNoticeDue := current.Rotation == nil && schedule.IsNoticeDue(now, interval)
	if schedule == current.Schedule && !isNoticeDue {
		return r.announceScheduledRotation(current)
	}
	return r.commitState(func(next *snapshot) error {
		next.Schedule = next.Schedule.Update(now, next.committee.StartTime, interval)
		if next.Rotation == nil && next.Schedule.IsNoticeDue(now, interval) {
			next.Rotation = &pendingRotation{
				Mode: planner.ModeReplace, Fraction: DefaultFraction,
				Notice: max(next.Schedule.NextTime.Sub(now), 0), StartTime: next.Schedule.NextTime,
			}
		}
		return nil
	})
}

// announceScheduledRotation plans the queued rotation once the previous handover is over. If that takes until the
// rotation is due, it starts without notice.
func (r *rotationScheduler) announceScheduledRotation(current *snapshot) error {
	pending, startTime := current.Rotation, time.Now()
	if !pending.isScheduled() || pending.Announced != nil || startTime.Before(r.announcementRetryTime) {
		return nil
	}
	defer func() {
		r.announcementRetryTime = time.Now().Add(max(announcementRetryDelay, announcementRetryFactor*time.Since(startTime)))
	}()
	if !r.describeCluster(r.observeNodes(current)).IsHandoverOver() {
		return nil
	}
	// The epoch validates each announced move, so the plan needs no lock.
	plan, err := r.planner.planEpoch(current, pending)
	if err != nil || len(plan.Moves) == 0 {
		return nil // The epoch reports the error.
	}
	err = r.commitState(func(next *snapshot) error {
		if next.Rotation.isScheduled() && next.committee == current.committee {
			next.Rotation.setAnnouncement(plan)
		}
		return nil
	})
	if errors.Is(err, errStateTooLarge) {
		r.config.Logger.Warn("cannot announce the scheduled rotation", "error", err)
		return nil
	}
	return err
}

// queueRotation replaces a rotation that is still in its notice period, and answers its requests too. It plans without a lock.
func (r *rotationScheduler) queueRotation(requested *pendingRotation) error {
	current, requestID := r.getSnapshot(), requested.RequestIDs[0]
	if isNew, err := r.checkRotationRequest(current, requestID); !isNew {
		return err
	}
	plan, err := r.planner.planRequestedRotation(current, requested)
	if err != nil {
		return err
	}
	if requested.Notice > 0 {
		requested.setAnnouncement(plan)
	}
	err = r.commitState(func(next *snapshot) error {
		if isNew, err := r.checkRotationRequest(next, requestID); !isNew {
			return err
		}
		if pending := next.Rotation; pending != nil {
			requested.RequestIDs = keepLast(append(pending.RequestIDs, requestID), maxRememberedRequestCount)
		}
		next.Rotation = requested
		return nil
	})
	if errors.Is(err, errStateTooLarge) {
		return fmt.Errorf("%w: rotate a smaller fraction, or without a notice", err)
	}
	return err
}

// checkRotationRequest reports whether s lacks the request, and can queue it.
func (r *rotationScheduler) checkRotationRequest(s *snapshot, requestID uint64) (isNew bool, _ error) {
	if _, isAnswered := s.findOutcome(requestID); isAnswered || s.Rotation != nil && slices.Contains(s.Rotation.RequestIDs, requestID) {
		return false, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRotationDueLocked(s) || !s.isRecovered {
		return false, errRotationStarting
	}
	return true, nil
}
