package download

import (
	"errors"
	"fmt"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// recordRequestCount is how many nodes at a time are asked for a missing record or proof.
const recordRequestCount = 3

// sendStatusRequests asks more nodes for their status if the awaited replies cannot supply the record, the proof or a
// decision on liveness. It returns false if the fetch lacks one of these and has nobody left to ask.
func (f *fetch) sendStatusRequests() bool {
	_, isAllowed := f.check.GetResult()
	if f.check.IsLookupRunning() && !isAllowed {
		return true
	}
	needsRecord, needsProof := f.check.NeedsRecord(), f.hasLayout && f.needsProof()
	var awaited committee.ShardSet
	for _, r := range f.requests {
		if r.isAwaited() {
			needsRecord, needsProof = needsRecord && !r.withRecord, needsProof && !r.withProof
			awaited = awaited.Union(r.peer.held)
		}
	}
	missingCount := f.check.CountMissingShards(f.layout.Params, awaited)
	needsStatus := !isAllowed && missingCount > 0
	if !needsRecord && !needsProof && !needsStatus {
		return isAllowed || !awaited.IsEmpty()
	}
	sentCount := 0
	for _, candidate := range f.downloader.newSelector(f.placement, f.now, rpc.ClassControl, nil).rankHolders() {
		isForContent := (needsRecord || needsProof) && sentCount < recordRequestCount
		// One spare shard hides one slow node.
		isForStatus := needsStatus && missingCount >= 0 &&
			f.check.CountMissingShards(f.layout.Params, awaited.Union(candidate.held)) < missingCount
		if f.askedNodes[candidate.node] || !isForContent && !isForStatus {
			continue
		}
		f.markAsked(candidate.node)
		awaited = awaited.Union(candidate.held)
		missingCount = f.check.CountMissingShards(f.layout.Params, awaited)
		sentCount++
		f.sendRequest(assignment{peer: candidate.peer}, true)
	}
	return (sentCount > 0 || !needsRecord && !needsProof) && (!needsStatus || missingCount <= 0)
}

func (f *fetch) markAsked(target *node) {
	if f.askedNodes == nil {
		f.askedNodes = map[*node]bool{}
	}
	f.askedNodes[target] = true
}

// startLookup collects the owners' votes in the background.
func (f *fetch) startLookup() {
	config, lookup := f.downloader.config, f.check.StartLookup(f.downloader.config.Agent)
	f.downloader.metrics.lookups.Inc()
	f.voteDeadline = f.now.Add(max(minVoteTimeout, 2*f.now.Sub(f.beginTime))) // The statuses have taken at least one round trip.
	f.startTask(func() func() error {
		apply := lookup(f.ctx, config.Client, config.Now)
		return func() error {
			err := apply()
			if err != nil && !errors.Is(err, liveness.ErrNotFound) {
				return fmt.Errorf("%w: %w", ErrUnavailable, err)
			}
			return err
		}
	})
}
