package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/transport/bandwidth"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// maxCopiedPartSize is the largest part that Send copies in order to return at once.
	maxCopiedPartSize = 64 << 10
	// maxOwnedSize limits the buffers that one connection holds for handlers that are not blocked.
	maxOwnedSize = 1 << 20
	// coalesceDelay is how long a part waits for the end of its call, to share a write with it.
	coalesceDelay = time.Millisecond
)

// Call is an incoming call. Header and Payload are valid until the handler returns.
type Call struct {
	Peer     identity.Peer
	Method   uint8
	Class    Class
	Priority int64
	Header   []byte
	Payload  []byte
	// FlushDelay, if the handler sets it, replaces the 1 ms for which a part may wait for further ones.
	FlushDelay time.Duration
	// RewritePart, if a wrapping Handler sets it, sees each reply part and returns the one to send.
	RewritePart func(header, payload []byte) (newHeader, newPayload []byte)

	server   *serverConnection
	usage    usage
	incoming incomingMessage

	// The connection's mutex guards the fields below.
	outbox      outbox
	cancel      context.CancelFunc // not nil while the handler runs
	isCancelled bool
	isBatched   bool
}

// IsConnectionClosed reports whether the connection of the call has ended. It remains valid after the handler has returned.
func (c *Call) IsConnectionClosed() bool {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	return c.server.err != nil
}

// Send sends one reply part, with payload concatenated. Its arguments may be reused once it returns.
// It blocks only for backpressure, and fails if the call was cancelled or the connection lost.
func (c *Call) Send(header []byte, payload ...[]byte) error {
	if c.RewritePart != nil {
		newHeader, newPayload := c.RewritePart(slices.Clone(header), slices.Concat(payload...))
		header, payload = newHeader, [][]byte{newPayload}
	}
	message := newOutgoingMessage(frame{kind: framePart, class: c.Class, callID: c.outbox.callID}, header, payload)
	if message.remainingSize > MaxMessageSize {
		return fmt.Errorf("%w: the part has %d bytes", ErrTooLarge, message.remainingSize)
	}
	s := c.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := c.checkOpen(); err != nil {
		return err
	}
	if message.remainingSize <= maxCopiedPartSize && s.ownedSize+message.remainingSize <= maxOwnedSize {
		message.copyContent()
		s.pushMessage(&c.outbox, message)
		s.flushAfter(cmp.Or(c.FlushDelay, coalesceDelay))
		return nil
	}
	s.pushMessage(&c.outbox, message)
	return c.waitUntilSent()
}

// Reply is one reply part for QueueParts.
type Reply struct{ Header, Payload []byte }

// QueueParts is Send for one or more parts, without a copy and without a timer: they wait for Flush or the handler's
// return, and their memory must never change. It takes ownership of buffer, which may be nil and returns to bufferpool
// after the last part.
func (c *Call) QueueParts(buffer []byte, parts ...Reply) error {
	for i, part := range parts {
		if c.RewritePart != nil {
			parts[i].Header, parts[i].Payload = c.RewritePart(slices.Clone(part.Header), slices.Clone(part.Payload))
		}
		if size := len(parts[i].Header) + len(parts[i].Payload); size > MaxMessageSize {
			return fmt.Errorf("%w: the part has %d bytes", ErrTooLarge, size)
		}
	}
	s := c.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := c.checkOpen(); err != nil {
		return err
	}
	for i, part := range parts {
		message := c.newReplyMessage(part)
		if i == len(parts)-1 {
			message.buffer = buffer
		}
		s.pushMessage(&c.outbox, message)
	}
	if s.ownedSize > maxOwnedSize && len(parts) > 0 {
		return c.waitUntilSent()
	}
	return nil
}

// Owner is a reference that keeps a payload unchanged. Release must not block, or use the Endpoint.
type Owner interface{ Release() }

// SendOwned is Send without a copy and without blocking, so owner must bound the memory. header must never change. It
// releases owner once the part is sent or dropped, also after an error.
func (c *Call) SendOwned(header, payload []byte, owner Owner) error {
	if c.RewritePart != nil {
		header, payload = c.RewritePart(slices.Clone(header), slices.Clone(payload))
	}
	message := c.newReplyMessage(Reply{header, payload})
	s := c.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := c.checkOpen()
	if message.remainingSize > MaxMessageSize {
		err = fmt.Errorf("%w: the part has %d bytes", ErrTooLarge, message.remainingSize)
	}
	if err != nil {
		owner.Release()
		return err
	}
	message.owner = owner
	s.pushMessage(&c.outbox, message)
	s.flushAfter(cmp.Or(c.FlushDelay, coalesceDelay))
	return nil
}

func (c *Call) newReplyMessage(part Reply) outgoingMessage {
	first := frame{kind: framePart, class: c.Class, callID: c.outbox.callID, headerSize: len(part.Header), payloadSize: len(part.Payload)}
	return outgoingMessage{next: first, current: part.Header, last: part.Payload, remainingSize: first.headerSize + first.payloadSize}
}

// waitUntilSent returns once the call's messages are sent or dropped. The caller holds the mutex.
func (c *Call) waitUntilSent() error {
	if c.outbox.done == nil {
		c.outbox.done = make(chan struct{})
	}
	done := c.outbox.done
	c.server.startWriter()
	c.server.mutex.Unlock()
	<-done
	c.server.mutex.Lock()
	return c.checkOpen()
}

// Flush starts writing the parts sent so far. Without it, a small part from Send waits for the
// handler's return, for up to FlushDelay.
func (c *Call) Flush() { c.server.flush() }

// MarkIndivisible lets a fast uplink take a large reply of ClassRead in one write, which saves its wake-ups. No reply on the
// same connection can then overtake it, and no cancellation shortens it. It must precede the first part.
func (c *Call) MarkIndivisible() {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	c.outbox.isIndivisible = c.Class == ClassRead
}

// JoinBatch is for a handler that will share an fsync with others, and so end when they do. Its reply then waits up to
// 1 ms for the others on its connection, to share a write with them.
func (c *Call) JoinBatch() {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	if !c.isBatched {
		c.isBatched = true
		c.server.batchedCount++
	}
}

func (c *Call) checkOpen() error {
	if c.isCancelled || c.cancel == nil || c.server.err != nil {
		return context.Canceled
	}
	return nil
}

// serverConnection is the accepting side of a connection.
type serverConnection struct {
	connection
	peer      identity.Peer
	peerState *peerState
	handler   Handler
	// calls holds a call until its last frame is taken, or it is cancelled and no handler runs.
	// The connection's mutex guards it.
	calls map[uint32]*Call
	// batchedCount is the running handlers that have called JoinBatch. The connection's mutex guards it.
	batchedCount int
}

func newServerConnection(e *Endpoint, peer identity.Peer, state *peerState, handler Handler) *serverConnection {
	s := &serverConnection{peer: peer, peerState: state, handler: handler, calls: map[uint32]*Call{}}
	s.endpoint, s.side, s.maxIdleTicks = e, s, serverIdleTicks
	if peer.Role == identity.RoleEdge {
		s.roundTripMeter = &roundTripMeter{}
	}
	return s
}

func (s *serverConnection) getCallCount() int { return len(s.calls) }

func (s *serverConnection) onSent(callID uint32, kind frameKind) {
	if kind == frameEnd {
		s.removeCall(s.calls[callID])
	}
}

func (s *serverConnection) removeCall(call *Call) {
	delete(s.calls, call.outbox.callID)
	s.peerState.releaseUsage(call.usage)
}

func (s *serverConnection) cancelCall(call *Call) {
	call.isCancelled = true
	s.dropMessages(&call.outbox)
	if call.cancel != nil {
		call.cancel()
	} else {
		s.removeCall(call)
	}
}

func (s *serverConnection) cancelAllCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, call := range s.calls {
		s.cancelCall(call)
	}
}

func (s *serverConnection) handleFrame(reader *frameReader, f *frame) error {
	call, err := s.resolveCall(f)
	if err != nil {
		return err
	}
	if call == nil {
		return reader.discardBody(f)
	}
	if f.kind == frameRequest {
		call.incoming = newIncomingMessage(f)
		if f.class == ClassRead {
			s.endpoint.uploadPacer.MarkRead()
			s.endpoint.pacer.Meter.AddSample(s.conn.GetReadDelay())
		}
	}
	request, isComplete, err := call.incoming.readFragment(reader.input, f)
	if isComplete {
		call.Header, call.Payload = request.Header, request.Payload
		ctx, cancel := context.WithCancel(context.Background())
		s.mutex.Lock()
		call.cancel = cancel
		s.mutex.Unlock()
		s.endpoint.goroutines.Go(func() {
			growStack()
			err := s.handler(ctx, call)
			cancel()
			request.Release()
			s.finishCall(call, err)
		})
	}
	return err
}

// resolveCall applies f to the set of calls, and returns the call that its body belongs to, if any.
func (s *serverConnection) resolveCall(f *frame) (*Call, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call := s.calls[f.callID]
	switch {
	case f.kind == frameData:
		return call, nil
	case f.kind == frameCancel:
		if call != nil {
			s.cancelCall(call)
		}
		return nil, nil
	case f.kind != frameRequest || call != nil || s.lane != ClassControl && s.lane != f.class.GetLane():
		return nil, fmt.Errorf("%w: a client sent an unexpected frame of kind %d for call %d", errProtocol, f.kind, f.callID)
	}
	s.lane = f.class.GetLane()
	amount := usage{callCount: 1, requestSize: f.headerSize + f.payloadSize}
	if !s.peerState.reserveUsage(amount) {
		s.sendControl(frame{kind: frameEnd, callID: f.callID, status: statusOverloaded})
		return nil, nil
	}
	if s.peerClock != 0 && hasTimePriority(f.class, f.priority) {
		f.priority = translatePriority(f.priority, s.peerClock, s.endpoint.now())
	}
	call = &Call{
		Peer: s.peer, Method: f.method, Class: f.class, Priority: f.priority,
		server: s, usage: amount,
		outbox: outbox{callID: f.callID, urgency: bandwidth.Urgency{Class: f.class, Priority: f.priority}, isReply: true},
	}
	s.calls[f.callID] = call
	return call, nil
}

// finishCall queues the end of the call. It writes on the handler's goroutine, which saves a hand-off.
func (s *serverConnection) finishCall(call *Call, result error) {
	end := outgoingMessage{next: frame{kind: frameEnd, class: call.outbox.urgency.Class, callID: call.outbox.callID}}
	if errors.Is(result, ErrRefused) {
		end.next.status = statusOverloaded
	} else if result != nil {
		text := result.Error()
		end.next.status, end.remainingSize = statusError, min(len(text), maxErrorSize)
		end.current = []byte(text[:end.remainingSize])
	}
	s.mutex.Lock()
	if call.cancel, call.Header, call.Payload = nil, nil, nil; call.isBatched {
		s.batchedCount--
	}
	if call.isCancelled || s.err != nil {
		s.removeCall(call)
		s.mutex.Unlock()
		return
	}
	if end.next.status == statusOverloaded && !call.outbox.hasStarted {
		s.cancelCall(call)
		s.sendControl(end.next)
		s.mutex.Unlock()
		return
	}
	s.pushMessage(&call.outbox, end)
	if call.isBatched && s.batchedCount > 0 {
		s.flushAfter(coalesceDelay)
		s.mutex.Unlock()
		return
	}
	isWriter := s.claimWriter()
	s.mutex.Unlock()
	if isWriter {
		s.writeFrames()
	}
}
