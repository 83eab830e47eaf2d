package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"hash/maphash"
	"io"
	"math"
	"net"
	"net/netip"
	"time"

	"golang.org/x/time/rate"
)

const (
	http2Protocol = "h2"
	// Handshakes may use handshakeShare of the cores' time, so that established clients keep the rest. One address may use
	// addressShare, which leaves a budget for the others.
	handshakeShare, addressShare = 0.25, 0.125
	// handshakeBudgetPeriod is how long an unused share accumulates.
	handshakeBudgetPeriod = 500 * time.Millisecond
	// maxHandshakeWait is how long a handshake waits for a core before its connection is closed.
	maxHandshakeWait  = 5 * time.Second
	addressQueueCount = 1024
	// clientPrefixBits of an IPv6 address identify a client, since one host can use a whole subnet.
	clientPrefixBits = 64

	plainHTTPResponse = "HTTP/1.0 400 Bad Request\r\n\r\nThis port expects HTTPS.\n"
)

// GetClientKey returns the address under which a client shares a resource with others.
func GetClientKey(address netip.Addr) netip.Addr {
	if address = address.Unmap(); address.Is6() {
		return netip.PrefixFrom(address, clientPrefixBits).Masked().Addr()
	}
	return address
}

// coreBudget limits computations to a number of cores, which may be a fraction.
type coreBudget struct {
	slots        chan struct{}
	microseconds *rate.Limiter
}

func newCoreBudget(coreCount float64) coreBudget {
	burst := coreCount * float64(handshakeBudgetPeriod.Microseconds())
	slots := make(chan struct{}, int(math.Ceil(coreCount)))
	return coreBudget{slots, rate.NewLimiter(rate.Limit(coreCount*1e6), int(burst))}
}

// acquireSlot waits until a computation may start. release charges its duration, and frees the slot once the budget is
// no longer negative.
func (b coreBudget) acquireSlot(ctx context.Context) (release func(time.Duration), err error) {
	select {
	case b.slots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return func(duration time.Duration) {
		cost := min(int(duration.Microseconds()), b.microseconds.Burst())
		if delay := b.microseconds.ReserveN(time.Now(), cost).Delay(); delay > 0 {
			time.AfterFunc(delay, func() { <-b.slots })
		} else {
			<-b.slots
		}
	}, nil
}

// handshakeQueue limits the CPU time of handshakes. Each first takes a slot of its address, so the addresses take turns
// at the cores.
type handshakeQueue struct {
	seed           maphash.Seed
	addressBudgets [addressQueueCount]coreBudget
	totalBudget    coreBudget
}

func newHandshakeQueue(coreCount int) *handshakeQueue {
	q := &handshakeQueue{seed: maphash.MakeSeed(), totalBudget: newCoreBudget(handshakeShare * float64(coreCount))}
	for index := range q.addressBudgets {
		q.addressBudgets[index] = newCoreBudget(addressShare * float64(coreCount))
	}
	return q
}

func (q *handshakeQueue) getAddressBudget(address netip.Addr) coreBudget {
	return q.addressBudgets[maphash.Comparable(q.seed, GetClientKey(address))%addressQueueCount]
}

// acquireSlot waits until a handshake of address may compute.
func (q *handshakeQueue) acquireSlot(ctx context.Context, address netip.Addr) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, maxHandshakeWait)
	defer cancel()
	releaseAddress, err := q.getAddressBudget(address).acquireSlot(ctx)
	if err != nil {
		return nil, err
	}
	releaseTotal, err := q.totalBudget.acquireSlot(ctx)
	if err != nil {
		releaseAddress(0)
		return nil, err
	}
	startTime := time.Now()
	return func() {
		duration := time.Since(startTime)
		releaseTotal(duration)
		releaseAddress(duration)
	}, nil
}

// newTLSConfig takes a slot before the key exchange, and again before the signature if a HelloRetryRequest came
// between.
func (s *Server) newTLSConfig() *tls.Config {
	return &tls.Config{
		NextProtos: []string{http2Protocol, "http/1.1"},
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return nil, s.acquireHandshakeSlot(hello.Conn.(*Conn))
		},
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if err := s.acquireHandshakeSlot(hello.Conn.(*Conn)); err != nil {
				return nil, err
			}
			return s.config.GetCertificate(hello)
		},
	}
}

func (s *Server) acquireHandshakeSlot(c *Conn) (err error) {
	if c.endComputing != nil {
		return nil
	}
	address := c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
	if c.endComputing, err = s.handshakes.acquireSlot(s.ctx, address); err != nil {
		s.connections.refusals.Inc()
		return err
	}
	if c.HasPeerClosed() { // The client has given up, or the connection was evicted.
		return net.ErrClosed
	}
	return nil
}

func (c *Conn) releaseHandshakeSlot() {
	if c.endComputing != nil {
		c.endComputing()
		c.endComputing = nil
	}
}

func (s *Server) performHandshake(c *Conn) (secure *tls.Conn, isEstablished bool) {
	defer c.releaseHandshakeSlot()
	secure = tls.Server(c, s.tlsConfig)
	_ = c.SetDeadline(time.Now().Add(headerTimeout)) // An error recurs in Handshake.
	err := secure.Handshake()
	if headerErr, isHeaderErr := errors.AsType[tls.RecordHeaderError](err); isHeaderErr && headerErr.Conn != nil {
		_, _ = io.WriteString(c, plainHTTPResponse)
	}
	if err != nil {
		s.config.Logger.Debug("TLS handshake failed", "client", c.RemoteAddr(), "error", err)
		return nil, false
	}
	c.endRequest()
	return secure, c.SetDeadline(time.Time{}) == nil
}
