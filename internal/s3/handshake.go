package s3

import (
	"container/list"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// maxHandshakeWait is how long a handshake waits for a core before its connection is closed.
const maxHandshakeWait = 5 * time.Second

var errHandshakeRefused = errors.New("the TLS handshake found no free core before its client left or timed out")

// handshakeSlots limits the TLS handshakes that compute, since they precede the admission of a request. The newest waiter is
// first: in a long queue, the oldest would finish just as its client times out and opens another connection.
type handshakeSlots struct {
	mutex     sync.Mutex
	freeCount int
	waiters   list.List // of chan struct{}, newest first
}

func (s *handshakeSlots) acquireSlot() (isAcquired bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeCount > 0 {
		s.freeCount--
		return true
	}
	granted := make(chan struct{}, 1)
	element := s.waiters.PushFront(granted)
	s.mutex.Unlock()
	select {
	case <-granted:
		isAcquired = true
	case <-time.After(maxHandshakeWait):
	}
	s.mutex.Lock()
	s.waiters.Remove(element)
	return isAcquired || len(granted) > 0
}

func (s *handshakeSlots) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if newest := s.waiters.Front(); newest != nil {
		s.waiters.Remove(newest).(chan struct{}) <- struct{}{}
	} else {
		s.freeCount++
	}
}

// newTLSListener takes a slot before the key exchange, and again before the signature if a HelloRetryRequest came between.
func newTLSListener(listener net.Listener, config *tls.Config, slots *handshakeSlots) net.Listener {
	limited := config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*handshakeConnection).acquireSlot()
	}
	limited.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if err := hello.Conn.(*handshakeConnection).acquireSlot(); err != nil {
			return nil, err
		}
		return config.GetCertificate(hello)
	}
	return tls.NewListener(handshakeListener{listener, slots}, limited)
}

type handshakeListener struct {
	net.Listener
	slots *handshakeSlots
}

func (l handshakeListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &handshakeConnection{Conn: connection, slots: l.slots}, nil
}

// handshakeConnection releases its slot before it waits for the network.
type handshakeConnection struct {
	net.Conn
	slots   *handshakeSlots
	hasSlot atomic.Bool
}

func (c *handshakeConnection) acquireSlot() error {
	if c.hasSlot.Load() {
		return nil
	} else if !c.slots.acquireSlot() {
		return errHandshakeRefused
	}
	c.hasSlot.Store(true)
	if getLimitedConnection(c).HasReceivedClose() {
		return errHandshakeRefused // The alert releases the slot.
	}
	runtime.Gosched() // Established connections run between two handshakes.
	return nil
}

func (c *handshakeConnection) releaseSlot() {
	if c.hasSlot.Swap(false) {
		c.slots.releaseSlot()
	}
}

func (c *handshakeConnection) Read(buffer []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Read(buffer)
}

func (c *handshakeConnection) Write(content []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Write(content)
}

func (c *handshakeConnection) Close() error {
	c.releaseSlot()
	return c.Conn.Close()
}

// NetConn returns the wrapped connection.
func (c *handshakeConnection) NetConn() net.Conn { return c.Conn }
