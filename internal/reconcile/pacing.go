package reconcile

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Every node starts an epoch at the same instant, so unpaced work would delay all reads at once.
// journal/handover.md has the measurements behind these values.
const (
	startDelayPerMember = 30 * time.Millisecond
	maxStartDelay       = 800 * time.Millisecond
	releaseSpacing      = 10 * time.Millisecond
	releaseBurst        = 4
	// recordsPerThread is the records per second whose signature checks take about an eighth of a core.
	recordsPerThread = 2000
	recordBurst      = 64
	// maxListingPeers limits the peers that list records at once. Each one costs a TLS handshake.
	maxListingPeers = 2
	// listingLease is how long one slow peer may keep the others from listing.
	listingLease = 500 * time.Millisecond
	// progressReportInterval separates the reports of completed slots while other copies remain.
	progressReportInterval = time.Second
)

// drawStartDelay returns how long a node postpones the work of a new epoch. A read can avoid a few busy
// nodes, but not all. The delay stays short beside the previous epoch, so rapid epochs still progress.
func drawStartDelay(memberCount int, previousDuration time.Duration) time.Duration {
	return rand.N(1 + min(time.Duration(memberCount)*startDelayPerMember, maxStartDelay, previousDuration/4))
}

// updateUplinkPacing paces the uplink while most members are sources. Otherwise reads avoid the few that
// are, which also shortens the handover. An epoch has no advice at first.
func (r *Reconciler) updateUplinkPacing(_ context.Context, current *roles) time.Duration {
	r.config.Client.Endpoint.SetPacing(current.view.Advice.Epoch == 0 || !current.hasIdlePeers())
	return time.Hour
}

// IsHandoverRunning reports whether any slot still needs its source, or the epoch has no advice yet.
func (r *Reconciler) IsHandoverRunning() bool {
	current := r.getRoles()
	return current.view.Advice.Epoch == 0 || current.countBusySources() > 0
}

// pacer spreads the work of a new epoch over time.
type pacer struct {
	releases, records, reports *rate.Limiter
	listingPeers               leasedSemaphore
}

func newPacer() *pacer {
	return &pacer{
		releases:     rate.NewLimiter(rate.Every(releaseSpacing), releaseBurst),
		records:      rate.NewLimiter(rate.Limit(recordsPerThread*runtime.GOMAXPROCS(0)), recordBurst),
		reports:      rate.NewLimiter(rate.Every(progressReportInterval), 1),
		listingPeers: make(leasedSemaphore, maxListingPeers),
	}
}

// leasedSemaphore is a counting semaphore whose permits return by themselves after listingLease.
type leasedSemaphore chan struct{}

// permit is one acquisition of a leasedSemaphore.
type permit struct {
	lease      *time.Timer
	returnOnce func()
}

func (s leasedSemaphore) acquirePermit(ctx context.Context) (permit, error) {
	select {
	case s <- struct{}{}:
	case <-ctx.Done():
		return permit{}, ctx.Err()
	}
	returnOnce := sync.OnceFunc(func() { <-s })
	return permit{time.AfterFunc(listingLease, returnOnce), returnOnce}, nil
}

// stopLease keeps the permit until release, unless its lease has already ended.
func (p permit) stopLease() { p.lease.Stop() }

func (p permit) release() {
	p.stopLease()
	p.returnOnce()
}
