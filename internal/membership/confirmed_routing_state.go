package membership

import (
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
)

type receivedRoutingState struct {
	routingState RoutingState
	arrivalTime  time.Time
}

// GetConfirmedRoutingState returns the routing state, if a leader has just confirmed it and that epoch is the current one.
// That may be HeartbeatReply.ProvisionalRoutingState, since a new leader cannot recover during an outage.
func (a *Agent) GetConfirmedRoutingState(epoch uint64) (routingState RoutingState, isConfirmed bool) {
	if view := a.GetView(); view != nil && view.RoutingState.Epoch == epoch && a.HasControllerContact() {
		return view.RoutingState, true
	}
	if received := a.provisionalRoutingState.Load(); received != nil && received.routingState.Epoch == epoch &&
		wait.GetAge(received.arrivalTime) < heartbeatTimeout {
		return received.routingState, true
	}
	return RoutingState{}, false
}

// storeProvisionalRoutingState requires the semaphore. It omits the slots that an earlier leader has called complete, which
// that leader may not have saved.
func (a *Agent) storeProvisionalRoutingState(routingState RoutingState) {
	if a.routingState.Epoch == routingState.Epoch {
		incomplete := map[int]committee.ShardSet{}
		for partition, shards := range routingState.IncompleteSlots {
			incomplete[partition] = shards.Intersect(a.routingState.IncompleteSlots[partition])
		}
		routingState.IncompleteSlots = incomplete
	}
	a.provisionalRoutingState.Store(&receivedRoutingState{routingState, time.Now()})
}
