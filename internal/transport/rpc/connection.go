package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/transport/bandwidth"
)

// Timeouts count ticks instead of elapsed time, so a process that was paused does not time its peers out.
const (
	tickInterval = time.Second
	// silenceTicks is how long a connection with open calls may receive nothing.
	silenceTicks = 10
	// stallTicks is how long one write may block, or wait for credit.
	stallTicks = 60
	// clientIdleTicks is how long a connection stays open without calls. The server waits longer, so
	// that its close does not race with a new call.
	clientIdleTicks = 300
	serverIdleTicks = 2 * clientIdleTicks
	// parallelIdleTicks applies to the further connections of a fast handover. Below silenceTicks, a connection with
	// open calls to a paused peer would count as idle.
	parallelIdleTicks = silenceTicks
)

var errIdle = errors.New("connection is idle")

// side is the client's or the server's half of the protocol.
type side interface {
	// handleFrame consumes the body of f. It runs on the reader, without the connection's mutex.
	handleFrame(reader *frameReader, f *frame) error
	// getCallCount and onSent run with the connection's mutex held.
	getCallCount() int
	onSent(callID uint32, kind frameKind)
}

// connection is the state that both sides share. One goroutine reads; a writer exists only while
// there is something to write.
type connection struct {
	endpoint     *Endpoint
	side         side
	maxIdleTicks int
	// sharesThreads is for the many connections on which a gateway receives slivers.
	sharesThreads bool
	hasReceived   atomic.Bool // since the last tick
	peerClock     uint32      // the latest result of encodeClock from the peer, or 0; only the reader uses it
	sender        bandwidth.Sender
	receiver      bandwidth.Receiver
	// roundTripMeter is nil unless a proxy may end the TCP connection. Only the reader uses it.
	roundTripMeter *roundTripMeter

	mutex      sync.Mutex
	conn       Conn  // nil while dialing
	err        error // why the connection was closed
	lane       Class // the server learns it from the first request
	control    []byte
	queue      []*outbox // calls with unsent messages, by urgency and then by arrival
	ownedSize  int       // of the buffers of queued messages
	isWriting  bool
	isWaiting  bool // for the uplink
	flushTimer *time.Timer
	isDelayed  bool // flushTimer is running
	hasSent    bool // since the last tick
	isAwaited  bool // a ping was sent or a call cancelled, perhaps because the peer is dead, and nothing has arrived since

	queuedSize     int // unsent bytes of messages
	queuedReadSize int // this connection's share of Endpoint.queuedReadSize
	admittedSize   int // unsent bytes that the UploadPacer has admitted
	// Offsets count the body bytes of messages since the connection began.
	sentOffset, creditOffset, announcedOffset int64
	announcedClass                            Class
	// grantSizes has the bytes that the last two credits have added.
	grantSizes [2]int64
	// sendTime is when a lane with credits last sent body bytes.
	sendTime time.Time

	silentTicks, stalledTicks, creditTicks, idleTicks int
}

// Read records progress, so that a large frame on a slow link does not count as silence.
func (c *connection) Read(data []byte) (int, error) {
	count, err := c.conn.Read(data)
	if !c.hasReceived.Load() {
		c.hasReceived.Store(true)
	}
	return count, err
}

// run serves conn until it fails, and returns the first cause.
func (c *connection) run(conn Conn) error {
	runReader := func(read func()) { read() }
	if secure, isTLS := conn.(*tlsConn); isTLS && c.sharesThreads {
		runReader = secure.enablePolling()
	}
	c.mutex.Lock()
	c.conn, c.control = conn, []byte(preface)
	c.sender.Socket, c.sender.Resume = conn, c.writeOnCaller
	c.receiver.Socket, c.receiver.SendCredit = conn, c.sendCredit
	if !c.endpoint.addConnection(c) {
		c.closeLocked(ErrClosed)
	}
	c.startWriter()
	c.mutex.Unlock()

	var err error
	runReader(func() { err = c.readFrames(&frameReader{input: c}) })
	c.endpoint.removeConnection(c)
	c.endpoint.downlink.RemoveReceiver(&c.receiver)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(err)
	return c.err
}

func (c *connection) readFrames(reader *frameReader) error {
	err := reader.readPreface()
	var f frame
	var previousOffset int64 // of the latest frameProgress
	for err == nil {
		if f, err = reader.readFrame(); err != nil {
			break
		}
		c.endpoint.receivedBytes[f.class].Add(float64(f.getWireSize()))
		switch f.kind {
		case frameKeepalive:
			c.peerClock = cmp.Or(f.callID, c.peerClock)
			if c.roundTripMeter != nil {
				c.roundTripMeter.addAnswer(c.conn)
			}
		case framePing:
			c.mutex.Lock()
			c.sendControl(frame{kind: frameKeepalive})
			c.mutex.Unlock()
		case frameProgress:
			c.endpoint.downlink.HandleProgress(&c.receiver, bandwidth.Progress{
				Class: f.class, Offset: f.offset, QueuedSize: f.queuedSize, SendTime: f.sentAt, LocalDelay: f.localDelay,
				ProxiedRoundTrip: c.measureProxiedRoundTrip(),
			})
			if f.class >= ClassRepair {
				c.endpoint.pacer.AddReport(f.coreDelay)
				c.endpoint.pacer.Meter.AddBackgroundWrite(int(min(max(f.offset-previousOffset, 0), bandwidth.MaxWriteSize)))
			}
			previousOffset = f.offset
		case frameCredit:
			c.mutex.Lock()
			if f.offset > c.creditOffset {
				c.grantSizes = [2]int64{c.grantSizes[1], f.offset - c.creditOffset}
				c.creditOffset, c.creditTicks = f.offset, 0
			}
			if c.queuedSize > 0 && !c.isWaiting {
				c.startWriter()
			}
			c.mutex.Unlock()
		default:
			err = c.side.handleFrame(reader, &f)
		}
	}
	return err
}

// closeLocked stops the connection. Its reader then ends the open calls.
func (c *connection) closeLocked(cause error) {
	if c.err != nil {
		return
	}
	c.err = cause
	c.stopFlushTimer()
	if c.isWaiting {
		c.endpoint.uplink.WithdrawRequest(&c.sender)
	}
	for len(c.queue) > 0 {
		c.dropMessages(c.queue[len(c.queue)-1])
	}
	if c.conn != nil {
		c.conn.Close()
	}
}

// checkTimeouts runs once per tick. While calls are open, each side sends at least every other tick.
func (c *connection) checkTimeouts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isBusy := c.side.getCallCount() > 0
	c.idleTicks++
	if c.hasReceived.Swap(false) {
		c.silentTicks, c.idleTicks = 0, 0
		c.isAwaited = false
	} else if isBusy || c.isAwaited {
		c.silentTicks++
	}
	if c.isWriting {
		c.stalledTicks++
	}
	if c.creditTicks++; c.queuedSize == 0 || c.getSendableSize() > 0 {
		c.creditTicks = 0
	}
	switch {
	case c.silentTicks > silenceTicks:
		c.closeLocked(fmt.Errorf("received nothing for %v", silenceTicks*tickInterval))
	case c.stalledTicks > stallTicks:
		c.closeLocked(fmt.Errorf("a write blocked for %v", stallTicks*tickInterval))
	case c.idleTicks > c.maxIdleTicks:
		c.closeLocked(errIdle)
	case c.creditTicks > stallTicks:
		c.closeLocked(fmt.Errorf("received no credit for %v", stallTicks*tickInterval))
	case c.isAwaited && c.silentTicks > 1 && !c.isWriting:
		c.sendControl(frame{kind: framePing})
	case isBusy && !c.hasSent && !c.isWriting:
		c.sendControl(frame{kind: frameKeepalive})
	}
	c.hasSent = false
}

func isOrderlyClose(err error) bool {
	return errors.Is(err, errIdle) || errors.Is(err, ErrClosed) || errors.Is(err, io.EOF)
}
