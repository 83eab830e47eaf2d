package membership

import (
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
)

type receivedAdvice struct {
	advice      Advice
	arrivalTime time.Time
}

// GetConfirmedAdvice returns the advice, if a leader has just confirmed it and that epoch is the current one.
// That may be HeartbeatReply.ProvisionalAdvice, since a new leader cannot recover during an outage.
func (a *Agent) GetConfirmedAdvice(epoch uint64) (advice Advice, isConfirmed bool) {
	if view := a.GetView(); view != nil && view.Advice.Epoch == epoch && a.HasControllerContact() {
		return view.Advice, true
	}
	if received := a.provisionalAdvice.Load(); received != nil && received.advice.Epoch == epoch &&
		wait.GetAge(received.arrivalTime) < heartbeatTimeout {
		return received.advice, true
	}
	return Advice{}, false
}

// storeProvisionalAdvice requires the semaphore. It omits the slots that an earlier leader has called complete, which
// that leader may not have saved.
func (a *Agent) storeProvisionalAdvice(advice Advice) {
	if a.advice.Epoch == advice.Epoch {
		incomplete := map[int]committee.ShardSet{}
		for partition, shards := range advice.IncompleteSlots {
			incomplete[partition] = shards.Intersect(a.advice.IncompleteSlots[partition])
		}
		advice.IncompleteSlots = incomplete
	}
	a.provisionalAdvice.Store(&receivedAdvice{advice, time.Now()})
}
