package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// MaxPrewarmCount limits the prewarmed blobs, which every process holds in its policy.
	MaxPrewarmCount = 10_000
	// MaxPrewarmDuration limits PrewarmRequest.Duration.
	MaxPrewarmDuration = 30 * 24 * time.Hour
	// maxPrewarmSize bounds the work of the check that a set fits.
	maxPrewarmSize = 16 << 40
)

var (
	prewarmEndpoint         = endpoint[PrewarmRequest, uint64]{"/v1/prewarm", adminRoles, jsonFormat}
	prewarmProgressEndpoint = endpoint[uint64, PrewarmProgress]{"/v1/prewarm-progress", adminRoles, jsonFormat}
	fillAddressesEndpoint   = endpoint[struct{}, map[string]string]{"/v1/fill-addresses", adminRoles, jsonFormat}
)

// PrewarmRequest makes the caches keep Blobs for Duration from now. A Duration of 0 releases them.
type PrewarmRequest struct {
	Blobs    map[blob.ID]membership.Prewarm `json:"blobs"`
	Duration time.Duration                  `json:"duration"`
}

// PrewarmProgress names the gateways and edges that lack the content of a policy.
type PrewarmProgress struct {
	// Loading has the last error of each that is up, if it has one. Down has the others, which load it when they return.
	Loading []string `json:"loading"`
	Down    []string `json:"down"`
}

// Prewarm calls Controller.Prewarm, and returns once every gateway and edge that is up has loaded its content. Otherwise
// the progress is the latest known.
func (c *Client) Prewarm(ctx context.Context, request PrewarmRequest) (progress PrewarmProgress, _ error) {
	version, err := prewarmEndpoint.callWithRetries(ctx, c, request)
	for err == nil {
		var next PrewarmProgress
		if next, err = prewarmProgressEndpoint.callWithRetries(ctx, c, version); err == nil {
			if progress = next; len(progress.Loading) == 0 {
				break
			}
		}
	}
	return progress, err
}

// GetPrewarms returns membership.Policy.Prewarms.
func (c *Client) GetPrewarms(ctx context.Context) (map[blob.ID]membership.Prewarm, error) {
	stored, err := c.getStoredSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return stored.policy.Prewarms, nil
}

// GetBlocklist returns membership.Policy.Blocklist.
func (c *Client) GetBlocklist(ctx context.Context) (membership.Blocklist, error) {
	stored, err := c.getStoredSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return stored.policy.Blocklist, nil
}

// GetFillAddresses returns membership.RoutingState.FillAddresses.
func (c *Client) GetFillAddresses(ctx context.Context) (map[string]string, error) {
	return fillAddressesEndpoint.callWithRetries(ctx, c, struct{}{})
}

func (c *Controller) getFillAddresses(ctx context.Context) (map[string]string, error) {
	t, err := c.getReadyTerm(ctx)
	if err != nil {
		return nil, err
	}
	addresses, areGatewaysAwaited := t.routing.getFillAddresses()
	if len(addresses) == 0 && areGatewaysAwaited {
		return nil, fmt.Errorf("%w: it has not heard from a gateway", ErrUnavailable)
	}
	return addresses, nil
}

// Prewarm adds the blobs of request to the policy if all prewarmed blobs then fit the caches, and returns its version.
func (c *Controller) Prewarm(ctx context.Context, request PrewarmRequest) (version uint64, err error) {
	if request.Duration < 0 || request.Duration > MaxPrewarmDuration {
		return 0, newInvalidError("the duration is %s, expected 0s to %s", request.Duration, MaxPrewarmDuration)
	}
	t, err := c.getReadyTerm(ctx)
	if err != nil {
		return 0, err
	}
	t.mutex.Lock()
	statuses, _, isComplete := t.collectPrewarmStatusesLocked()
	t.mutex.Unlock()
	err = t.commitState(func(next *snapshot) error {
		switch {
		case !next.isRecovered:
			return errNotLeader
		case next.committee.GetFormat() < committee.AccessFormat:
			return newInvalidError("prewarming needs format %d, but format %d is active: finish the upgrade", committee.AccessFormat, next.committee.GetFormat())
		case !isComplete:
			return fmt.Errorf("%w: it has not heard from every gateway and edge", ErrUnavailable)
		}
		policy, now := next.policy, c.config.Now()
		if policy.Prewarms, err = addPrewarms(policy, request, now); err != nil {
			return err
		}
		if request.Duration > 0 {
			if err := checkPrewarmCapacity(membership.ListPrewarmChunks(policy.Prewarms, next.committee.Params, now), statuses); err != nil {
				return err
			}
		}
		t.editor.replacePolicy(next, policy)
		version = next.policy.Version
		return nil
	})
	return version, err
}

// addPrewarms returns a new map of the prewarms of policy and request that have not ended.
func addPrewarms(policy membership.Policy, request PrewarmRequest, now time.Time) (map[blob.ID]membership.Prewarm, error) {
	prewarms := maps.Clone(policy.Prewarms)
	allocateMap(&prewarms)
	for id, prewarm := range request.Blobs {
		if policy.Blocklist.Has(id) && request.Duration > 0 {
			return nil, newInvalidError("blob %s is blocked", id)
		} else if prewarm.Size < 0 || prewarm.Size > blob.MaxSize || (blob.Reference{Owner: prewarm.Audience}).Validate() != nil {
			return nil, newInvalidError("blob %s has the size %d and the audience %.100q, expected those of a record", id, prewarm.Size, prewarm.Audience)
		}
		prewarm.EndUnixMilli = now.Add(request.Duration).UnixMilli()
		prewarms[id] = prewarm
	}
	maps.DeleteFunc(prewarms, func(_ blob.ID, prewarm membership.Prewarm) bool { return prewarm.EndUnixMilli <= now.UnixMilli() })
	var totalSize int64
	for _, prewarm := range prewarms {
		totalSize += prewarm.Size
	}
	if len(prewarms) > MaxPrewarmCount || totalSize > maxPrewarmSize {
		return nil, newInvalidError("%d blobs of %d bytes would be prewarmed, expected at most %d and %d", len(prewarms), totalSize, MaxPrewarmCount, int64(maxPrewarmSize))
	}
	return prewarms, nil
}

// checkPrewarmCapacity requires room for all chunks at each edge, and for its own at each gateway.
func checkPrewarmCapacity(chunks []membership.PrewarmChunk, statuses map[identity.Peer]membership.PrewarmStatus) error {
	var gatewayIDs []string
	for peer := range statuses {
		if peer.Role == identity.RoleGateway {
			gatewayIDs = append(gatewayIDs, peer.ID)
		}
	}
	if len(gatewayIDs) == 0 {
		return newInvalidError("no gateway is up")
	}
	assigned := membership.AssignPrewarmChunks(chunks, gatewayIDs)
	for peer, status := range statuses {
		own, cost := chunks, int64(0)
		if peer.Role == identity.RoleGateway {
			own = assigned[peer.ID]
		}
		for _, chunk := range own {
			cost += chunk.Cost
		}
		if cost > status.Capacity {
			return newInvalidError("the prewarmed blobs do not fit: %s would keep %d bytes, but its --cache-bytes allows %d", peer, cost, status.Capacity)
		}
	}
	return nil
}

// getPrewarmProgress waits briefly until every gateway and edge that is up has loaded the content of policyVersion.
func (c *Controller) getPrewarmProgress(ctx context.Context, policyVersion uint64) (progress PrewarmProgress, err error) {
	t, err := c.getReadyTerm(ctx)
	if err != nil {
		return progress, err
	}
	_, err = t.pollUntil(ctx, membership.PollDuration, func() bool {
		statuses, down, isComplete := t.collectPrewarmStatusesLocked()
		if progress = (PrewarmProgress{Down: down}); !isComplete {
			progress.Loading = slices.Clone(down)
		}
		for peer, status := range statuses {
			if status.PolicyVersion < policyVersion && status.Error != "" {
				progress.Loading = append(progress.Loading, fmt.Sprintf("%s (%.200q)", peer, status.Error))
			} else if status.PolicyVersion < policyVersion {
				progress.Loading = append(progress.Loading, peer.String())
			}
		}
		return len(progress.Loading) == 0
	})
	slices.Sort(progress.Loading)
	slices.Sort(progress.Down)
	return progress, err
}

// collectPrewarmStatusesLocked returns the status of each gateway and edge that is up, and the names of the others.
// isComplete is false while one of those may still be searching for this leader.
func (t *term) collectPrewarmStatusesLocked() (statuses map[identity.Peer]membership.PrewarmStatus, down []string, isComplete bool) {
	statuses, isComplete = map[identity.Peer]membership.PrewarmStatus{}, true
	addProcess := func(peer identity.Peer, status *membership.PrewarmStatus, isKnown, isUp bool) {
		if isUp && status != nil {
			statuses[peer] = *status
		} else {
			down, isComplete = append(down, peer.String()), isComplete && (isKnown || time.Since(t.startedAt) > downTimeout)
		}
	}
	for _, gateway := range t.describeGatewaysLocked(t.current) {
		peer := identity.Peer{Role: identity.RoleGateway, ID: gateway.ID}
		if s := t.sessions[peer]; s != nil {
			addProcess(peer, s.prewarmStatus, true, !s.isDown())
		} else {
			addProcess(peer, nil, false, false)
		}
	}
	for id := range t.current.getEdges() {
		peer := identity.Peer{Role: identity.RoleEdge, ID: id}
		if s := t.edges[id]; s != nil {
			addProcess(peer, s.Prewarm, true, time.Since(s.seenAt) <= downTimeout)
		} else {
			addProcess(peer, nil, false, false)
		}
	}
	return statuses, down, isComplete
}
