package node

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wait"
)

const (
	floorInterval = 2 * time.Second
	// maxHandoverFloor is the share of each link that an overdue handover may take from reads.
	maxHandoverFloor = 0.25
)

// getHandoverFloor rises from 0, halfway to the committee's deadline, to maxHandoverFloor at it.
func getHandoverFloor(current *committee.Committee, now time.Time) float64 {
	allowed := current.Deadline.Sub(current.StartTime)
	if allowed <= 0 {
		return 0
	}
	elapsedShare := now.Sub(current.StartTime).Seconds() / allowed.Seconds()
	return maxHandoverFloor * min(max(2*elapsedShare-1, 0), 1)
}

// runHandoverFloor keeps the endpoint's floor current until ctx ends. The node has a committee.
func (n *Node) runHandoverFloor(ctx context.Context) {
	for wait.Sleep(ctx, floorInterval) {
		floor := getHandoverFloor(n.config.Agent.GetView().Committee, n.config.Now())
		if floor > 0 {
			// A pre-copy for the next epoch has the same class, but not this deadline.
			if report := n.GetReport(); len(report.IncompleteSlots)+len(report.HeldSlots) == 0 {
				floor = 0
			}
		}
		n.config.Endpoint.SetHandoverFloor(floor)
	}
}
