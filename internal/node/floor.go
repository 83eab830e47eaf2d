package node

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	floorInterval = time.Second
	// maxHandoverFloor is the share of each link that an overdue handover may take from reads.
	maxHandoverFloor = 0.25
)

// getHandoverFloor rises from 0, halfway to the committee's deadline, to maxHandoverFloor at it.
func getHandoverFloor(current *committee.Committee, now time.Time) float64 {
	allowed := current.Deadline.Sub(current.StartTime)
	if current.Deadline.IsZero() {
		return 0
	}
	if allowed <= 0 { // The epoch has inherited a deadline that has passed.
		return maxHandoverFloor
	}
	elapsedShare := now.Sub(current.StartTime).Seconds() / allowed.Seconds()
	return maxHandoverFloor * min(max(2*elapsedShare-1, 0), 1)
}

// getDiskUrgency rises from 0 to 1 in the first quarter of the committee's time. A handover that is still running
// then is too large for the disk scheduler's lowest rate.
func getDiskUrgency(current *committee.Committee, now time.Time) float64 {
	if current.Deadline.IsZero() {
		return 0
	}
	allowed := max(current.Deadline.Sub(current.StartTime), time.Nanosecond)
	return min(max(4*now.Sub(current.StartTime).Seconds()/allowed.Seconds(), 0), 1)
}

// runHandoverFloor keeps the floor of the links and the disk current until ctx ends. The node has a committee.
func (n *Node) runHandoverFloor(ctx context.Context) {
	for wait.Sleep(ctx, floorInterval) {
		var floor, urgency float64
		running := n.service.Load()
		// A pre-copy for the next epoch has the same class, but not this deadline.
		if running != nil && n.hasHandover.Load() {
			roles := running.reconciler.GetRoles()
			current := roles.View.Committee
			now := current.StartTime.Add(running.reconciler.GetEpochAge(roles))
			floor, urgency = getHandoverFloor(current, now), getDiskUrgency(current, now)
		}
		n.config.Endpoint.SetHandoverFloor(floor)
		n.config.Endpoint.GetBackgroundPacer().MeasureBaseline()
		if running != nil {
			running.store.SetHandoverUrgency(urgency)
		}
	}
}
