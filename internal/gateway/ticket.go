package gateway

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// A response outlives its signed token, but an edge fetches it in parts, and a gateway checks the token for each. So the
// edge obtains a ticket for a long response: a writer key's ID, and its signature of the blob ID and the token.
const (
	// ticketDomain separates the signatures of tickets from every other signature.
	ticketDomain    = "gimbal edge ticket\x00"
	writerKeyIDSize = 4
	// ticketLifetime counts from the token's expiry.
	ticketLifetime = 24 * time.Hour
	// maxTicketDelay is the age of a response at which its ticket is requested, unless the token expires earlier.
	maxTicketDelay = time.Minute
)

var ticketBackoff = wait.Backoff{MinDelay: time.Second, MaxDelay: wire.TicketGracePeriod / 8}

var errUnlistedWriterKey = errors.New("the committee does not list the gateway's writer key")

func getTicketMessage(id blob.ID, token []byte) []byte {
	return slices.Concat([]byte(ticketDomain), id[:], token)
}

// getGracePeriod returns how long after its expiry token counts for id.
func (g *Gateway) getGracePeriod(id blob.ID, token, ticket []byte) time.Duration {
	if c := g.config.GetCommittee(); c != nil && len(ticket) > writerKeyIDSize {
		key := c.GetWriterPublicKey(binary.BigEndian.Uint32(ticket))
		if key != nil && ed25519.Verify(key, getTicketMessage(id, token), ticket[writerKeyIDSize:]) {
			return ticketLifetime
		}
	}
	return wire.TicketGracePeriod
}

func (g *Gateway) serveTicket(ctx context.Context, call *rpc.Call) error {
	var request wire.TicketRequest
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return err
	}
	keyID := blob.GetWriterKeyID(g.config.WriterKey.Public().(ed25519.PublicKey))
	if c := g.config.GetCommittee(); c == nil || c.GetWriterPublicKey(keyID) == nil {
		return errUnlistedWriterKey
	}
	w := &responseWriter{clientContext: ctx}
	presented := credentials{secret: string(request.Token), gracePeriod: g.getGracePeriod(request.ID, request.Token, request.Ticket)}
	if err := g.authorizeEdgeRead(w, presented, request.ID); err != nil || w.caller.signed == nil {
		return cmp.Or(err, error(errUnauthorized))
	}
	var reply wire.TicketReply
	if result, checkTime, err := g.decideRead(ctx, w, request.ID, time.Time{}); err == nil {
		reply.Ticket = append(binary.BigEndian.AppendUint32(nil, keyID), ed25519.Sign(g.config.WriterKey, getTicketMessage(request.ID, request.Token))...)
		reply.SiteReference = wire.ReadDecision{ExpiresAt: result.ExpiresAt, Age: wait.GetAge(checkTime)}
	} else if !errors.Is(err, liveness.ErrNotFound) {
		return err
	}
	return call.Send(codec.Marshal(reply))
}

// pendingTicket receives the ticket for id in value.
type pendingTicket struct {
	id    blob.ID
	value atomic.Pointer[[]byte]
}

// ticketSchedule obtains the tickets of one response, on whose goroutine its methods run.
type ticketSchedule struct {
	gateway *Gateway
	ctx     context.Context
	sender  *caller
	timer   *time.Timer

	manifestTicket *pendingTicket // nil for a read by ID
	blobTicket     pendingTicket
}

// startTimer requests the tickets in order after maxTicketDelay, or when the signed token of the sender expires, unless
// stopTimer has been called by then. It retries until ctx or the token's grace period ends. A second call has no effect.
func (s *ticketSchedule) startTimer() {
	if s.timer != nil {
		return
	}
	g, sender := s.gateway, s.sender
	lifetime := sender.signed.ExpiresAt.Sub(g.config.Now())
	delay := min(lifetime, maxTicketDelay)
	s.timer = time.AfterFunc(delay, func() {
		ctx, cancel := context.WithTimeout(s.ctx, min(lifetime-delay, ticketLifetime)+wire.TicketGracePeriod)
		defer cancel()
		for _, ticket := range []*pendingTicket{s.manifestTicket, &s.blobTicket} {
			if ticket != nil && !s.obtainTicket(ctx, ticket) {
				return
			}
		}
	})
}

// obtainTicket retries until ctx ends, or a gateway answers that the token cannot read the blob.
func (s *ticketSchedule) obtainTicket(ctx context.Context, ticket *pendingTicket) (isGranted bool) {
	for delay := ticketBackoff.MinDelay; ; delay = ticketBackoff.GetNextDelay(delay) {
		granted, err := s.gateway.config.Upstream.RequestTicket(ctx, wire.TicketRequest{ID: ticket.id, Token: []byte(s.sender.secret)})
		if err == nil {
			ticket.value.Store(&granted.Ticket)
			return true
		}
		if errors.Is(err, liveness.ErrNotFound) || !wait.Sleep(ctx, wait.ApplyJitter(delay)) {
			return false
		}
	}
}

func (s *ticketSchedule) stopTimer() {
	if s.timer != nil {
		s.timer.Stop()
	}
}
