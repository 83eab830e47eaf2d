package membership

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	// MaxPolicyAge is how long a confirmation lets a gateway or an edge serve. With policyWaitTimeout, it stays below
	// the 10 s that a block may take.
	MaxPolicyAge = 8 * time.Second
	// policyWaitTimeout leaves a waiting request the time to get its status within 1 s.
	policyWaitTimeout = 700 * time.Millisecond
	// controllerRenewalAge is the age from which a gateway also asks the controller. The nodes usually confirm earlier.
	controllerRenewalAge      = 3 * time.Second
	controllerRenewalInterval = 500 * time.Millisecond
)

// policyConfirmation states that the held policy includes every change that was complete at startTime.
type policyConfirmation struct {
	startTime time.Time
	// replaced is closed when a later confirmation has been stored.
	replaced chan struct{}
	// getWaitDeadline returns policyWaitTimeout after its first call, which also requests a renewal.
	getWaitDeadline func() time.Time
}

// RenewPolicy states that the held policy includes every change that was complete at startTime. That is the time of the
// request, and never that of the reply: a paused process can find old replies in its sockets.
func (a *Agent) RenewPolicy(startTime time.Time) {
	if a.policy.Load().Version == 0 || wait.GetAge(startTime) >= MaxPolicyAge {
		return
	}
	next := &policyConfirmation{startTime: startTime, replaced: make(chan struct{}), getWaitDeadline: sync.OnceValue(func() time.Time {
		wait.SendSignal(a.renewalDue)
		return time.Now().Add(policyWaitTimeout)
	})}
	for {
		previous := a.confirmation.Load()
		if previous != nil && wait.GetAge(previous.startTime) <= wait.GetAge(startTime) {
			return
		}
		if a.confirmation.CompareAndSwap(previous, next) {
			if previous != nil {
				close(previous.replaced)
			}
			return
		}
	}
}

// GetPolicyAge returns the time since the latest argument of RenewPolicy, or the maximum duration before the first.
func (a *Agent) GetPolicyAge() time.Duration {
	if confirmation := a.confirmation.Load(); confirmation != nil {
		return wait.GetAge(confirmation.startTime)
	}
	return math.MaxInt64
}

// HasRenewedPolicy reports whether HasPolicy has ever been true.
func (a *Agent) HasRenewedPolicy() bool { return a.confirmation.Load() != nil }

// HasPolicy reports whether the policy is younger than MaxPolicyAge.
func (a *Agent) HasPolicy() bool { return a.GetPolicyAge() < MaxPolicyAge }

// WaitForPolicy is HasPolicy, but first waits for the renewal that follows a pause or a step of the clock. All callers
// share one deadline per confirmation, so a request waits at most policyWaitTimeout, and a lasting fault queues none.
func (a *Agent) WaitForPolicy() bool {
	confirmation := a.confirmation.Load()
	if confirmation == nil || wait.GetAge(confirmation.startTime) < MaxPolicyAge {
		return confirmation != nil
	}
	select {
	case <-confirmation.replaced:
	case <-time.After(time.Until(confirmation.getWaitDeadline())):
	}
	return a.HasPolicy()
}

// GetRenewalSignal returns a channel that receives once for each confirmation that a request finds too old. Timers miss a
// suspension of the machine, and a step of the wall clock.
func (a *Agent) GetRenewalSignal() <-chan struct{} { return a.renewalDue }

// requestConfirmations renews a gateway's policy from the controller whenever the nodes are late, until ctx ends.
func (s *heartbeatSender) requestConfirmations(ctx context.Context) {
	a := s.agent
	for ctx.Err() == nil {
		changed := a.GetChangeSignal()
		if startTime := time.Now(); a.GetPolicyAge() >= controllerRenewalAge && a.policy.Load().Version > 0 {
			reply, err := s.sendHeartbeat(ctx, Heartbeat{NeedsPolicyConfirmation: true})
			if version := reply.ConfirmedPolicyVersion; err == nil && 0 < version && version <= a.policy.Load().Version {
				a.RenewPolicy(startTime)
			}
		}
		select {
		case <-time.After(controllerRenewalInterval):
		case <-changed:
		case <-ctx.Done():
		}
	}
}
