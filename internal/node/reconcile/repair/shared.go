package repair

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// A decode fetches f + 1 slivers and can then compute any other. So the first node to rebuild a lean pair claims the
// missing pairs of the other shards too, and sends them to their owners. It claims the lowest of these shards first, which
// decides between nodes that start together. See journal/design/lean-layout.md.

// ErrClaimed means that another attempt is decoding the blob, and will probably supply the pair.
var ErrClaimed = errors.New("another node is decoding the blob")

// sharedDecode is the claims of one attempt.
type sharedDecode struct {
	token uint64
	mutex sync.Mutex
	// recipients is, by shard, the owners that have granted a claim and have accepted every group so far.
	recipients map[int]committee.Member
}

func (s *sharedDecode) getRecipients() map[int]committee.Member {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.recipients)
}

func (s *sharedDecode) removeRecipient(shard int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.recipients, shard)
}

func (p *Pair) getClaim(shard int) wire.PairClaim {
	return wire.PairClaim{ID: p.Record.ID, Shard: shard, Token: p.sharing.token}
}

// rebuildLeanGroup decodes and writes group, for this node and for the recipients of its pair.
func (r *Repairer) rebuildLeanGroup(ctx context.Context, group *Group, class rpc.Class) (err error) {
	pair := group.Pair
	defer func() {
		if err != nil && pair.sharing != nil {
			r.releaseRecipients(ctx, pair, pair.sharing.getRecipients())
		}
	}()
	if group.Index == 0 && pair.IsShared {
		err = r.claimPairs(ctx, pair)
	}
	if group.Index == 0 && err == nil {
		err = r.fetchMetadata(ctx, pair, class)
	}
	if err != nil {
		return err
	}
	recipients, startedAt := pair.sharing.getRecipients(), time.Now()
	shards := slices.AppendSeq([]int{pair.Slot.Shard}, maps.Keys(recipients))
	pairGroups, err := r.decodeGroup(ctx, group, shards, class)
	if err != nil {
		return err
	}
	defer func() {
		for _, pairGroup := range pairGroups {
			bufferpool.Put(pairGroup)
		}
	}()
	if pair.sharing != nil {
		r.claims.updateClaim(r.Self, pair.getClaim(pair.Slot.Shard), func(*claim) {})
	}
	sendContext, cancel := context.WithTimeout(ctx, assignment.BaseTransferTimeout+stragglerRatio*time.Since(startedAt))
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for index, shard := range shards[1:] {
		calls.Go(func() {
			if r.sendGroup(sendContext, group, shard, recipients[shard], pairGroups[index+1], class) != nil {
				r.releaseRecipients(ctx, pair, map[int]committee.Member{shard: recipients[shard]})
			}
		})
	}
	return r.writeGroup(group, pairGroups[0], assignment.MethodDecode)
}

// claimPairs claims pair, and the missing pairs of its blob on other shards.
func (r *Repairer) claimPairs(ctx context.Context, pair *Pair) error {
	if r.isClaimed(pair.Record.ID, pair.Slot.Shard) {
		return ErrClaimed
	}
	pair.sharing = &sharedDecode{token: rand.Uint64(), recipients: map[int]committee.Member{}}
	needed, _ := r.sendClaims(ctx, pair, wire.ClaimQuery, r.getOtherOwners(pair.Slot))
	if len(needed) > 0 {
		if lowest := slices.Min(slices.Collect(maps.Keys(needed))); lowest < pair.Slot.Shard {
			granted, isBusy := r.sendClaims(ctx, pair, wire.ClaimAcquire, map[int]committee.Member{lowest: needed[lowest]})
			if isBusy {
				return ErrClaimed
			}
			pair.sharing.recipients = granted
			delete(needed, lowest)
		}
	}
	if r.AcquireClaim(r.Self, pair.getClaim(pair.Slot.Shard), pair.Record) == wire.ClaimBusy {
		return ErrClaimed
	}
	// Another decode may have ended since this attempt began.
	if entry, err := r.Store.GetEntry(pair.Record.ID); err == nil && entry.GetShards().Has(pair.Slot.Shard) {
		return ErrClaimed
	}
	granted, _ := r.sendClaims(ctx, pair, wire.ClaimAcquire, needed)
	maps.Copy(pair.sharing.recipients, granted)
	return nil
}

// getOtherOwners returns, by shard, the healthy owners of the other slots of target's partition that may lack its blob.
// While the routing state lists target as incomplete, those are the other incomplete slots. Each new owner attempts
// each blob, so queries to all shards would cost more CPU time than the decodes.
func (r *Repairer) getOtherOwners(target assignment.Slot) map[int]committee.Member {
	view, owners := r.GetRoles().View, map[int]committee.Member{}
	isTargetComplete := view.RoutingState.IsSlotComplete(target.Partition, target.Shard)
	for shard := range r.Params.ShardCount {
		if !isTargetComplete && view.RoutingState.IsSlotComplete(target.Partition, shard) {
			continue
		}
		owner, _ := view.Committee.GetMember(view.Committee.GetSlot(target.Partition, shard).Owner)
		if shard != target.Shard && !owner.Lost && !view.RoutingState.IsDown(owner.ID) && !view.RoutingState.IsQuarantined(owner.ID) &&
			r.Peers.GetPenaltyLevel(owner.ID) < assignment.MaxPenaltyLevel {
			owners[shard] = owner
		}
	}
	return owners
}

// sendClaims sends action to all owners at once. It returns those that answer wire.ClaimNeeded within the hedge delay,
// and whether any answers wire.ClaimBusy. An acquisition waits longer, since its owner would wait for a lost claim.
func (r *Repairer) sendClaims(
	ctx context.Context, pair *Pair, action wire.ClaimAction, owners map[int]committee.Member,
) (needed map[int]committee.Member, isBusy bool) {
	timeout := r.Peers.GetHedgeDelay()
	if action == wire.ClaimAcquire {
		timeout = max(timeout, assignment.ControlCallTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	needed = map[int]committee.Member{}
	for shard, owner := range owners {
		calls.Go(func() {
			reply, part, err := wire.Call[wire.ClaimReply](ctx, r.Client, owner, wire.Request{
				Method: wire.MethodClaimRepair, Class: rpc.ClassRepair, Priority: assignment.ControlPriority,
				Header: wire.ClaimRequest{PairClaim: pair.getClaim(shard), Action: action},
			})
			part.Release()
			mutex.Lock()
			defer mutex.Unlock()
			if isBusy = isBusy || err == nil && reply.State == wire.ClaimBusy; err == nil && reply.State == wire.ClaimNeeded {
				needed[shard] = owner
			}
		})
	}
	calls.Wait()
	return needed, isBusy
}

func (r *Repairer) sendGroup(ctx context.Context, group *Group, shard int, owner committee.Member, pairGroup []byte, class rpc.Class) error {
	payload := [][]byte{pairGroup}
	if group.Index == 0 {
		payload = [][]byte{group.Pair.metadata.Bytes(), pairGroup}
	}
	reply, part, err := wire.Call[wire.ClaimReply](ctx, r.Client, owner, wire.Request{
		Method: wire.MethodStoreRebuilt, Class: class, Payload: payload,
		Header: wire.RebuiltRequest{PairClaim: group.Pair.getClaim(shard), Group: group.Index},
	})
	if part.Release(); err == nil && reply.State != wire.ClaimNeeded {
		return ErrNoClaim
	}
	return err
}

// releaseRecipients lets recipients rebuild their pairs themselves.
func (r *Repairer) releaseRecipients(ctx context.Context, pair *Pair, recipients map[int]committee.Member) {
	for shard := range recipients {
		pair.sharing.removeRecipient(shard)
	}
	r.sendClaims(ctx, pair, wire.ClaimRelease, recipients)
}

func (r *Repairer) releaseOwnClaim(pair *Pair) {
	if pair.sharing != nil {
		r.ReleaseClaim(r.Self, pair.getClaim(pair.Slot.Shard))
	}
}
