package s3

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/wait"
)

const (
	// uploadKeepAliveInterval is below the 60 s for which clients and proxies wait for the next byte of a response.
	uploadKeepAliveInterval = 50 * time.Second
	// maxUploadKeepAliveCount leaves two calls of ConfirmPeer for the commit.
	maxUploadKeepAliveCount = 4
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
// request may have sent a later one, which the abandoned request must not undo. A change that confirms its caller
// with a lock held does so once before, so that an unreachable client delays no other write.
func (b *backend) confirmCaller(ctx context.Context) error {
	if getRequest(ctx).getConnection().ConfirmPeer(b.ctx) != nil {
		return errCallerUnconfirmed
	}
	return nil
}

// startKeepAlive sends further bytes of the status line while the cluster stores an upload, until stop is called.
func startKeepAlive(ctx context.Context, connection clientConnection) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		for i := 0; i < maxUploadKeepAliveCount && wait.Sleep(ctx, uploadKeepAliveInterval); i++ {
			_ = connection.ConfirmPeer(ctx) // The commit confirms the client again.
		}
	})
	return func() {
		cancel()
		sender.Wait()
	}
}
