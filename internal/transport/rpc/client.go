package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/transport/bandwidth"
)

const (
	// maxClientCalls limits the open calls on one connection.
	maxClientCalls = 4096
	// maxIncompleteSize limits the reply parts that one connection is reassembling.
	maxIncompleteSize = 4 * MaxMessageSize
)

var errSecondPart = errors.New("rpc: the reply has more than one part")

// PendingCall is a call that Start has begun.
type PendingCall struct {
	client        *clientConnection // nil if the call failed in Start
	receiver      Receiver
	incoming      incomingMessage
	receivedBytes *atomic.Int64

	// The connection's mutex guards the fields below.
	outbox         outbox
	incompleteSize int // this call's share of clientConnection.incompleteSize
	receivedSize   int
	isDelivering   bool      // OnPart is running, so the reader calls OnDone
	sentTime       time.Time // connection.sendTime after the last byte of the request
	isDone         bool
	err            error
}

// Start begins a call and never blocks. Every outcome goes to receiver.
func (e *Endpoint) Start(target Target, request Request, receiver Receiver) *PendingCall {
	call := &PendingCall{receiver: receiver, receivedBytes: request.ReceivedBytes}
	if err := e.startCall(call, target, request); err != nil {
		go receiver.OnDone(err)
	} else if request.SendProgress != nil {
		request.SendProgress.call.Store(call)
	}
	return call
}

func (e *Endpoint) startCall(call *PendingCall, target Target, request Request) error {
	first := frame{kind: frameRequest, method: request.Method, class: request.Class, priority: request.Priority}
	message := newOutgoingMessage(first, request.Header, request.Payload)
	if message.remainingSize > MaxMessageSize {
		return fmt.Errorf("%w: the request has %d bytes", ErrTooLarge, message.remainingSize)
	}
	if request.Class >= bandwidth.ClassCount {
		return fmt.Errorf("rpc: request has the unknown class %d", request.Class)
	}
	if request.Class == ClassRead {
		e.uploadPacer.MarkRead()
	}
	key := e.getRouteKey(target, request.Class)
	key.index = cmp.Or(key.index, request.ConnectionIndex)
	client, err := e.getClient(key, request.SkipsBackoff)
	if err != nil {
		return err
	}
	return client.addCall(call, message, request.maxInlineCallCount)
}

// Cancel ends the call with context.Canceled, unless it has ended. The request's memory is not read
// after Cancel returns, but a part that is being delivered may still arrive.
func (p *PendingCall) Cancel() {
	if p.client != nil {
		p.client.abortCall(p, context.Canceled)
	}
}

// GetReceivedSize returns the bytes in the frames of the reply that have begun to arrive.
func (p *PendingCall) GetReceivedSize() int {
	if p.client == nil {
		return 0
	}
	p.client.mutex.Lock()
	defer p.client.mutex.Unlock()
	return p.receivedSize
}

// Call performs a call whose reply has at most one part.
func (e *Endpoint) Call(ctx context.Context, target Target, request Request) (Part, error) {
	if err := ctx.Err(); err != nil {
		return Part{}, err
	}
	receiver := &singlePartReceiver{done: make(chan error, 1)}
	call := e.Start(target, request, receiver)
	select {
	case err := <-receiver.done:
		if err != nil {
			return Part{}, err
		}
		if receiver.partCount > 1 {
			return Part{}, errSecondPart
		}
		return receiver.part, nil
	case <-ctx.Done():
		call.Cancel()
		return Part{}, ctx.Err()
	}
}

type singlePartReceiver struct {
	part      Part
	partCount int
	done      chan error
}

func (r *singlePartReceiver) OnPart(part Part) {
	r.part.Release()
	r.part = part
	r.partCount++
}

func (r *singlePartReceiver) OnDone(err error) { r.done <- err }

// clientConnection is the dialing side of a connection.
type clientConnection struct {
	connection
	hasAnswered bool // only the reader uses it

	// The connection's mutex guards the fields below.
	calls          map[uint32]*PendingCall
	lastCallID     uint32
	sentClock      uint32 // the latest of queueClock
	incompleteSize int
	refusal        error // what new calls fail with while there is no usable conn
}

func newClientConnection(e *Endpoint, key routeKey) *clientConnection {
	c := &clientConnection{calls: map[uint32]*PendingCall{}}
	c.endpoint, c.side, c.maxIdleTicks, c.lane = e, c, clientIdleTicks, key.lane
	if key.index > 0 && key.lane == ClassHandover.GetLane() {
		c.maxIdleTicks = parallelIdleTicks
	}
	return c
}

func (c *clientConnection) getCallCount() int { return len(c.calls) }

func (c *clientConnection) onSent(callID uint32, _ frameKind) {
	if c.lane.UsesCredits() {
		c.calls[callID].sentTime = c.sendTime
	}
}

func (c *clientConnection) addCall(call *PendingCall, request outgoingMessage, maxInlineCallCount int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refusal != nil && (c.conn == nil || c.err != nil) {
		return c.refusal
	}
	if len(c.calls) >= maxClientCalls {
		return ErrOverloaded
	}
	for c.lastCallID++; c.calls[c.lastCallID] != nil; {
		c.lastCallID++
	}
	call.client, call.outbox = c, outbox{callID: c.lastCallID, urgency: bandwidth.Urgency{Class: request.next.class, Priority: request.next.priority}}
	request.next.callID = c.lastCallID
	c.calls[c.lastCallID] = call
	c.idleTicks = 0
	if hasTimePriority(request.next.class, request.next.priority) {
		c.queueClock()
	}
	if c.pushMessage(&call.outbox, request); len(c.calls) <= maxInlineCallCount {
		c.writeInline()
	} else {
		c.startWriter()
	}
	return nil
}

// finishCall ends call, and reports whether the caller must call OnDone after unlocking the mutex.
func (c *clientConnection) finishCall(call *PendingCall, err error) bool {
	if call.isDone {
		return false
	}
	call.isDone, call.err = true, err
	delete(c.calls, call.outbox.callID)
	c.dropMessages(&call.outbox)
	c.setIncompleteSize(call, 0)
	return !call.isDelivering
}

func (c *clientConnection) setIncompleteSize(call *PendingCall, size int) {
	c.incompleteSize += size - call.incompleteSize
	call.incompleteSize = size
}

// abortCall ends call with err and tells the server.
func (c *clientConnection) abortCall(call *PendingCall, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	needsCancelFrame := !call.isDone && call.outbox.hasStarted
	if c.finishCall(call, err) {
		go call.receiver.OnDone(err)
	}
	if needsCancelFrame {
		c.isAwaited = true
		c.sendControl(frame{kind: frameCancel, callID: call.outbox.callID})
	}
}

// failCallsAndUnlock ends the open calls with err, and refuses new ones until a conn is usable.
func (c *clientConnection) failCallsAndUnlock(err error) {
	c.refusal = err
	var finished []*PendingCall
	for _, callID := range slices.Sorted(maps.Keys(c.calls)) {
		if call := c.calls[callID]; c.finishCall(call, err) {
			finished = append(finished, call)
		}
	}
	c.mutex.Unlock()
	for _, call := range finished {
		call.receiver.OnDone(err)
	}
}

func (c *clientConnection) handleFrame(reader *frameReader, f *frame) error {
	if f.kind != framePart && f.kind != frameData && f.kind != frameEnd {
		return fmt.Errorf("%w: a server sent a frame of kind %d", errProtocol, f.kind)
	}
	c.hasAnswered = true
	c.mutex.Lock()
	call := c.calls[f.callID]
	if call != nil {
		if call.receivedSize += f.bodySize; f.kind == framePart {
			c.setIncompleteSize(call, f.headerSize+f.payloadSize)
		}
	}
	isOverLimit := c.incompleteSize > maxIncompleteSize
	c.mutex.Unlock()
	if call == nil {
		return reader.discardBody(f)
	}
	switch {
	case f.kind != frameData && call.incoming.buffer != nil:
		return fmt.Errorf("%w: frame of kind %d interrupts a part of call %d", errProtocol, f.kind, f.callID)
	case f.kind == frameEnd:
		return c.handleEnd(reader, f, call)
	case isOverLimit:
		c.abortCall(call, ErrOverloaded)
		return reader.discardBody(f)
	case f.kind == framePart:
		call.incoming = newIncomingMessage(f)
	}
	if call.receivedBytes != nil {
		call.receivedBytes.Add(int64(f.bodySize))
	}
	part, isComplete, err := call.incoming.readFragment(reader.input, f)
	if isComplete {
		c.deliverPart(call, part)
	}
	return err
}

func (c *clientConnection) deliverPart(call *PendingCall, part Part) {
	c.mutex.Lock()
	c.setIncompleteSize(call, 0)
	isOpen := !call.isDone
	call.isDelivering = isOpen
	c.mutex.Unlock()
	if !isOpen {
		part.Release()
		return
	}
	call.receiver.OnPart(part)
	c.mutex.Lock()
	call.isDelivering = false
	isDone := call.isDone
	c.mutex.Unlock()
	if isDone {
		call.receiver.OnDone(call.err)
	}
}

func (c *clientConnection) handleEnd(reader *frameReader, f *frame, call *PendingCall) error {
	text := make([]byte, f.bodySize)
	if _, err := io.ReadFull(reader.input, text); err != nil {
		return err
	}
	var result error
	switch f.status {
	case statusError:
		result = &RemoteError{Message: string(text)}
	case statusOverloaded:
		result = ErrOverloaded
	}
	c.mutex.Lock()
	isFinished := c.finishCall(call, result)
	c.mutex.Unlock()
	if isFinished {
		call.receiver.OnDone(result)
	}
	return nil
}
