package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/membership"
)

const (
	// prewarmPercent of the cache may be pinned. The rest is for liveness results and other blobs.
	prewarmPercent = 90
	// prewarmInterval separates the checks for ended prewarms and new owners.
	prewarmInterval    = time.Second
	prewarmConcurrency = 4
)

// prewarmBackoff separates the retries of failed chunks. Every gateway and edge retries all of its own.
var prewarmBackoff = wait.Backoff{MinDelay: prewarmInterval, MaxDelay: 16 * time.Second}

// chunkKey names a membership.PrewarmChunk.
type chunkKey struct {
	id     blob.ID
	offset int64
}

// Prewarmer keeps the blobs of membership.Policy.Prewarms in the cache: all of them in an edge, and its own chunks in a gateway.
type Prewarmer struct {
	gateway *Gateway
	agent   *membership.Agent
	status  membership.PrewarmStatus
	pinned  map[chunkKey]bool
	// gatewayIDs is the latest complete list of the owners, or nil.
	gatewayIDs []string
	// loaded maps keys of pinned to uint64(0) once they are cached, or to the policy version under which their blob was absent.
	loaded sync.Map
	// retryTime, retryDelay and failedVersion, a policy version, describe the last load if that has failed.
	retryTime     time.Time
	retryDelay    time.Duration
	failedVersion uint64
}

// NewPrewarmer makes agent report the capacity. The caller must call Run.
func (g *Gateway) NewPrewarmer(agent *membership.Agent) *Prewarmer {
	p := &Prewarmer{gateway: g, agent: agent, status: membership.PrewarmStatus{Capacity: g.config.CacheBytes / 100 * prewarmPercent}}
	agent.SetPrewarmStatus(p.status)
	return p
}

// Run follows the policy until ctx ends.
func (p *Prewarmer) Run(ctx context.Context) {
	for ctx.Err() == nil {
		policyChanged := p.agent.GetPolicyChangeSignal()
		if current := p.agent.GetCommittee(); current != nil && p.agent.HasPolicy() && p.updateGatewayIDs() {
			prewarms, version := p.agent.GetPrewarms()
			chunks := p.selectChunks(membership.ListPrewarmChunks(prewarms, current.Params, p.agent.GetPrewarmTime()))
			if isChanged := p.pinChunks(chunks, current.Params); isChanged || version != p.failedVersion {
				p.retryTime, p.retryDelay = time.Time{}, 0
			}
			if !time.Now().Before(p.retryTime) {
				p.recordLoad(version, p.loadChunks(ctx, chunks, current.Params))
			}
		}
		select {
		case <-ctx.Done():
		case <-policyChanged:
		case <-time.After(prewarmInterval):
		}
	}
}

// recordLoad reports err, the result of a load under the policy version, and schedules the retry.
func (p *Prewarmer) recordLoad(version uint64, err error) {
	if err != nil {
		p.retryDelay = prewarmBackoff.GetNextDelay(p.retryDelay)
		p.retryTime, p.failedVersion = time.Now().Add(wait.ApplyJitter(p.retryDelay)), version
		p.status.Error = fmt.Sprintf("%.200s", err)
	} else {
		p.retryDelay, p.status.PolicyVersion, p.status.Error = 0, version, ""
	}
	p.agent.SetPrewarmStatus(p.status)
}

// updateGatewayIDs reports whether the process knows its share. With a partial list, a gateway would load the others' chunks
// from the nodes, and evict its own.
func (p *Prewarmer) updateGatewayIDs() (isShareKnown bool) {
	if p.gateway.config.Upstream != nil {
		return true
	}
	if state := p.agent.GetView().RoutingState; state.Version != 0 && !state.AreGatewaysAwaited {
		p.gatewayIDs = slices.AppendSeq([]string{p.gateway.config.ID}, maps.Keys(state.FillAddresses))
	}
	return p.gatewayIDs != nil
}

// selectChunks returns the chunks that this process keeps. Its share can outgrow the capacity while other gateways are down.
func (p *Prewarmer) selectChunks(chunks []membership.PrewarmChunk) []membership.PrewarmChunk {
	if config := p.gateway.config; config.Upstream == nil && len(chunks) > 0 {
		chunks = membership.AssignPrewarmChunks(chunks, p.gatewayIDs)[config.ID]
	}
	var cost int64
	return slices.DeleteFunc(chunks, func(chunk membership.PrewarmChunk) bool {
		if p.agent.IsBlocked(chunk.ID) || cost+chunk.Cost > p.status.Capacity {
			return true
		}
		cost += chunk.Cost
		return false
	})
}

func (p *Prewarmer) pinChunks(chunks []membership.PrewarmChunk, params blob.Params) (isChanged bool) {
	pinned := make(map[chunkKey]bool, len(chunks))
	for _, chunk := range chunks {
		pinned[chunkKey{chunk.ID, chunk.Offset}] = true
	}
	if maps.Equal(pinned, p.pinned) {
		return false
	}
	for key := range p.pinned {
		if !pinned[key] {
			p.loaded.Delete(key)
		}
	}
	p.pinned = pinned
	p.gateway.fetcher.SetPinFilter(func(id blob.ID, stripeIndex int) bool {
		return pinned[chunkKey{id, int64(stripeIndex) * int64(params.StripeSize) / route.ChunkSize * route.ChunkSize}]
	})
	return true
}

// loadChunks tries every chunk, and returns the first error. A blob that has ended is no error, and is tried again under
// the next policy, since it may be stored anew.
func (p *Prewarmer) loadChunks(ctx context.Context, chunks []membership.PrewarmChunk, params blob.Params) error {
	var group errgroup.Group
	group.SetLimit(prewarmConcurrency)
	_, version := p.agent.GetPrewarms()
	for _, chunk := range chunks {
		key := chunkKey{chunk.ID, chunk.Offset}
		if absentVersion, isDone := p.loaded.Load(key); isDone && cmp.Or(absentVersion.(uint64), version) == version || ctx.Err() != nil {
			continue
		}
		group.Go(func() error {
			switch err := p.gateway.fetcher.LoadRange(ctx, chunk.ID, params, chunk.Audience, fetch.Range{Offset: chunk.Offset, Length: chunk.Length}); {
			case err == nil:
				p.loaded.Store(key, uint64(0))
			case errors.Is(err, liveness.ErrNotFound):
				p.loaded.Store(key, version)
			default:
				return fmt.Errorf("blob %s: %w", chunk.ID, err)
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// isPrewarmAudience reports whether an operator has asked the edges to load id as audience.
func (g *Gateway) isPrewarmAudience(id blob.ID, audience string) bool {
	prewarms, _ := g.config.Agent.GetPrewarms()
	prewarm := prewarms[id]
	return prewarm.Audience == audience && prewarm.EndUnixMilli > g.config.Agent.GetPrewarmTime().UnixMilli()
}
