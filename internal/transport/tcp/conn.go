// Package tcp provides sockets whose system calls bypass the Go scheduler, and that report the kernel's queues.
// An ordinary system call wakes the runtime's monitor thread whenever the process has been idle.
package tcp

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/wait"
)

// Conn is a TCP connection with one reader and any number of writers.
type Conn struct {
	net.Conn
	connection *net.TCPConn
	raw        syscall.RawConn

	// The callbacks are bound once, which saves an allocation per call.
	receive, send func(descriptor uintptr) bool

	input         []byte
	inputSize     int
	readErr       error
	hasTimestamps bool
	arrivalTime   time.Time

	// waitForEvent is nil except in RunPolledReader. It returns false once pollingStopped has been signalled.
	waitForEvent   func(struct{}) bool
	pollingStopped chan struct{}

	writeMutex sync.Mutex
	// batch holds the bytes that precede the next write. It is from bufferpool, or nil.
	batch      []byte
	isBatching bool
	output     output
	writeErr   error

	maxUnsentSize   int
	separatesWrites bool
}

// output is what one write has left to send.
type output struct {
	head, body []byte
	// isShared lets the kernel refer to the pages of body. With hasMore, it may hold back a partial segment.
	isShared, hasMore bool
	endsPacket        bool
}

func (o *output) consumeBytes(count int) {
	headCount := min(count, len(o.head))
	o.head, o.body = o.head[headCount:], o.body[count-headCount:]
}

func newConn(connection *net.TCPConn, maxUnpacedRoundTrip time.Duration) (*Conn, error) {
	c, err := WrapConn(connection)
	if err == nil {
		c.restorePacing(maxUnpacedRoundTrip)
	}
	return c, err
}

// WrapConn changes no option of connection. It closes connection if it fails.
func WrapConn(connection *net.TCPConn) (*Conn, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	c := &Conn{Conn: connection, connection: connection, raw: raw, pollingStopped: make(chan struct{}, 1)}
	c.receive, c.send = c.receiveInput, c.sendOutput
	return c, nil
}

// NetConn returns the underlying connection.
func (c *Conn) NetConn() net.Conn { return c.connection }

// Close closes the socket, and interrupts the reader and the writers.
func (c *Conn) Close() error {
	defer c.stopPolling()
	return c.connection.Close()
}

func (c *Conn) stopPolling() { wait.SendSignal(c.pollingStopped) }

// CloseWrite shuts down the sending side.
func (c *Conn) CloseWrite() error { return c.connection.CloseWrite() }

// controlSocket does nothing once the connection is closed.
func (c *Conn) controlSocket(control func(descriptor int)) {
	_ = c.raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
}

func (c *Conn) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	c.input = data
	err := c.raw.Read(c.receive)
	if c.input = nil; err != nil {
		return 0, &net.OpError{Op: "read", Net: "tcp", Addr: c.RemoteAddr(), Err: errors.Unwrap(err)}
	}
	return c.inputSize, c.readErr
}

func (c *Conn) receiveInput(descriptor uintptr) bool {
	c.inputSize, c.readErr = c.ReadAvailable(descriptor, c.input)
	return c.inputSize > 0 || c.readErr != nil
}

// NewInputWaiter returns a function that calls receive whenever there may be input, until receive returns true.
func (c *Conn) NewInputWaiter(receive func(descriptor uintptr) bool) func() error {
	isReceived := false
	control := func(descriptor uintptr) { isReceived = receive(descriptor) }
	return func() error {
		for c.waitForEvent != nil && c.waitForEvent(struct{}{}) {
			if err := c.raw.Control(control); err != nil || isReceived {
				return err
			}
		}
		return c.raw.Read(receive)
	}
}

// ReadAvailable is Read for the callback of NewInputWaiter. It returns 0 and nil if there is no input yet.
func (c *Conn) ReadAvailable(descriptor uintptr, data []byte) (count int, err error) {
	errno := syscall.EINTR
	for errno == syscall.EINTR {
		if c.hasTimestamps {
			count, c.arrivalTime, errno = receiveWithTime(int(descriptor), data)
		} else {
			count, errno = receiveBytes(int(descriptor), data, 0)
		}
	}
	switch {
	case errno == syscall.EAGAIN:
		return 0, nil
	case errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Addr: c.RemoteAddr(), Err: errno}
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

// HasPeerClosed reports whether the input has ended, and all of it was read.
func (c *Conn) HasPeerClosed() bool {
	isClosed := true
	c.controlSocket(func(descriptor int) {
		count, errno := receiveBytes(descriptor, make([]byte, 1), syscall.MSG_PEEK)
		isClosed = count <= 0 && errno != syscall.EAGAIN && errno != syscall.EINTR
	})
	return isClosed
}

// GetReadDelay returns how long ago the host received the bytes that were last read, or 0 if that is unknown. Only the
// reader calls it. The first call turns timestamps on.
func (c *Conn) GetReadDelay() time.Duration {
	if !c.hasTimestamps {
		c.hasTimestamps = true
		c.controlSocket(enableTimestamps)
	}
	if c.arrivalTime.IsZero() {
		return 0
	}
	return max(time.Since(c.arrivalTime), 0)
}

// Write sends data, or adds it to the batch.
func (c *Conn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.isBatching {
		c.batch = append(c.batch, data...)
	} else if err := c.writeOutput(output{body: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// BeginBatch makes Write collect its data, of about size bytes, until Flush or WriteBody.
func (c *Conn) BeginBatch(size int) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.isBatching = true; c.batch == nil {
		c.batch = bufferpool.GetTransient(size)[:0]
	}
}

// AppendToBatch adds data to the batch, and sends that before it would exceed maxSize. isFirst reports that the caller
// must arrange for a Flush, since the batch was empty.
func (c *Conn) AppendToBatch(data []byte, maxSize int) (isFirst bool, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(c.batch)+len(data) > maxSize {
		return false, c.writeOutput(output{body: data})
	}
	if isFirst = c.batch == nil; isFirst {
		c.batch = bufferpool.GetTransient(maxSize)[:0]
	}
	c.batch = append(c.batch, data...)
	return isFirst, c.writeErr
}

// Flush sends and ends the batch.
func (c *Conn) Flush() error { return c.WriteBody(nil, false, false) }

// TryFlush is Flush without blocking. Unless isComplete, the next write sends the rest first.
func (c *Conn) TryFlush() (isComplete bool, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.output = output{head: c.batch, endsPacket: c.separatesWrites}
	if err := c.raw.Control(func(descriptor uintptr) { c.sendOutput(descriptor) }); err != nil {
		c.writeErr = err
	}
	if c.batch = c.batch[:copy(c.batch, c.output.head)]; len(c.batch) == 0 {
		bufferpool.Put(c.batch)
		c.batch = nil
	}
	c.output, c.isBatching = output{}, false
	return c.batch == nil, c.writeErr
}

// WriteBody sends the batch and body together, and ends the batch. With isShared the kernel does not copy body, but
// refers to its pages for an unknown time, so they must never be written again. hasMore promises another write, or
// WaitUntilSent.
func (c *Conn) WriteBody(body []byte, isShared, hasMore bool) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.writeOutput(output{body: body, isShared: isShared, hasMore: hasMore})
}

// writeOutput blocks until the kernel has the batch and next. The caller holds writeMutex. A failure is permanent,
// since a part of the bytes may have been sent.
func (c *Conn) writeOutput(next output) error {
	c.output, c.output.head, c.output.endsPacket = next, c.batch, c.separatesWrites
	if c.writeErr == nil && len(c.batch)+len(next.body) > 0 {
		if err := c.raw.Write(c.send); err != nil {
			c.writeErr = err
		}
	}
	bufferpool.Put(c.batch)
	c.output, c.batch, c.isBatching = output{}, nil, false
	return c.writeErr
}

// sendOutput returns false if the socket has no room for the rest.
func (c *Conn) sendOutput(descriptor uintptr) bool {
	for len(c.output.head)+len(c.output.body) > 0 && c.writeErr == nil {
		switch count, errno := sendBytes(int(descriptor), &c.output); errno {
		case 0:
			c.output.consumeBytes(count)
		case syscall.EAGAIN:
			return false
		case syscall.EINTR:
		default:
			c.writeErr = &net.OpError{Op: "write", Net: "tcp", Addr: c.RemoteAddr(), Err: errno}
		}
	}
	return true
}

// SeparateWrites keeps the kernel from merging queued writes into one offloaded packet. A shaper splits a packet that
// exceeds its burst into single segments, each of which wakes the receiver. It precedes the first write, and needs Linux.
func (c *Conn) SeparateWrites() { c.separatesWrites = true }

// SetMaxUnsentSize makes writes wait while the kernel has size bytes that it has not yet sent. It needs Linux.
func (c *Conn) SetMaxUnsentSize(size int) {
	c.maxUnsentSize = size
	c.controlSocket(func(descriptor int) { setMaxUnsentSize(descriptor, size) })
}

// WaitUntilSent blocks while the kernel has size bytes or more to send, at most until the write deadline. It needs
// Linux.
func (c *Conn) WaitUntilSent(size int) error {
	return c.raw.Write(func(descriptor uintptr) bool { return checkSent(int(descriptor), size, c.maxUnsentSize) })
}

// GetUnsentSize returns the written bytes that the kernel has yet to send, or 0 if that is unknown.
func (c *Conn) GetUnsentSize() (size int) {
	c.controlSocket(func(descriptor int) { size = getUnsentSize(descriptor) })
	return size
}

// GetBacklog returns the written bytes that wait for this host's link, or 0 if that is unknown.
func (c *Conn) GetBacklog() (size int) {
	c.controlSocket(func(descriptor int) { size = getBacklog(descriptor) })
	return size
}

// GetUnacknowledgedSize returns the written bytes that the peer's host has not confirmed, or 0 if that is unknown.
func (c *Conn) GetUnacknowledgedSize() (size int) {
	c.controlSocket(func(descriptor int) { size = getUnacknowledgedSize(descriptor) })
	return size
}

// GetRoundTrip returns the smallest round-trip time seen, or 0 if it is unknown.
func (c *Conn) GetRoundTrip() (roundTrip time.Duration) {
	c.controlSocket(func(descriptor int) { roundTrip = getRoundTrip(descriptor) })
	return roundTrip
}
