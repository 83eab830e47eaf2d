package s3

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	// uploadKeepAliveInterval is below the 60 s for which clients and proxies wait for the next byte of a response.
	uploadKeepAliveInterval = 50 * time.Second
	// maxUploadKeepAliveCount leaves two calls of ConfirmPeer for the commit. A public write that needs a third gets 503.
	maxUploadKeepAliveCount = 4
)

var errCallerUnconfirmed = newError(http.StatusServiceUnavailable, "ServiceUnavailable",
	"The client's connection did not acknowledge the start of the response.")

// clientConnection has the methods of presence.Conn that a request uses.
type clientConnection interface {
	io.Writer
	ConfirmPeer(context.Context) error
	WaitForAcknowledgement(context.Context) error
}

func (r *request) getConnection() clientConnection { return &r.client }

// confirmCaller returns nil only if the client was still waiting during the call. A client that has abandoned its
// request may have sent a later one, which the abandoned request must not undo. A change that confirms its caller
// with a lock held does so once before, so that an unreachable client delays no other write.
func (b *backend) confirmCaller(ctx context.Context) error {
	if getRequest(ctx).getConnection().ConfirmPeer(b.ctx) != nil {
		return errCallerUnconfirmed
	}
	return nil
}

// acceptsInterimResponses reports whether the peer has asked for one. nginx, which takes one for the final response,
// removes Expect. java.net.http.HttpClient takes a second one for the final response, and has no read timeout to reset.
func (r *request) acceptsInterimResponses() bool {
	return r.Request().Header.IsHTTP11() && strings.EqualFold(r.Get("Expect"), "100-continue") &&
		!strings.HasPrefix(r.Get("User-Agent"), "Java-http-client/")
}

// startKeepAlive takes the time since when a proxy has waited for the response.
func (r *request) startKeepAlive(ctx context.Context, startTime time.Time) (stop func()) {
	if r.acceptsInterimResponses() || !usesPythonHTTPClient(r.Get("User-Agent")) {
		return startKeepAlive(ctx, &keepAliveClient{watchedClient: &r.client}, r.acceptsInterimResponses())
	}
	return startInterimResponses(ctx, r.getConnection(), startTime, func() {
		r.Response().SetConnectionClose()
		r.paddedConnection = r.getConnection()
	})
}

// startKeepAlive sends further bytes of the status line while the cluster stores an upload or reads the source of a copy,
// or the catalog deletes many objects, until stop is called. With acceptsInterimResponses, it completes them to such a response
// when they run out, and starts another status line.
func startKeepAlive(ctx context.Context, connection clientConnection, acceptsInterimResponses bool) (stop func()) {
	probeCount := 0
	return startKeepAliveTimer(ctx, time.Now(), func(ctx context.Context) {
		if probeCount < maxUploadKeepAliveCount {
			_ = connection.ConfirmPeer(ctx)
			probeCount++
		} else if acceptsInterimResponses {
			_, _ = io.WriteString(connection, "HTTP/1.1 100 Continue\r\n\r\n")
			probeCount = 0
		}
	})
}

// startKeepAliveTimer calls sendBytes at each uploadKeepAliveInterval after startTime, and never after stop has returned.
// sendBytes needs to report no failure, since the commit confirms the client again.
func startKeepAliveTimer(ctx context.Context, startTime time.Time, sendBytes func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		for delay := uploadKeepAliveInterval - time.Since(startTime); wait.Sleep(ctx, delay); delay = uploadKeepAliveInterval {
			sendBytes(ctx)
		}
	})
	return func() {
		cancel()
		sender.Wait()
	}
}
