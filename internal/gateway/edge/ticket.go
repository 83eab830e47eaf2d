package edge

import (
	"context"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/wire"
)

// RequestTicket asks one gateway after another, and skips a silent one. Its errors are liveness.ErrNotFound and download.ErrUnavailable.
func (u *Upstream) RequestTicket(ctx context.Context, request wire.TicketRequest) (reply wire.TicketReply, err error) {
	var tried []*route.Gateway
	key, startTime := route.NewKey(request.ID, 0), time.Now()
	mayAbandon := func() bool {
		_, substituteState := u.selectGateway(key, tried)
		return substituteState != route.StateUnreachable || time.Since(startTime) > fetch.FirstByteTimeout
	}
	for err = errNoGateways; ctx.Err() == nil; {
		m, _ := u.selectGateway(key, tried)
		if m == nil {
			break
		}
		tried = append(tried, m.route)
		switch reply, err = callGateway[wire.TicketReply](ctx, m, wire.MethodEdgeTicket, request, mayAbandon); {
		case err != nil:
		case reply.Ticket == nil:
			return reply, liveness.ErrNotFound
		default:
			return reply, nil
		}
	}
	return reply, fmt.Errorf("%w: %w", download.ErrUnavailable, err)
}

// getTicket returns nil if requester has none yet.
func getTicket(requester fetch.Requester) []byte {
	if requester.Ticket == nil || requester.Ticket.Load() == nil {
		return nil
	}
	return *requester.Ticket.Load()
}
