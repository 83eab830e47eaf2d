package edge

import (
	"context"
	"fmt"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/wire"
)

// RequestTicket asks one gateway after another. Its errors are liveness.ErrNotFound and download.ErrUnavailable.
func (u *Upstream) RequestTicket(ctx context.Context, request wire.TicketRequest) (ticket []byte, err error) {
	var tried []*route.Gateway
	for err = errNoGateways; ctx.Err() == nil; {
		m, _ := u.selectGateway(route.NewKey(request.ID, 0), tried)
		if m == nil {
			break
		}
		var reply wire.TicketReply
		switch reply, err = callGateway[wire.TicketReply](ctx, m, wire.MethodEdgeTicket, request); {
		case err != nil:
			tried = append(tried, m.route)
		case reply.Ticket == nil:
			return nil, liveness.ErrNotFound
		default:
			return reply.Ticket, nil
		}
	}
	return nil, fmt.Errorf("%w: %w", download.ErrUnavailable, err)
}

// getTicket returns nil if requester has none yet.
func getTicket(requester fetch.Requester) []byte {
	if requester.Ticket == nil || requester.Ticket.Load() == nil {
		return nil
	}
	return *requester.Ticket.Load()
}
