// Package rpc is the data plane's transport: multiplexed calls over authenticated byte streams.
// A call is one request and a sequence of reply parts. docs/internals/wire-format.md describes the frames.
package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/transport/bandwidth"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// MaxMessageSize limits the header and the payload together, of a request or a reply part.
const MaxMessageSize = 48 << 20

// Errors of a call, other than a *RemoteError or the error of its context.
var (
	// ErrUnavailable means that the target could not be dialed or that the connection failed.
	// The handler may or may not have run.
	ErrUnavailable = errors.New("rpc: peer is unavailable")
	// ErrRejected accompanies ErrUnavailable if the target proved its identity, but the connection ended before its first
	// reply. That is how a process refuses a revoked caller.
	ErrRejected = errors.New("no reply followed the handshake")
	// ErrOverloaded means that a limit on calls or buffered bytes was reached, at either end.
	ErrOverloaded = errors.New("rpc: too many calls or buffered bytes")
	// ErrRefused is for a Handler to return. Its caller gets ErrOverloaded, ahead of all queued replies unless a part of
	// its own has been written.
	ErrRefused = errors.New("rpc: the handler refused the call")
	// ErrTooLarge means that a message exceeds MaxMessageSize.
	ErrTooLarge = errors.New("rpc: message exceeds the size limit")
	// ErrClosed means that the local Endpoint was closed.
	ErrClosed = errors.New("rpc: endpoint is closed")
)

// RemoteError carries the text of the error that a Handler returned.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return "remote error: " + e.Message }

// Class is the traffic class of a call, in both directions.
type Class = bandwidth.Class

// The traffic classes, most urgent first.
const (
	ClassControl  = bandwidth.ClassControl
	ClassRead     = bandwidth.ClassRead
	ClassStream   = bandwidth.ClassStream
	ClassWrite    = bandwidth.ClassWrite
	ClassRepair   = bandwidth.ClassRepair
	ClassHandover = bandwidth.ClassHandover
)

// Target names a process and where it listens.
type Target struct {
	Role        identity.Role
	ID, Address string
}

// Request starts a call. Header and Payload must not change until the call ends.
type Request struct {
	Method uint8
	Class  Class
	// Priority orders calls within a class, lowest first. A read uses its start time, which the receiver translates to its clock.
	Priority int64
	Header   []byte
	// Payload is concatenated on the wire.
	Payload [][]byte
	// ReceivedBytes, unless nil, grows by the size of each frame of the reply as it arrives.
	ReceivedBytes *atomic.Int64
	// SendProgress may be nil.
	SendProgress *SendProgress
	// ConnectionIndex selects one of several connections to the target. It must be 0 in ClassHandover.
	ConnectionIndex int
	// SkipsBackoff dials at once after a failed dial. Concurrent calls still share one dial.
	SkipsBackoff bool

	// The caller writes the request if the connection then has at most maxInlineCallCount calls.
	maxInlineCallCount int
}

// Part is one reply message. Its receiver owns it.
type Part struct {
	Header, Payload []byte
	Report          QueueReport

	buffer []byte
}

// QueueReport is the state of the sender's uplink when it began to send a part. It is not verified.
type QueueReport struct {
	// QueuedBytes is the data of ClassRead that waited for other connections.
	QueuedBytes int
	// BytesPerSecond is the inferred rate, or 0 if the uplink is not limited.
	BytesPerSecond int
}

// Release recycles the memory of Header and Payload. It is optional, and allowed once per received
// part, copies of the struct included.
func (p Part) Release() { bufferpool.Put(p.buffer) }

// TakePayload returns the payload in a buffer from bufferpool, and empties the part. It copies only a small payload that
// follows a header.
func (p *Part) TakePayload() []byte {
	payload := p.buffer[:len(p.Payload)]
	if len(payload) > 0 && &payload[0] != &p.Payload[0] {
		copy(payload, p.Payload)
	}
	*p = Part{}
	return payload
}

// Receiver gets the replies to one call. Its methods must not block. They run one at a time, and
// never on the stack of Start or Cancel, so they may take a lock that is held around those.
type Receiver interface {
	OnPart(Part)
	// OnDone is called exactly once, last.
	OnDone(error)
}

// Handler serves one call, on its own goroutine. ctx ends when the caller cancels or disconnects.
// A returned error reaches the caller as a *RemoteError.
type Handler func(ctx context.Context, call *Call) error

// Network provides authenticated byte streams.
type Network interface {
	// Dial fails unless the process at address proves that it is expected.
	Dial(ctx context.Context, address string, expected identity.Peer) (Conn, error)
	Listen(address string) (Listener, error)
}

// Listener accepts connections without waiting for their handshakes.
type Listener interface {
	// Accept returns net.ErrClosed after Close.
	Accept() (Conn, error)
	Addr() net.Addr
	Close() error
}

// Conn is a byte stream with one reader and one writer. Close never blocks, and interrupts both.
type Conn interface {
	io.ReadWriteCloser
	// Authenticate completes the handshake and returns the process at the other end. An accepted
	// connection may be read and written only after it has succeeded.
	Authenticate(ctx context.Context) (identity.Peer, error)
	bandwidth.Socket
}
