package control

import (
	"fmt"
	"slices"
	"time"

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
	// HasOverloadedDomain means that a host or zone owns over f shards of a partition, although the members are in four or more.
	HasOverloadedDomain bool `json:"has_overloaded_domain"`
}

func (s RotationStatus) wasLastRotationLimited() bool {
	return s.LastRotation != nil && s.LastRotation.IsShort && len(s.LastRotation.Reasons) > 0
}

// addRotationStatus completes status, whose Nodes are filled in.
func (b *statusBuilder) addRotationStatus(status *Status, observed observation, cluster rotation.Cluster) {
	now, interval := b.config.Now(), b.config.EpochDuration
	schedule := observed.Schedule.Update(now, observed.committee.StartTime, interval)
	status.RotationStatus = RotationStatus{
		IsSchedulePaused: schedule.IsPaused,
		LastRotation:     observed.LastRotation,
		VacancyCount:     observed.Vacancy.NodeCount,

		HasOverloadedDomain: cluster.HasAvoidableExcess(),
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
	status.Warnings = append(status.Warnings, b.planner.getPlanWarnings(status.RotationStatus, observed)...)
}
