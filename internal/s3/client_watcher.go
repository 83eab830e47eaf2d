package s3

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/transport/presence"
)

// clientPollInterval is how often the handler of a read checks whether its client has left.
const clientPollInterval = 250 * time.Millisecond

var errClientGone = newError(http.StatusBadRequest, "ClientDisconnected", "The client has closed its connection.")

// watchedClient is the connection of one request. Its mutex orders the probes of the handler and those of hasLeft.
type watchedClient struct {
	clientConnection
	hasReceivedClose func() bool

	mutex sync.Mutex
	timer *time.Timer // nil unless the client is being watched
	// isProbed is set once hasLeft has called ConfirmPeer. A client that passes has closed only its sending side.
	isProbed bool
}

func (c *watchedClient) Write(content []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clientConnection.Write(content)
}

func (c *watchedClient) ConfirmPeer(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clientConnection.ConfirmPeer(ctx)
}

// hasLeft reports whether the client has closed its socket.
func (c *watchedClient) hasLeft() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.probeClose()
}

// probeClose requires c.mutex. It sends nothing before a FIN or a reset, and then only one probe.
func (c *watchedClient) probeClose() (isClosed bool) {
	if c.isProbed || !c.hasReceivedClose() {
		return false
	}
	c.isProbed = true
	return presence.IsPeerClosed(c.clientConnection.ConfirmPeer(context.Background()))
}

// startWatching calls cancel with errClientGone if the client leaves before stopWatching, which must precede the response.
func (c *watchedClient) startWatching(cancel context.CancelCauseFunc) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timer = time.AfterFunc(clientPollInterval, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		switch {
		case c.timer == nil:
		case c.probeClose():
			cancel(errClientGone)
		default:
			c.timer.Reset(clientPollInterval)
		}
	})
}

func (c *watchedClient) stopWatching() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timer != nil {
		c.timer.Stop()
		c.timer = nil
	}
}

// keepAliveClient counts the probe of hasLeft as the first of startKeepAlive, which leaves the commit its two.
type keepAliveClient struct {
	*watchedClient
	hasSkipped bool
}

func (c *keepAliveClient) ConfirmPeer(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isProbed && !c.hasSkipped {
		c.hasSkipped = true
		return nil
	}
	return c.clientConnection.ConfirmPeer(ctx)
}
