package rpc

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// handshakeTimeout limits a dial, and the authentication of an accepted connection.
	handshakeTimeout = 10 * time.Second
	// redialWait is how long calls wait for the dial of a target whose last connection failed.
	redialWait = 500 * time.Millisecond
	// failureRetention is how long a target that nobody calls stays known as failed.
	failureRetention = time.Minute
	routeShardCount  = 64
)

var (
	routeSeed   = maphash.MakeSeed()
	dialBackoff = wait.Backoff{MinDelay: 20 * time.Millisecond, MaxDelay: time.Second}
)

type routeKey struct {
	target Target
	lane   Class
	index  int // among parallel connections
}

// route is the state of one lane to one target. Its shard's mutex guards it.
type route struct {
	client  *clientConnection // nil between connections
	err     error             // why the last connection or dial failed; nil once the target has answered
	backoff time.Duration
	retryAt time.Time
}

// routeTable is sharded by target, so that concurrent calls seldom share a mutex.
type routeTable [routeShardCount]routeShard

type routeShard struct {
	mutex  sync.Mutex
	routes map[routeKey]*route
}

// lockShard returns the locked shard of target.
func (t *routeTable) lockShard(target Target) *routeShard {
	shard := &t[maphash.String(routeSeed, target.ID)%routeShardCount]
	shard.mutex.Lock()
	return shard
}

func (e *Endpoint) getRouteKey(target Target, class Class) routeKey {
	key := routeKey{target: target, lane: class.GetLane()}
	if class == ClassHandover {
		key.index = e.downlink.SelectConnection()
	}
	return key
}

// IsConnected reports whether a call of class to target probably needs no handshake.
func (e *Endpoint) IsConnected(target Target, class Class) bool {
	shard := e.routes.lockShard(target)
	defer shard.mutex.Unlock()
	r := shard.routes[routeKey{target: target, lane: class.GetLane()}]
	return r != nil && r.client != nil
}

// GetRoundTrip returns the smallest round-trip time that the kernel has measured on the connection for reads from target,
// or 0 if that is unknown. It makes a system call.
func (e *Endpoint) GetRoundTrip(target Target) time.Duration {
	var client *clientConnection
	shard := e.routes.lockShard(target)
	if r := shard.routes[routeKey{target: target, lane: ClassRead.GetLane()}]; r != nil {
		client = r.client
	}
	if shard.mutex.Unlock(); client == nil {
		return 0
	}
	client.mutex.Lock()
	conn := client.conn
	if client.mutex.Unlock(); conn == nil {
		return 0
	}
	return conn.GetRoundTrip()
}

// KeepConnected opens the connection for class in the background, so that a burst of calls needs no handshake. Without
// calls, the connection then stays open for at least 270 s.
func (e *Endpoint) KeepConnected(target Target, class Class) {
	client, err := e.getClient(routeKey{target: target, lane: class.GetLane()}, false)
	if err != nil {
		return // A later call dials again.
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.idleTicks >= clientIdleTicks/10 {
		client.isAwaited = true // After a partition, TCP's backoff could otherwise stall the next calls behind this ping.
		client.sendControl(frame{kind: framePing})
	}
}

// getClient returns the connection for key, which may still be dialing.
func (e *Endpoint) getClient(key routeKey, skipsBackoff bool) (*clientConnection, error) {
	if e.ctx.Err() != nil {
		return nil, ErrClosed
	}
	shard := e.routes.lockShard(key.target)
	defer shard.mutex.Unlock()
	r := shard.routes[key]
	if r == nil {
		if r = new(route); shard.routes == nil {
			shard.routes = map[routeKey]*route{}
		}
		shard.routes[key] = r
	}
	if r.client == nil {
		if !skipsBackoff && time.Now().Before(r.retryAt) {
			return nil, r.err
		}
		client, previousErr := newClientConnection(e, key), r.err
		client.sharesThreads = key.target.Role == identity.RoleNode && !key.lane.UsesCredits()
		if !e.startGoroutine(func() { e.runClient(client, key, previousErr) }) {
			return nil, ErrClosed
		}
		r.client = client
	}
	return r.client, nil
}

// runClient dials the target and serves the connection until it fails.
func (e *Endpoint) runClient(client *clientConnection, key routeKey, previousErr error) {
	target := key.target
	conn, cause := e.dialTarget(client, target, previousErr)
	isAuthenticated := cause == nil
	if isAuthenticated {
		cause = client.run(conn)
	}
	err := fmt.Errorf("%w: %s %s at %s: %s", ErrUnavailable, target.Role, target.ID, target.Address, cause.Error())
	if isAuthenticated && !client.hasAnswered {
		err = fmt.Errorf("%w: %w", err, ErrRejected)
	}
	if !isOrderlyClose(cause) && previousErr == nil {
		e.logger.Debug("connection failed", "peer", target.ID, "address", target.Address, "error", cause)
	}

	if e.ctx.Err() != nil || errors.Is(cause, ErrClosed) {
		err = ErrClosed
	}
	shard := e.routes.lockShard(target)
	r := shard.routes[key]
	r.client, r.err, r.retryAt = nil, err, time.Now()
	switch {
	case isOrderlyClose(cause) && client.hasAnswered:
		delete(shard.routes, key)
	case client.hasAnswered:
		r.backoff = 0
	default:
		r.backoff = dialBackoff.GetNextDelay(r.backoff)
		r.retryAt = r.retryAt.Add(r.backoff)
	}
	shard.mutex.Unlock()

	client.mutex.Lock()
	client.closeLocked(cause)
	client.failCallsAndUnlock(err)
}

func (e *Endpoint) dialTarget(client *clientConnection, target Target, previousErr error) (Conn, error) {
	if previousErr != nil {
		timer := time.AfterFunc(redialWait, func() {
			client.mutex.Lock()
			if client.conn != nil || client.err != nil {
				client.mutex.Unlock()
				return
			}
			client.failCallsAndUnlock(previousErr)
		})
		defer timer.Stop()
	}
	ctx, cancel := context.WithTimeout(e.ctx, handshakeTimeout)
	defer cancel()
	return e.network.Dial(ctx, target.Address, identity.Peer{Role: target.Role, ID: target.ID})
}

func (t *routeTable) deleteUnusedRoutes() {
	for index := range t {
		shard := &t[index]
		shard.mutex.Lock()
		maps.DeleteFunc(shard.routes, func(_ routeKey, r *route) bool {
			return r.client == nil && time.Since(r.retryAt) > failureRetention
		})
		shard.mutex.Unlock()
	}
}
