package revocation

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// The first candidateCount gateways by ID collect for all. Each polls the nodes only if no earlier one is current.
	candidateCount = 3
	// A candidate that collects polls a partition after collectionAge. Any gateway does so after fallbackAge.
	collectionAge = 4 * time.Second
	fallbackAge   = 10 * time.Second
	// stepInterval separates the rounds that look for due partitions.
	stepInterval = time.Second
	// idleStepCount steps without a call of MarkNeeded end the polls.
	idleStepCount = 30
)

// Collector keeps the Feed of a gateway current while it is needed. Its caller must call Run.
type Collector struct {
	*Feed
	client *wire.Client
	agent  *membership.Agent
	selfID string
	// isNeeded is set by MarkNeeded, and cleared by Run, which needed wakes.
	isNeeded atomic.Bool
	needed   chan struct{}

	// The rest belongs to Run.
	candidates map[string]*candidate
	polls      map[committee.NodeID]*nodePoll
	// firstShard differs among gateways. It is constant, so that the cursors stay useful.
	firstShard int
}

// candidate is another gateway that may collect.
type candidate struct {
	position     Position
	skippedUntil time.Time
}

// NewCollector returns the Collector of the gateway selfID.
func NewCollector(client *wire.Client, agent *membership.Agent, selfID string) *Collector {
	return &Collector{
		Feed: NewFeed(), client: client, agent: agent, selfID: selfID, needed: make(chan struct{}, 1),
		candidates: map[string]*candidate{}, polls: map[committee.NodeID]*nodePoll{}, firstShard: rand.N(1 << 16),
	}
}

// MarkNeeded keeps the tables current for the next 30 s. The agent must have a committee.
func (c *Collector) MarkNeeded() {
	if !c.isNeeded.Load() && !c.isNeeded.Swap(true) {
		wait.SendSignal(c.needed)
	}
}

// ServeTables answers wire.MethodListRevocations of a gateway or an edge. The agent must have a committee.
func (c *Collector) ServeTables(call *rpc.Call) error {
	if call.Peer.Role != identity.RoleGateway && call.Peer.Role != identity.RoleEdge {
		return fmt.Errorf("%s may not call method %d", call.Peer, call.Method)
	}
	var request wire.TablesRequest
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return err
	}
	c.MarkNeeded()
	reply, err := c.getReply(request)
	if err != nil {
		return err
	}
	return call.Send(codec.Marshal(reply))
}

// Run returns when ctx ends.
func (c *Collector) Run(ctx context.Context) {
	for {
		c.markActive(time.Time{})
		select {
		case <-ctx.Done():
			return
		case <-c.needed:
		}
		c.markActive(time.Now())
		var copyTime time.Time
		var pollAge time.Duration
		for idleCount := 0; idleCount < idleStepCount && ctx.Err() == nil; idleCount++ {
			if c.isNeeded.Swap(false) {
				idleCount = 0
			}
			if time.Since(copyTime) >= CopyInterval {
				copyTime, pollAge = time.Now(), c.copyFromCandidates(ctx)
			}
			c.pollDuePartitions(ctx, pollAge)
			wait.Sleep(ctx, stepInterval)
		}
	}
}

// copyFromCandidates copies from the candidates before this gateway until one is current. It returns the age at which
// this gateway must poll a partition itself.
func (c *Collector) copyFromCandidates(ctx context.Context) (pollAge time.Duration) {
	view := c.agent.GetView()
	addresses := view.RoutingState.FillAddresses
	ids := slices.Sorted(maps.Keys(addresses))
	ids = ids[:min(len(ids), candidateCount)]
	maps.DeleteFunc(c.candidates, func(id string, _ *candidate) bool { return !slices.Contains(ids, id) })
	for _, id := range ids {
		if id == c.selfID {
			return collectionAge
		}
		if c.candidates[id] == nil {
			c.candidates[id] = &candidate{}
		}
		state, target := c.candidates[id], rpc.Target{Role: identity.RoleGateway, ID: id, Address: addresses[id]}
		if time.Now().Before(state.skippedUntil) {
			continue
		}
		if isCurrent, err := c.CopyTables(ctx, view.Committee, &state.position, c.newCaller(target), fallbackAge); isCurrent {
			break
		} else if err != nil {
			state.skippedUntil = time.Now().Add(fallbackAge)
		}
	}
	return fallbackAge
}

func (c *Collector) newCaller(target rpc.Target) Caller {
	return func(ctx context.Context, request wire.TablesRequest) (reply wire.TablesReply, _ error) {
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		part, err := c.client.Endpoint.Call(ctx, target, rpc.Request{
			Method: wire.MethodListRevocations, Class: rpc.ClassControl, Header: codec.Marshal(request),
		})
		if err == nil {
			err = codec.Unmarshal(part.Header, &reply)
		}
		part.Release()
		return reply, err
	}
}
