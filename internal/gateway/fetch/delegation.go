package fetch

import (
	"context"
	"errors"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
)

// While a cache owner's uplink is limited, it does not relay a stripe that may be read only once. It delegates the
// first miss: the caller fetches from the nodes, and the owner recalls the stripes from it at the second miss. So the
// nodes still send them once. journal/design/delegated-misses.md has the measurements.

// minDelegationCount is the capacity of a delegationTable beside a small cache.
const minDelegationCount = 128

// errDelegated means that the caller of a fill must obtain the stripes from another source.
var errDelegated = errors.New("the peer has neither the stripes nor a fetch of them")

type delegationKey struct {
	id          blob.ID
	firstStripe int
}

// delegation names the fetch of another gateway. The zero value means none.
type delegation struct {
	gatewayID string
	fetchID   uint64
}

// delegationTable holds the delegations that no second miss has followed.
type delegationTable struct {
	mutex             sync.Mutex
	current, previous map[delegationKey]delegation
}

// addDelegation keeps between half of maxCount and maxCount of the latest delegations.
func (t *delegationTable) addDelegation(key delegationKey, added delegation, maxCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || len(t.current) >= maxCount/2 {
		t.current, t.previous = map[delegationKey]delegation{}, t.current
	}
	t.current[key] = added
}

// takeDelegation removes and returns the delegation of key.
func (t *delegationTable) takeDelegation(key delegationKey) delegation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, generation := range []map[delegationKey]delegation{t.current, t.previous} {
		if taken, isFound := generation[key]; isFound {
			delete(generation, key)
			return taken
		}
	}
	return delegation{}
}

// delegateMiss precedes a new fetch of run. It returns errDelegated if the read's caller must do without that fetch, and
// otherwise any earlier delegation of run. The caller holds the shard's mutex.
func (r *Reader) delegateMiss(run stripeRun) (delegation, error) {
	s, key, isFirstHandle := r.fetcher, delegationKey{r.request.ID, run.first}, len(r.handles) == 0
	switch {
	case run.count == 0 || r.recalledFetchID != 0 && !isFirstHandle:
		return delegation{}, nil
	case r.recalledFetchID != 0:
		return delegation{}, errDelegated
	}
	earlier := s.delegations.takeDelegation(key)
	if earlier.fetchID != 0 || r.caller.fetchID == 0 || !isFirstHandle || s.config.IsUplinkLimited == nil || !s.config.IsUplinkLimited() {
		return earlier, nil
	}
	// A delegation lasts about as long as a relayed stripe would have stayed in the cache.
	stripeCount := int(s.config.CacheBytes) / r.request.Params.StripeSize
	s.delegations.addDelegation(key, r.caller, max(2*stripeCount, minDelegationCount))
	return delegation{}, errDelegated
}

// mayWaitFor reports whether the read may join f without a cycle of gateways that wait for each other. A fill may wait for
// a recall, and a recall only for the fill that was delegated. The caller holds the shard's mutex.
func (r *Reader) mayWaitFor(f *fetch) bool {
	switch f.attempt.(type) {
	case *peer:
		return !r.isForPeer || r.isForEdge || r.recalledFetchID == f.request.fetchID
	case recall:
		return r.recalledFetchID == 0
	}
	return true
}

// recall is the Attempt that asks the gateway of Request.delegation.
type recall struct{ peer *peer }

// GetName implements Attempt.
func (recall) GetName() string { return "recall" }

// AllowInline implements inliner.
func (recall) AllowInline() {}

// Fetch implements Attempt.
func (a recall) Fetch(ctx context.Context, request Request, sink download.Sink) (cache.Result, error) {
	return a.peer.runFill(ctx, request, sink, request.delegation.fetchID)
}
