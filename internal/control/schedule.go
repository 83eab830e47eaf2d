package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// announcementRetryDelay separates the attempts to announce a scheduled rotation.
const announcementRetryDelay = time.Second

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
	return struct{}{}, c.editState(ctx, change.Duration, func(next *snapshot, endTime time.Time) error {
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
	return struct{}{}, c.editState(ctx, maintenance.Duration, func(next *snapshot, endTime time.Time) error {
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
	// announcedAt is the latest attempt to announce a scheduled rotation. Only the term's goroutine uses it.
	announcedAt time.Time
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
	pending := current.Rotation
	if !pending.isScheduled() || pending.Announced != nil || time.Since(r.announcedAt) < announcementRetryDelay {
		return nil
	}
	r.announcedAt = time.Now()
	if !r.describeCluster(r.observeNodes(current)).IsHandoverOver() {
		return nil
	}
	return r.commitState(func(next *snapshot) error {
		if !next.Rotation.isScheduled() {
			return nil
		}
		return r.runPlanner(next, func() error {
			if plan, err := r.planner.planEpoch(next, next.Rotation); err == nil && len(plan.Moves) > 0 {
				next.Rotation.setAnnouncement(plan)
			}
			return nil
		})
	})
}

// queueRotation replaces a rotation that is still in its notice period, and answers its requests too.
func (r *rotationScheduler) queueRotation(next *snapshot, requested *pendingRotation) error {
	requestID, pending := requested.RequestIDs[0], next.Rotation
	_, isAnswered := next.findOutcome(requestID)
	if isAnswered || pending != nil && slices.Contains(pending.RequestIDs, requestID) {
		return nil
	}
	r.mutex.Lock()
	isDue := r.isRotationDueLocked(next)
	r.mutex.Unlock()
	if isDue || !next.isRecovered {
		return errRotationStarting
	}
	plan, err := r.planner.planRequestedRotation(next, requested)
	if err != nil {
		return err
	}
	if requested.Notice > 0 {
		requested.setAnnouncement(plan)
	}
	if pending != nil {
		requested.RequestIDs = keepLast(append(pending.RequestIDs, requestID), maxRememberedRequestCount)
	}
	next.Rotation = requested
	return nil
}
