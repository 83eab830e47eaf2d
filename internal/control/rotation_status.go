package control

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/control/rotation"
)

// RotationStatus is the part of Status that describes the schedule.
type RotationStatus struct {
	// NextRotation is nil if no rotation is scheduled or queued.
	NextRotation *time.Time `json:"next_rotation"`
	// IsRotationAnnounced means that NextRotation's notice has begun, so that the next owners are copying.
	IsRotationAnnounced bool `json:"is_rotation_announced"`
	IsSchedulePaused    bool `json:"schedule_paused"`
	// ScheduleResumeTime is nil unless a pause has a duration.
	ScheduleResumeTime *time.Time `json:"schedule_resume_time"`
	// LastRotation is nil before the first rotation.
	LastRotation *rotation.Summary `json:"last_rotation"`
	// VacancyCount is the number of failed nodes that no standby node has replaced.
	VacancyCount int `json:"vacancy_count"`
}

func (s RotationStatus) wasLastRotationLimited() bool {
	return s.LastRotation != nil && s.LastRotation.IsShort && len(s.LastRotation.Reasons) > 0
}

// addRotationStatus completes status, whose Nodes are filled in.
func (t *term) addRotationStatus(status *Status, observed observation, cluster rotation.Cluster) {
	now, interval := t.config.Now(), t.config.EpochDuration
	schedule := observed.Schedule.Update(now, observed.committee.StartTime, interval)
	status.RotationStatus = RotationStatus{
		IsSchedulePaused: schedule.IsPaused,
		LastRotation:     observed.LastRotation,
		VacancyCount:     observed.Vacancy.NodeCount,
	}
	if !schedule.ResumeTime.IsZero() {
		status.ScheduleResumeTime = &schedule.ResumeTime
	}
	if pending := observed.Rotation; pending != nil {
		status.NextRotation, status.IsRotationAnnounced = new(pending.StartTime), pending.Announced != nil
	} else if interval > 0 && !schedule.IsPaused {
		status.NextRotation = &schedule.NextTime
	}

	for index := range status.Nodes {
		node := &status.Nodes[index]
		if node.IneligibleReason = cluster.GetIneligibleReason(node.ID); observed.isInMaintenance(node.ID, now) {
			node.Flags = append(node.Flags, flagMaintenance)
			node.MaintenanceEndTime = new(observed.MaintenanceEndTimes[node.ID])
		}
		// The health verdict names only the nodes that most gateways or peers cannot reach.
		if verdict := observed.verdicts[node.ID]; !verdict.IsReachable() && !verdict.IsUnusable() {
			if !slices.Contains(node.Flags, health.FlagUnreachable) { // The flags may be from an earlier observation.
				node.Flags = append(node.Flags, health.FlagUnreachable)
			}
			status.Warnings = append(status.Warnings,
				fmt.Sprintf("node %s: %s; it gains no slots", node.ID, verdict.GetCause()))
		}
		slices.Sort(node.Flags)
	}
	status.Warnings = append(status.Warnings, t.getPlanWarnings(status.RotationStatus, observed)...)
}

func (t *term) getPlanWarnings(status RotationStatus, observed observation) (warnings []string) {
	if last := status.LastRotation; status.wasLastRotationLimited() {
		warnings = append(warnings, fmt.Sprintf("the rotation of epoch %d moved %d slots instead of %d: %s",
			last.Epoch, last.MovedSlotCount, last.RequestedSlotCount, strings.Join(last.Reasons, "; ")))
	}
	if observed.Vacancy.NodeCount > 0 && observed.Remainder == nil {
		warnings = append(warnings, fmt.Sprintf(
			"failed nodes without a replacement: %d; the next eligible standby nodes take over",
			observed.Vacancy.NodeCount,
		))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	kept := slices.DeleteFunc(slices.Clone(t.keptNodes), func(node committee.NodeID) bool {
		_, isDrained := observed.DrainedNodes[node]
		return !isDrained && !t.stuckNodes[node]
	})
	if len(kept) > 0 {
		warnings = append(warnings, health.FormatNames("node", kept)+": keeping slots for which no other disk has room")
	}
	if t.planError != nil {
		warnings = append(warnings, "slots cannot move: "+t.planError.Error())
	}
	return warnings
}
