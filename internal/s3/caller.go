package s3

import (
	"context"
	"io"
	"net/http"
	"strings"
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
	io.Writer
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

// acceptsInterimResponses reports whether the peer has asked for one. nginx, which takes one for the final response,
// removes Expect. java.net.http.HttpClient takes a second one for the final response, and has no read timeout to reset.
func (r *request) acceptsInterimResponses() bool {
	return r.Request().Header.IsHTTP11() && strings.EqualFold(r.Get("Expect"), "100-continue") &&
		!strings.HasPrefix(r.Get("User-Agent"), "Java-http-client/")
}

// isBotocore reports whether userAgent names that library, or aws-cli, whose version 2 has its own copy.
func isBotocore(userAgent string) bool {
	return strings.Contains(strings.ToLower(userAgent), "botocore") || strings.HasPrefix(userAgent, "aws-cli/")
}

func (r *request) startKeepAlive(ctx context.Context) (stop func()) {
	// botocore lacks Expect only in a copy and behind a proxy. It skips every 100 Continue, and never uses HTTP/2.
	if r.acceptsInterimResponses() || !isBotocore(r.Get("User-Agent")) {
		return startKeepAlive(ctx, r.getConnection(), r.acceptsInterimResponses())
	}
	return startInterimResponses(ctx, r.getConnection(), r.Response().SetConnectionClose)
}

// startInterimResponses is startKeepAlive for a client that may be behind nginx, whose timeout no part of a header restarts.
// nginx takes the first interim response for the final one, and passes all later bytes on unchanged until the connection
// closes. So stop calls setConnectionClose if one has been sent.
func startInterimResponses(ctx context.Context, connection io.Writer, setConnectionClose func()) (stop func()) {
	isSent := false
	stopTimer := startKeepAliveTimer(ctx, func(context.Context) {
		isSent = true
		_, _ = io.WriteString(connection, "HTTP/1.1 100 Continue\r\nX-Accel-Buffering: no\r\n\r\n")
	})
	return func() {
		if stopTimer(); isSent {
			setConnectionClose()
		}
	}
}

// startKeepAlive sends further bytes of the status line while the cluster stores an upload or reads the source of a copy,
// until stop is called. With acceptsInterimResponses, it completes them to such a response when they run out, and starts
// another status line.
func startKeepAlive(ctx context.Context, connection clientConnection, acceptsInterimResponses bool) (stop func()) {
	probeCount := 0
	return startKeepAliveTimer(ctx, func(ctx context.Context) {
		if probeCount < maxUploadKeepAliveCount {
			_ = connection.ConfirmPeer(ctx)
			probeCount++
		} else if acceptsInterimResponses {
			_, _ = io.WriteString(connection, "HTTP/1.1 100 Continue\r\n\r\n")
			probeCount = 0
		}
	})
}

// startKeepAliveTimer calls sendBytes at each uploadKeepAliveInterval, and never after stop has returned. sendBytes needs to
// report no failure, since the commit confirms the client again.
func startKeepAliveTimer(ctx context.Context, sendBytes func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		for wait.Sleep(ctx, uploadKeepAliveInterval) {
			sendBytes(ctx)
		}
	})
	return func() {
		cancel()
		sender.Wait()
	}
}
