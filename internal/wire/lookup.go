package wire

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wait"
)

const (
	minLookupRetryDelay = 20 * time.Millisecond
	maxLookupRetryDelay = 500 * time.Millisecond
)

// ErrUndecided is returned by Lookup when its context ends before the votes decide.
var ErrUndecided = errors.New("too few shards answered")

// Lookup asks every owner in the blob's partition for its vote, until isDecided returns true for
// the tally. It repeats the request to owners that fail or are not authoritative. A new epoch
// restarts the count. If ctx ends first, it returns the tally so far and ErrUndecided.
func (c *Client) Lookup(ctx context.Context, id blob.ID, isDecided func(*Tally) bool) (*Tally, error) {
	return c.SendLookup(ctx, LookupRequest{ID: id}, isDecided)
}

// SendLookup is Lookup for a request that may carry a reservation. Every authoritative vote then
// comes from a node that held the reservation before it voted.
func (c *Client) SendLookup(ctx context.Context, request LookupRequest, isDecided func(*Tally) bool) (*Tally, error) {
	tally := &Tally{}
	for {
		tally = &Tally{Committee: c.agent.GetView().Committee, Record: tally.Record, LiveRecord: tally.LiveRecord}
		if c.collectVotes(ctx, request, tally, isDecided) {
			return tally, nil
		}
		if ctx.Err() != nil {
			return tally, fmt.Errorf("look up blob %s: %w: %d live, %d absent, quorum %d",
				request.ID, ErrUndecided, tally.Live.Count(), tally.Absent.Count(), tally.Committee.Params.GetQuorum())
		}
	}
}

// lookupResult is the outcome of one lookup request. vote is nil if the request failed.
type lookupResult struct {
	owned committee.ShardSet
	vote  *Vote
}

// collectVotes fills tally until it is decided (true), or ctx or the epoch ends (false).
func (c *Client) collectVotes(ctx context.Context, request LookupRequest, tally *Tally, isDecided func(*Tally) bool) bool {
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	results := make(chan lookupResult)
	for node, owned := range GetOwners(tally.Committee, tally.Committee.Params.GetPartition(request.ID)) {
		member, _ := tally.Committee.GetMember(node)
		waitGroup.Go(func() { c.pollOwner(ctx, member, tally.Committee.Epoch, request, owned, results) })
	}
	for {
		changed := c.agent.GetChangeSignal()
		if c.agent.GetView().Committee.Epoch != tally.Committee.Epoch {
			return false
		}
		select {
		case received := <-results:
			tally.Answered = tally.Answered.Union(received.owned)
			if received.vote != nil {
				tally.addVote(request.ID, received.owned, *received.vote)
			}
			if isDecided(tally) {
				return true
			}
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// pollOwner sends the votes of member to results. No vote is final: a concurrent write or deletion
// can split the votes so that neither side decides, until the earlier voters are asked again.
func (c *Client) pollOwner(
	ctx context.Context, member committee.Member, epoch uint64, lookup LookupRequest, owned committee.ShardSet, results chan<- lookupResult,
) {
	request := Request{Method: MethodLookup, Class: rpc.ClassControl, Header: lookup}
	for delay := minLookupRetryDelay; ; delay = min(2*delay, maxLookupRetryDelay) {
		result := lookupResult{owned: owned}
		vote, part, err := Call[Vote](ctx, c, member, request)
		if err == nil {
			part.Release()
			result.vote = &vote
		}
		select {
		case results <- result:
		case <-ctx.Done():
			return
		}
		if err == nil && vote.Epoch == epoch && owned.Subtract(vote.Authoritative).IsEmpty() {
			delay = max(delay, maxLookupRetryDelay/2)
		}
		if !wait.Sleep(ctx, delay) {
			return
		}
	}
}

// GetOwners returns the shards that each owner has in partition.
func GetOwners(c *committee.Committee, partition int) map[committee.NodeID]committee.ShardSet {
	owners := make(map[committee.NodeID]committee.ShardSet, c.Params.ShardCount)
	for shard := range c.Params.ShardCount {
		owner := c.GetSlot(partition, shard).Owner
		owners[owner] = owners[owner].With(shard)
	}
	return owners
}
