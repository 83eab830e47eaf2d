package edge

import (
	"context"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/wire"
)

// finishUnscopedRead is finishRead for a winner whose decision is not for the scope of the request.
func (r *read) finishUnscopedRead(ctx context.Context, winner *attempt, isInline bool) (cache.Result, error) {
	result, _ := r.finishRead(winner, nil)
	narrow := fetch.Continuation(func() (cache.Result, error) { return r.narrowResult(ctx, r.request, result) })
	if isInline {
		return cache.Result{}, narrow
	}
	return narrow()
}

// narrowResult turns a result of a gateway of d74b435e, which decides for all references of the owner, into one for the
// audience of request. Such a gateway checks the scope only for a ticket, and knows no retained references.
func (u *Upstream) narrowResult(ctx context.Context, request fetch.Request, result cache.Result) (cache.Result, error) {
	audience := request.Audience
	if result.HasLeaseFor(audience) || audience.Scope == blob.ScopeUnretained && audience.CanRead(&result.Record) {
		return result, nil
	} else if audience.Scope == blob.ScopeUnretained {
		return cache.Result{}, fmt.Errorf("%w: the gateway has decided on a retained reference", download.ErrUnavailable)
	}
	sendTime := time.Now()
	reply, err := u.RequestTicket(ctx, wire.TicketRequest{
		ID: request.ID, Token: []byte(request.Requester.Token), Ticket: getTicket(request.Requester),
		ExcludesS3: audience.Scope == blob.ScopeOutsideS3,
	})
	if err != nil {
		return cache.Result{}, err
	}
	if result.LeaseEpoch = 0; audience.Scope == blob.ScopeReference {
		result.ExpiresAt = min(result.ExpiresAt, reply.SiteReference.ExpiresAt)
		if checkTime := sendTime.Add(-max(reply.SiteReference.Age, 0)); checkTime.Before(result.CheckTime) {
			result.CheckTime = checkTime
		}
	}
	return result, nil
}
