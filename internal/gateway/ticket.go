package gateway

import (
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
	ticketLifetime   = 24 * time.Hour
	ticketRetryDelay = time.Second
	// maxTicketDelay is the age of a response at which its ticket is requested, unless the token expires earlier.
	maxTicketDelay = time.Minute
)

var errUnlistedWriterKey = errors.New("the committee does not list the gateway's writer key")

func getTicketMessage(id blob.ID, token []byte) []byte {
	return slices.Concat([]byte(ticketDomain), id[:], token)
}

// getGracePeriod returns how long after its expiry the token of request counts.
func (g *Gateway) getGracePeriod(request *wire.EdgeReadRequest) time.Duration {
	if c := g.config.GetCommittee(); c != nil && len(request.Ticket) > writerKeyIDSize {
		key := c.GetWriterPublicKey(binary.BigEndian.Uint32(request.Ticket))
		if key != nil && ed25519.Verify(key, getTicketMessage(request.ID, request.Token), request.Ticket[writerKeyIDSize:]) {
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
	_, err := g.authorizeRead(w, credentials{secret: string(request.Token), isInPath: true, gracePeriod: wire.TicketGracePeriod}, request.ID)
	if err == nil && w.caller.signed == nil {
		err = errUnauthorized
	}
	if err == nil && request.ExcludesS3 {
		err = g.findReferenceOutsideS3(ctx, request.ID, w.caller.Owner)
	}
	var reply wire.TicketReply
	if err == nil {
		reply.Ticket = append(binary.BigEndian.AppendUint32(nil, keyID), ed25519.Sign(g.config.WriterKey, getTicketMessage(request.ID, request.Token))...)
	} else if !errors.Is(err, liveness.ErrNotFound) {
		return err
	}
	return call.Send(codec.Marshal(reply))
}

// scheduleTicket stores a ticket for id in ticket after maxTicketDelay, or when the signed token of sender expires, unless
// cancel has been called by then. It retries until ctx or the token's grace period ends.
func (g *Gateway) scheduleTicket(ctx context.Context, sender *caller, id blob.ID) (ticket *atomic.Pointer[[]byte], cancel func() bool) {
	ticket = new(atomic.Pointer[[]byte])
	lifetime := sender.signed.ExpiresAt.Sub(g.config.Now())
	delay := min(lifetime, maxTicketDelay)
	timer := time.AfterFunc(delay, func() {
		ctx, cancel := context.WithTimeout(ctx, min(lifetime-delay, ticketLifetime)+wire.TicketGracePeriod)
		defer cancel()
		for isActive := true; isActive; isActive = wait.Sleep(ctx, ticketRetryDelay) {
			if granted, err := g.config.Upstream.RequestTicket(ctx, wire.TicketRequest{ID: id, Token: []byte(sender.secret)}); err == nil {
				ticket.Store(&granted)
				return
			}
		}
	})
	return ticket, timer.Stop
}
