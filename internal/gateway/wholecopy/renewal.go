package wholecopy

import (
	"context"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// assignmentInterval separates the updates of the nodes that this gateway serves.
	assignmentInterval = time.Second
	// exchangeInterval is the least time between two batches of one node, which bounds the work that a liar can cause.
	exchangeInterval = 500 * time.Millisecond
	exchangeTimeout  = wire.MaxLeaseWait + 10*time.Second
	grantTimeout     = 2 * time.Second
	// maxGrantCount batches are confirmed at a time.
	maxGrantCount = 4
)

var exchangeBackoff = wait.Backoff{MinDelay: time.Second, MaxDelay: 10 * time.Second}

// runRenewals serves the requests for leases of this gateway's share of the nodes. Only gateways open connections to
// each other's ports, so each holds a call open at its nodes.
func (s *Source) runRenewals(ctx context.Context) {
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	cancels := map[committee.NodeID]context.CancelFunc{}
	for previous := (*membership.View)(nil); wait.Sleep(ctx, assignmentInterval); {
		view := s.config.Agent.GetView()
		if key, _ := s.getKey(); view == previous || key == nil {
			continue
		}
		previous = view
		assigned := selectNodes(view, s.config.SelfID)
		for node, cancel := range cancels {
			if !assigned[node] {
				cancel()
				delete(cancels, node)
			}
		}
		for node := range assigned {
			if cancels[node] == nil {
				nodeCtx, cancel := context.WithCancel(ctx)
				cancels[node] = cancel
				waitGroup.Go(func() { s.serveLeases(nodeCtx, node) })
			}
		}
	}
}

// selectNodes returns the nodes for which rendezvous hashing ranks the gateway selfID first.
func selectNodes(view *membership.View, selfID string) map[committee.NodeID]bool {
	var seeds []route.Seed
	for id := range view.RoutingState.FillAddresses {
		seeds = append(seeds, route.NewSeed(id))
	}
	selected, ownSeed := map[committee.NodeID]bool{}, route.NewSeed(selfID)
	for _, member := range view.Committee.Members {
		key, isFirst := route.Key(route.NewSeed(string(member.ID))), !member.Lost
		for index := 0; index < len(seeds) && isFirst; index++ {
			isFirst = key.GetScore(seeds[index]) <= key.GetScore(ownSeed)
		}
		if isFirst {
			selected[member.ID] = true
		}
	}
	return selected
}

// serveLeases returns when ctx ends. The node repeats a request whose lease is refused or lost.
func (s *Source) serveLeases(ctx context.Context, node committee.NodeID) {
	var request wire.ExchangeLeasesRequest
	for retryDelay := time.Duration(0); wait.Sleep(ctx, retryDelay); {
		member, _ := s.config.Agent.GetCommittee().GetMember(node)
		nextTime := time.Now().Add(exchangeInterval)
		callCtx, cancel := context.WithTimeout(ctx, exchangeTimeout)
		reply, part, err := wire.Call[wire.ExchangeLeasesReply](callCtx, s.config.Client, member, wire.Request{
			Method: wire.MethodExchangeLeases, Class: rpc.ClassStream, Header: request,
		})
		cancel()
		if part.Release(); err != nil || len(reply.Records) > wire.MaxLeaseBatchSize {
			request.Leases, retryDelay = nil, exchangeBackoff.GetNextDelay(retryDelay)
			continue
		}
		request.Leases, retryDelay = s.grantLeases(ctx, reply.Records), 0
		wait.SleepUntil(ctx, nextTime)
	}
}

// grantLeases returns the sealed leases of those records that a quorum confirms.
func (s *Source) grantLeases(ctx context.Context, records []blob.Record) (sealed [][]byte) {
	if len(records) == 0 || s.grants.Acquire(ctx, 1) != nil {
		return nil
	}
	defer s.grants.Release(1)
	ctx, cancel := context.WithTimeout(ctx, grantTimeout)
	defer cancel()
	leases := s.config.Revocations.ObtainLeases(ctx, records)
	if key, _ := s.getKey(); key != nil {
		for _, granted := range leases {
			sealed = append(sealed, key.Seal(granted))
		}
	}
	return sealed
}

const (
	// A gateway reports at most reportRate invalid copies a second. Each may cost its holder a decode.
	reportRate    = 20
	reportTimeout = time.Second
)

// reportCopy asks holder to replace an invalid copy or lease. It does not block.
func (s *Source) reportCopy(holder committee.Member, report wire.ReportCopyRequest) {
	if s.reportLimiter.Allow() {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
			defer cancel()
			_, part, _ := wire.Call[wire.Stamp](ctx, s.config.Client, holder, wire.Request{
				Method: wire.MethodReportCopy, Class: rpc.ClassRead, Header: report,
			})
			part.Release() // After an error, the next read reports the copy again.
		}()
	}
}
