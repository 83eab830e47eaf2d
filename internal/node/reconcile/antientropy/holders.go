package antientropy

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
)

const (
	// checkHedgeDelay is how long the first f + 1 shards have before every other holder is asked too.
	checkHedgeDelay = 250 * time.Millisecond
	checkRetryDelay = 500 * time.Millisecond
)

// getOwners returns the owners of partition that are not declared lost, for askHolders.
func getOwners(c *committee.Committee, partition int, self committee.NodeID) *roundPeers {
	owners := &roundPeers{}
	for _, peer := range newRoundPeers(c, partition, self).peers {
		if !peer.owned.IsEmpty() && !peer.isLost {
			owners.peers = append(owners.peers, peer)
		}
	}
	return owners
}

// askHolders calls askPeer for each of holders until it has an answer, and passes the answers to addAnswer one at a time. It
// returns when that reports a decision, or each holder has answered or timed out.
func askHolders[Answer any](
	ctx context.Context, s *Syncer, holders *roundPeers,
	askPeer func(context.Context, committee.NodeID) (_ Answer, isValid bool), addAnswer func(*roundPeer, Answer) (isDecided bool),
) {
	ctx, cancel := context.WithTimeout(ctx, assignment.ControlCallTimeout)
	defer cancel()
	var (
		group       sync.WaitGroup
		mutex       sync.Mutex // serialises addAnswer
		askedShards committee.ShardSet
	)
	// Each node starts at another peer, which spreads the checks of a rotation.
	peers := slices.SortedFunc(slices.Values(holders.peers), func(a, b roundPeer) int { return cmp.Compare(a.node, b.node) })
	first := max(slices.IndexFunc(peers, func(peer roundPeer) bool { return peer.node >= s.Self }), 0)
	for _, peer := range slices.Concat(peers[first:], peers[:first]) {
		var delay time.Duration
		if askedShards.Count() >= s.Params.GetDecodeThreshold() || peer.isSilent {
			delay = checkHedgeDelay
		} else if peer.node != s.Self {
			askedShards = askedShards.Union(peer.voted)
		}
		group.Go(func() {
			// A peer that is a moment behind in the epoch, or restarting, must not pass for a failed one.
			for ; wait.Sleep(ctx, delay); delay = checkRetryDelay {
				if answer, isValid := askPeer(ctx, peer.node); isValid {
					mutex.Lock()
					defer mutex.Unlock()
					if addAnswer(&peer, answer) {
						cancel()
					}
					return
				}
			}
		})
	}
	group.Wait()
}
