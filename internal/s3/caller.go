package s3

import (
	"context"
	"net/http"
)

var errCallerUnconfirmed = newError(http.StatusServiceUnavailable, "ServiceUnavailable",
	"The client's connection did not acknowledge the start of the response.")

// confirmCaller returns nil only if the client was still waiting during the call. A client that has abandoned its
// request may have sent a later one, which the abandoned request must not undo.
func (b *backend) confirmCaller(ctx context.Context) error {
	connection := getRequest(ctx).RequestCtx().Conn().(interface{ ConfirmPeer(context.Context) error })
	if connection.ConfirmPeer(b.ctx) != nil {
		return errCallerUnconfirmed
	}
	return nil
}
