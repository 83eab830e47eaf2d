package wire

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// maxUnreadyDelay separates a read's requests to an owner without authority, which it may gain at any moment.
const maxUnreadyDelay = 60 * time.Millisecond

var lookupBackoff = wait.Backoff{MinDelay: 20 * time.Millisecond, MaxDelay: 500 * time.Millisecond}

// ErrUndecided is returned by Lookup when its context ends before the votes decide.
var ErrUndecided = errors.New("too few shards answered")

// Lookup asks every owner in the blob's partition for its vote, until isDecided returns true for the tally. It repeats
// the request, sooner to owners that fail or are not authoritative. A new epoch restarts the count. If ctx ends first,
// it returns the tally so far and ErrUndecided. If the request has a reservation, every authoritative vote comes from
// a node that held it before it voted.
func (c *Client) Lookup(ctx context.Context, request LookupRequest, isDecided func(*Tally) bool) (*Tally, error) {
	tally := &Tally{}
	for {
		earlier := tally
		tally = NewTally(c.agent.GetView().Committee, request)
		tally.inheritRecords(earlier)
		if c.collectVotes(ctx, tally, isDecided) {
			return tally, nil
		}
		if ctx.Err() != nil {
			return tally, fmt.Errorf("look up blob %s: %w: %d live, %d absent, quorum %d",
				request.ID, ErrUndecided, tally.Live.Count(), tally.Absent.Count(), tally.Committee.Params.GetQuorum())
		}
	}
}

// ownerPoll is the state of a lookup's requests to one owner.
type ownerPoll struct {
	member committee.Member
	owned  committee.ShardSet
	delay  time.Duration
	// dueTime is zero while a request is in flight, which was sent when the tally's voteCount was requestedAt.
	dueTime     time.Time
	requestedAt int
	vote        Vote
	err         error
}

// collectVotes fills tally until it is decided (true), or ctx or the epoch ends (false). No vote is final: a concurrent
// write or deletion can split the votes so that neither side decides, until the earlier voters are asked again.
func (c *Client) collectVotes(ctx context.Context, tally *Tally, isDecided func(*Tally) bool) bool {
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var polls []*ownerPoll
	for node, owned := range GetOwners(tally.Committee, tally.Committee.Params.GetPartition(tally.request.ID)) {
		member, _ := tally.Committee.GetMember(node)
		polls = append(polls, &ownerPoll{member: member, owned: owned, delay: lookupBackoff.MinDelay, dueTime: time.Now()})
	}
	finished, timer := make(chan *ownerPoll, len(polls)), time.NewTimer(lookupBackoff.MaxDelay)
	defer timer.Stop()
	for isSecondRoundDue := false; ; {
		changed := c.agent.GetChangeSignal()
		if c.agent.GetView().Committee.Epoch != tally.Committee.Epoch {
			return false
		}
		now, nextDelay := time.Now(), lookupBackoff.MaxDelay
		for _, poll := range polls {
			switch {
			case poll.dueTime.IsZero():
			case isSecondRoundDue || !poll.dueTime.After(now):
				poll.dueTime, poll.requestedAt = time.Time{}, tally.voteCount
				header := tally.request
				header.WriteBack = append(tally.listWriteBack(poll.owned), header.WriteBack...)
				request := Request{Method: MethodLookup, Class: rpc.ClassControl, Header: header}
				waitGroup.Go(func() {
					var part rpc.Part
					poll.vote, part, poll.err = Call[Vote](ctx, c, poll.member, request)
					part.Release()
					finished <- poll
				})
			default:
				nextDelay = min(nextDelay, poll.dueTime.Sub(now))
			}
		}
		timer.Reset(nextDelay)
		isSecondRoundDue = false
		select {
		case poll := <-finished:
			hadQuorum := tally.HasQuorum()
			if poll.countVote(tally); isDecided(tally) {
				return true
			}
			c.reportOpenIntents(tally)
			// A quorum whose digests differ needs a second round to prove absence.
			isSecondRoundDue = !hadQuorum && tally.HasQuorum()
			// A record that is spreading can invalidate that round too, and the read's deadline is near.
			if tally.isDeniedToAudience() {
				for _, poll := range polls {
					if dueTime := time.Now().Add(maxUnreadyDelay); poll.dueTime.After(dueTime) {
						poll.dueTime = dueTime
					}
				}
			}
		case <-timer.C:
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// countVote adds the outcome of the request to tally, and schedules the next.
func (p *ownerPoll) countVote(tally *Tally) {
	tally.Answered = tally.Answered.Union(p.owned)
	if p.err == nil {
		tally.submitVote(p.owned, p.vote, p.requestedAt)
		if p.vote.Epoch == tally.Committee.Epoch && p.owned.Subtract(p.vote.Authoritative).IsEmpty() {
			p.delay = max(p.delay, lookupBackoff.MaxDelay/2)
		} else if tally.request.Audience != nil {
			p.delay = min(p.delay, maxUnreadyDelay)
		}
	}
	p.dueTime, p.delay = time.Now().Add(p.delay), lookupBackoff.GetNextDelay(p.delay)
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
