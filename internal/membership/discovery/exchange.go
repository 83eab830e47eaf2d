package discovery

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// minTransferTimeout is the first limit of a transfer. It doubles whenever one reaches it, so a slow
	// link gets the time that it needs, and a node that sends slowly on purpose does not get more.
	minTransferTimeout = 4 * time.Second
	// versionConnectionIndex gives the rounds a connection of their own. They then neither queue behind the replies to reads, nor
	// make a read wait for the backoff of their failed dials.
	versionConnectionIndex = 1
	// maxFailedTransferCount ends a round.
	maxFailedTransferCount = 3
)

// versionRequest asks for no document, since no epoch or version exceeds its own.
var versionRequest = rpc.Request{
	Method: wire.MethodExchangeCommittee, Class: rpc.ClassControl, ConnectionIndex: versionConnectionIndex,
	Header: codec.Marshal(wire.CommitteeExchange{Stamp: wire.Stamp{Epoch: math.MaxUint64}, PolicyVersion: new(uint64(math.MaxUint64))}),
}

// versionReply is the outcome of a versionRequest.
type versionReply struct {
	target               rpc.Target
	epoch, policyVersion uint64
	reachesShards        bool
	err                  error
}

// queryVersions asks all targets at once, until every call has ended or the replies are decisive. After exchangeTimeout, it
// waits only with allowsLateReplies, and only while the replies do not confirm the policy.
func (m *Monitor) queryVersions(ctx context.Context, targets []rpc.Target, allowsLateReplies bool) (replies []versionReply) {
	received := make(chan versionReply, len(targets))
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(ctx, lateExchangeTimeout)
	defer cancel()
	for _, target := range targets {
		group.Go(func() {
			var header wire.CommitteeExchange
			part, err := m.config.Endpoint.Call(ctx, target, versionRequest)
			if err == nil {
				err = codec.Unmarshal(part.Header, &header)
			}
			part.Release()
			reply := versionReply{target: target, epoch: header.Epoch, reachesShards: header.ReachesShards, err: err}
			if header.PolicyVersion != nil {
				reply.policyVersion = *header.PolicyVersion
			}
			received <- reply
		})
	}
	held, timeout := m.getHeldDocuments(), time.After(exchangeTimeout)
	var votes witnessVotes
	for len(replies) < len(targets) && !votes.isDecisive(held) {
		select {
		case reply := <-received:
			replies = append(replies, reply)
			votes.addReply(held, reply)
		case <-timeout:
			if !allowsLateReplies || held.isConfirmedBy(replies) {
				return replies
			}
		}
	}
	return replies
}

// fetchNewerDocuments installs what replies announce, from one process at a time, until 2f + 1 witness shards have nothing newer.
func (m *Monitor) fetchNewerDocuments(ctx context.Context, replies []versionReply) {
	held := m.getHeldDocuments()
	sources := slices.DeleteFunc(slices.Clone(replies), func(reply versionReply) bool { return !held.isBehind(reply) })
	m.config.Random.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	failedCount := 0
	for _, source := range sources {
		if held = m.getHeldDocuments(); !held.isBehind(source) {
			continue
		}
		if failedCount == maxFailedTransferCount || countWitnessVotes(held, replies).hasQuorum(held) {
			return
		}
		if m.transferDocuments(ctx, source); m.getHeldDocuments().isBehind(source) {
			failedCount++
		}
	}
}

// transferDocuments installs the newer documents of source. It gives up after m.transferTimeout, or half of that without a byte.
func (m *Monitor) transferDocuments(ctx context.Context, source versionReply) {
	agent := m.config.Agent
	version, history := agent.GetSignedPolicy()
	header := wire.CommitteeExchange{Stamp: wire.Stamp{Epoch: m.getHeldDocuments().getEpoch()}, PolicyVersion: &version, PolicyID: history.GetID()}
	var receivedBytes atomic.Int64
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(ctx, m.transferTimeout)
	defer cancel()
	silenceTimeout := m.transferTimeout / 2
	group.Go(func() {
		defer cancel()
		for startTime := time.Now(); wait.Sleep(ctx, retryInterval); {
			// The controller may have delivered the documents meanwhile.
			if receivedBytes.Load() == 0 && time.Since(startTime) >= silenceTimeout || !m.getHeldDocuments().isBehind(source) {
				return
			}
		}
	})
	part, err := m.config.Endpoint.Call(ctx, source.target, rpc.Request{
		Method: wire.MethodExchangeCommittee, Class: rpc.ClassRead, Header: codec.Marshal(header), ReceivedBytes: &receivedBytes,
	})
	if errors.Is(err, context.DeadlineExceeded) {
		m.transferTimeout *= 2
	}
	var reply wire.CommitteeExchange
	if err != nil || codec.Unmarshal(part.Header, &reply) != nil {
		return
	}
	// An invalid document is not adopted, so its sender's epoch or version stays above the held one.
	if reply.Policy != nil {
		_ = agent.InstallPolicy(reply.Policy)
	}
	if len(part.Payload) > 0 {
		_ = agent.InstallCommittee(part.Payload)
	}
}
