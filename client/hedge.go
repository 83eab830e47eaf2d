package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/route"
)

// maxGatewayCount limits the gateways that one attempt of a read is sent to. Those that are silent or refuse the connection do not count.
const maxGatewayCount = 3

// hedgedRead is one attempt of a read by a client with several URLs. It asks a further gateway if one is silent and, with
// routing, if one fails or is slow.
type hedgedRead struct {
	*router
	client     *Client
	request    *request
	key        route.Key
	firstIndex int

	calls   []*call
	tried   []*route.Gateway
	results chan *call
	// openCount counts the calls without a result.
	openCount      int
	hasUnavailable bool
}

// call is the request of a hedgedRead to one gateway.
type call struct {
	*gateway
	silenceCheck
	request   request
	cancel    context.CancelCauseFunc
	startTime time.Time
	isOpen    bool // the hedgedRead has not received its result
	// The goroutine of the call sets these fields before it sends the call to results.
	response *http.Response
	err      error
	duration time.Duration
}

// openRead makes one attempt of the read r, whose first byte is at offset. Without routing, it begins with baseURL.
func (c *Client) openRead(ctx context.Context, baseURL string, r *request, offset int64) (*http.Response, error) {
	if c.router == nil {
		return c.openReadAt(ctx, baseURL, r)
	} else if err := c.router.refreshGateways(ctx); err != nil {
		return nil, err
	}
	h := &hedgedRead{
		router: c.router, client: c, request: r, key: route.NewKey(r.id, int(offset/route.ChunkSize)),
		firstIndex: slices.Index(c.baseURLs, baseURL), results: make(chan *call, len(c.baseURLs)),
	}
	winner := h.waitForWinner(ctx)
	h.cancelOtherCalls(winner)
	if r.needsToken = winner.request.needsToken; !h.isRouted && winner.index != h.firstIndex {
		r.downloadURL = winner.baseURL
		c.urlIndex.Store(uint32(winner.index))
	}
	if winner.err != nil {
		winner.endCall()
		return nil, winner.err
	}
	r.refusedSubstitutes = nil
	h.recordOutcome(winner)
	winner.response.Body = newRoutedBody(h, winner)
	return winner.response, nil
}

// waitForWinner returns the first call with a response or a final error, or else the failed call whose error says most.
func (h *hedgedRead) waitForWinner(ctx context.Context) *call {
	owner, _ := h.selectGateway(h.key, h.firstIndex, nil)
	h.startCall(ctx, owner)
	timer := time.NewTimer(owner.getAnswerTimeout())
	defer timer.Stop()
	var refused *call
	for {
		select {
		case <-timer.C:
			h.checkProgress(ctx)
			timer.Reset(h.calls[len(h.calls)-1].getAnswerTimeout())
		case finished := <-h.results:
			finished.isOpen, h.openCount = false, h.openCount-1
			_, isNetwork := errors.AsType[networkError](finished.err)
			if ctx.Err() != nil || !isNetwork && !errors.Is(finished.err, ErrUnavailable) {
				return finished
			}
			if !isNetwork {
				refused = cmp.Or(refused, finished)
			}
			if h.isRouted {
				h.replaceFailedCall(ctx, finished, isNetwork)
			}
			if h.openCount == 0 || !isNetwork && !h.hasRunningCall() {
				return cmp.Or(refused, finished)
			}
		}
	}
}

// hasRunningCall reports whether a call is open at a gateway that is not silent.
func (h *hedgedRead) hasRunningCall() bool {
	return slices.ContainsFunc(h.calls, func(c *call) bool { return c.isOpen && c.getState() != route.StateUnreachable })
}

func (h *hedgedRead) startCall(ctx context.Context, g *gateway) {
	c := &call{gateway: g, request: *h.request, startTime: time.Now(), isOpen: true}
	c.seenCount = g.activityCount.Load()
	c.request.isRouted = h.isRouted || len(h.calls) > 0
	ctx, c.cancel = context.WithCancelCause(ctx)
	h.calls, h.tried, h.openCount = append(h.calls, c), append(h.tried, g.route), h.openCount+1
	h.selector.BeginRequest(g.route)
	go func() {
		c.response, c.err = h.client.openReadAt(ctx, g.baseURL, &c.request) //nolint:bodyclose // endCall closes it.
		c.duration = time.Since(c.startTime)
		if _, isNetwork := errors.AsType[networkError](c.err); !isNetwork {
			g.activityCount.Add(1)
		}
		h.results <- c
	}()
}

// endCall follows the result of the call.
func (c *call) endCall() {
	if c.response != nil {
		_ = c.response.Body.Close() // Nothing was written to it.
	}
	c.cancel(nil)
	c.selector.EndRequest(c.route)
}

func (h *hedgedRead) cancelOtherCalls(winner *call) {
	for _, c := range h.calls {
		if c.isOpen {
			c.cancel(nil)
		} else if c != winner {
			c.endCall()
		}
	}
	for range h.openCount {
		go func() { (<-h.results).endCall() }()
	}
}

// selectSubstitute returns the gateway to ask next, or nil.
func (h *hedgedRead) selectSubstitute() (*gateway, route.State) {
	reachedCount := 0
	for _, c := range h.calls {
		if c.getState() != route.StateUnreachable {
			reachedCount++
		}
	}
	if reachedCount >= maxGatewayCount {
		return nil, route.StateUnreachable
	}
	// The owner keeps its fetch for the retry, but a substitute that has refused may be cut off together with it.
	if substitute, state := h.selectGateway(h.key, h.firstIndex, slices.Concat(h.tried, h.request.refusedSubstitutes)); state != route.StateUnreachable {
		return substitute, state
	}
	h.request.refusedSubstitutes = nil
	return h.selectGateway(h.key, h.firstIndex, h.tried)
}

// checkProgress hedges the read if all its gateways are silent, which adds no load, or if it is slow and the budget allows.
func (h *hedgedRead) checkProgress(ctx context.Context) {
	isSilent := true
	for _, c := range h.calls {
		isSilent = (!c.isOpen || c.checkSilence(c.gateway)) && isSilent
	}
	substitute, state := h.selectSubstitute()
	isSlow := h.isRouted && len(h.calls) == 1 && time.Since(h.calls[0].startTime) > h.calls[0].getHedgeDelay(&h.responseTime)
	if isSilent && state != route.StateUnreachable || isSlow && state == route.StateHealthy && h.selector.ClaimHedge() {
		h.startCall(ctx, substitute)
	}
}

// replaceFailedCall asks the substitute of a gateway that is unreachable or unavailable. An overloaded one keeps its fetches
// for the retry, unless it refuses more often than the others, and a second unavailable one suggests an outage of the nodes.
func (h *hedgedRead) replaceFailedCall(ctx context.Context, failed *call, isNetwork bool) {
	switch {
	case isNetwork:
		failed.setState(route.StateUnreachable)
	case isOverloadRefusal(failed.err):
		failed.addOutcome(true)
		return
	case h.hasUnavailable:
		h.request.refusedSubstitutes = append(h.request.refusedSubstitutes, failed.route)
		return
	}
	h.hasUnavailable = h.hasUnavailable || !isNetwork
	if substitute, state := h.selectSubstitute(); state != route.StateUnreachable && !h.hasRunningCall() {
		h.startCall(ctx, substitute)
	}
}

// recordOutcome suspends the gateways that refused what winner has served, and counts those that it has overtaken.
func (h *hedgedRead) recordOutcome(winner *call) {
	if !h.isRouted {
		return
	}
	for _, c := range h.calls[:slices.Index(h.calls, winner)] {
		if c.isOpen {
			c.addOutcome(true)
		} else if errors.Is(c.err, ErrUnavailable) {
			h.selector.SuspendGateway(c.route)
		}
	}
	if winner.request.method == http.MethodGet {
		h.responseTime.addSample(winner.duration)
		h.linkTime.addSample(winner.getLinkTime())
	}
}

// getLinkTime returns the part of the time until the response that the gateway has not reported.
func (c *call) getLinkTime() time.Duration {
	return max(c.duration-getServerTime(c.response.Header), 0)
}

func isOverloadRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*StatusError](err)
	return isRefusal && refusal.Code == "overloaded"
}
