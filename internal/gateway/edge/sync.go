package edge

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// policyLeaseDuration is the longest that one reply lets the edge serve. The age of the gateway's policy can shorten it.
	policyLeaseDuration = 7 * time.Second
	// Each poller asks another random gateway every syncHoldTime, so one that is cut off or paused delays no block.
	syncPollerCount = 2
	syncHoldTime    = time.Second
	// urgentPolicyAge shortens the hold, since the gateway may be one whose policy is no longer renewed.
	urgentPolicyAge = 5 * time.Second
	// syncTimeout ends a sync that receives nothing.
	syncTimeout = 30 * time.Second
	// An unfinished reply of over minTransferSize bytes is a transfer, which gets the link to itself. While the edge still
	// serves, one that stalls for transferStallTimeout leaves the time to ask another gateway.
	minTransferSize, transferStallTimeout = 4 << 10, 3 * time.Second
	firstSyncTimeout                      = 2 * time.Second
	syncRetryDelay                        = 20 * time.Millisecond
)

// policyLease is the time in a reply to a sync.
type policyLease struct {
	// startTime is no later than the moment that the reply describes, and arrivalTime no earlier.
	startTime, arrivalTime time.Time
	// latestTime and earliestTime bound the nodes' time at that moment.
	latestTime, earliestTime time.Time
}

// supersedes prefers a recent reply that knows the time to a later one from a gateway that does not.
func (l *policyLease) supersedes(previous *policyLease) bool {
	return l.startTime.After(previous.startTime) &&
		(l.isTimeKnown() || !previous.isTimeKnown() || wait.GetAge(previous.startTime) >= policyLeaseDuration)
}

func (l *policyLease) isTimeKnown() bool {
	return l.latestTime.Sub(l.earliestTime) <= wire.MaxClockSpread
}

var maxExpiryTime = time.UnixMilli(blob.NoExpiry - 1)

// WaitForPolicy implements gateway.Blocklist. It is false until a gateway has confirmed the policy, also after a restart.
func (u *Upstream) WaitForPolicy() bool { return u.config.Agent.WaitForPolicy() }

// IsBlocked implements gateway.Blocklist.
func (u *Upstream) IsBlocked(id blob.ID) bool { return u.config.Agent.IsBlocked(id) }

// GetTime is wire.ExpiryClock.GetTime, from the clock of a gateway.
func (u *Upstream) GetTime() time.Time { return wait.GetLaterTime(time.Now(), u.getLatestTime()) }

// GetTimeBounds is wire.ExpiryClock.GetTimeBounds, from the clock of a gateway. The edge's wall clock has no part in it.
func (u *Upstream) GetTimeBounds() (earliest, latest time.Time) {
	return u.GetEarliestTime(), u.getLatestTime()
}

func (u *Upstream) getLatestTime() time.Time {
	lease := u.lease.Load()
	if lease == nil || !lease.latestTime.Before(maxExpiryTime.Add(-24*time.Hour)) {
		return maxExpiryTime
	}
	return lease.latestTime.Add(wait.GetAge(lease.startTime))
}

// GetEarliestTime is wire.ExpiryClock.GetEarliestTime, from the clock of a gateway.
func (u *Upstream) GetEarliestTime() time.Time {
	lease := u.lease.Load()
	if lease == nil {
		return time.UnixMilli(0)
	}
	return lease.earliestTime.Add(time.Since(lease.arrivalTime))
}

func (u *Upstream) pollDocuments(ctx context.Context) {
	for retryDelay := time.Duration(0); wait.Sleep(ctx, retryDelay); {
		m, _ := u.selectGateway(route.Key(rand.Uint64()), nil)
		if m == nil || u.transfer.Load() != nil {
			retryDelay = syncRetryDelay
		} else if err := u.syncDocuments(ctx, m); err != nil {
			retryDelay = min(2*retryDelay+syncRetryDelay, syncHoldTime/4)
		} else {
			retryDelay = 0
		}
	}
}

// syncDocuments renews the lease from m. It gives up when m is silent, so that another gateway is asked.
func (u *Upstream) syncDocuments(ctx context.Context, m *member) error {
	agent := u.config.Agent
	version, history := agent.GetSignedPolicy()
	request := wire.EdgeSyncRequest{PolicyVersion: version, PolicyID: history.GetID(), NeedsPadding: m.needsPadding.Load()}
	if agent.HasPolicy() {
		request.MaxHoldTime = syncHoldTime
		if _, err := agent.FindToken(""); errors.Is(err, membership.ErrNoPolicy) || agent.GetPolicyAge() > urgentPolicyAge {
			request.MaxHoldTime /= 10 // A confirmation does not end the hold.
		}
	}
	if current := agent.GetCommittee(); current != nil {
		request.Epoch = current.Epoch
	}
	events := make(chan event, 2)
	c := m.startCall(rpc.Request{Method: wire.MethodEdgeSync, Class: rpc.ClassControl, Header: codec.Marshal(request)}, events, 1)
	defer c.pending.Cancel()
	defer u.transfer.CompareAndSwap(c, nil)
	progressTime, replySize := c.sendTime, 0
	for delay := request.MaxHoldTime + m.getAnswerTimeout(); ; delay = max(m.getAnswerTimeout(), syncHoldTime/4) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
			if size := c.pending.GetReceivedSize(); size > replySize {
				progressTime, replySize = time.Now(), size
			}
			if replySize > minTransferSize {
				isStalled := time.Since(progressTime) > transferStallTimeout && agent.HasPolicy() || time.Since(progressTime) > syncTimeout
				if u.transfer.CompareAndSwap(nil, c); u.transfer.Load() != c || isStalled {
					return errors.New("the transfer has stalled, or another one is running")
				}
				continue
			}
			// A starved gateway is not silent, but must not hold up the lease either.
			isSilent, isLate := c.checkSilence(), time.Since(progressTime) > 2*syncHoldTime && agent.HasPolicy()
			other, state := u.selectGateway(0, []*route.Gateway{m.route})
			if other != nil && (isSilent || isLate && state == route.StateHealthy) || time.Since(progressTime) > syncTimeout {
				return errors.New("the gateway has not answered")
			}
		case received := <-events:
			if received.isDone {
				return cmp.Or(received.err, errIncompleteReply)
			}
			if request.NeedsPadding {
				m.hasFailed.Store(false)
				m.needsPadding.Store(false)
			}
			return u.acceptSyncReply(received.part, c.sendTime)
		}
	}
}

func (u *Upstream) acceptSyncReply(part rpc.Part, sendTime time.Time) error {
	agent := u.config.Agent
	var reply wire.EdgeSyncReply
	err := codec.Unmarshal(part.Header, &reply)
	agent.RecordControllerClock(reply.ControllerUnixMilli) // A new policy's prewarms are compared with it at once.
	if err == nil && reply.Policy != nil {
		err = agent.InstallPolicy(reply.Policy)
	}
	if err == nil && len(part.Payload) > 0 {
		err = agent.InstallCommittee(part.Payload)
	}
	if err != nil {
		return err
	}
	if reply.IsPolicyConfirmed {
		agent.ConfirmPolicy()
	}
	now := time.Now()
	lease := &policyLease{
		startTime: sendTime.Add(min(reply.HoldTime, now.Sub(sendTime))), arrivalTime: now,
		latestTime: time.UnixMilli(min(reply.LatestUnixMilli, blob.NoExpiry-2) + 1), earliestTime: time.UnixMilli(reply.EarliestUnixMilli),
	}
	if previous := u.lease.Load(); previous == nil || lease.supersedes(previous) {
		u.lease.CompareAndSwap(previous, lease)
	}
	agent.RenewPolicy(lease.startTime.Add(-max(reply.PolicyAge, membership.MaxPolicyAge-policyLeaseDuration)))
	return nil
}
