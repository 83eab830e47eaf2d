package s3

import (
	"context"
	"net/http"
)

var errCallerUnconfirmed = newError(http.StatusServiceUnavailable, "ServiceUnavailable",
	"The client's connection did not acknowledge the start of the response.")

// clientConnection has the methods of presence.Conn that a request uses.
type clientConnection interface {
	ConfirmPeer(context.Context) error
	WaitForAcknowledgement(context.Context) error
}

func (r *request) getConnection() clientConnection { return r.RequestCtx().Conn().(clientConnection) }

// confirmCaller returns nil only if the client was still waiting during the call. A client that has abandoned its
// request may have sent a later one, which the abandoned request must not undo.
func (b *backend) confirmCaller(ctx context.Context) error {
	if getRequest(ctx).getConnection().ConfirmPeer(b.ctx) != nil {
		return errCallerUnconfirmed
	}
	return nil
}
