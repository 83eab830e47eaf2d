package rpctest

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// windowSize is how many unread bytes block a writer, as socket buffers would.
	windowSize = 1 << 20
	// packetSize is the unit of delivery on a link with a rate.
	packetSize = 1500
)

type chunk struct {
	data          []byte
	departureTime time.Time
	arrivalTime   time.Time
}

// pipe is one direction of a connection.
type pipe struct {
	from, to    *host
	reverse     *pipe
	changed     *sync.Cond
	chunks      []chunk
	unreadSize  int
	isReset     bool
	writeClosed bool
	readClosed  bool
}

func (n *Network) newPipe(from, to *host) *pipe {
	p := &pipe{from: from, to: to, changed: sync.NewCond(&n.mutex)}
	n.pipes = append(n.pipes, p)
	return p
}

func (p *pipe) isFinished() bool { return p.isReset || p.writeClosed && p.readClosed }

func (p *pipe) resetConnection() {
	p.isReset, p.reverse.isReset = true, true
}

func (p *pipe) canDeliver() bool { return p.from.network.canDeliver(p.from.machine, p.to.machine) }

// waitUntil waits for a change of the pipe, or for deadline.
func (p *pipe) waitUntil(deadline time.Time) {
	timer := time.AfterFunc(time.Until(deadline), func() {
		p.changed.L.Lock()
		defer p.changed.L.Unlock()
		p.changed.Broadcast()
	})
	defer timer.Stop()
	p.changed.Wait()
}

// link is a FIFO of unlimited length.
type link struct {
	bytesPerSecond int // 0 is unlimited
	busyUntil      time.Time
}

// transmitBytes returns when size bytes that are queued at now will have passed.
func (l *link) transmitBytes(now time.Time, size int) time.Time {
	if l.bytesPerSecond == 0 {
		return now
	}
	l.busyUntil = wait.GetLaterTime(l.busyUntil, now).Add(time.Duration(size) * time.Second / time.Duration(l.bytesPerSecond))
	return l.busyUntil
}

func (p *pipe) pushChunks(data []byte) {
	now, delay := time.Now(), p.from.network.drawDelay()
	uplink, downlink := &p.from.machine.uplink, &p.to.machine.downlink
	p.unreadSize += len(data)
	p.changed.Broadcast()
	for len(data) > 0 {
		size := len(data)
		if uplink.bytesPerSecond > 0 || downlink.bytesPerSecond > 0 {
			size = min(size, packetSize)
		}
		departureTime := uplink.transmitBytes(now, size)
		arrivalTime := wait.GetLaterTime(departureTime, downlink.transmitBytes(now, size)).Add(delay)
		p.chunks, data = append(p.chunks, chunk{data[:size], departureTime, arrivalTime}), data[size:]
	}
}

type conn struct{ input, output *pipe }

func (c *conn) Authenticate(context.Context) (identity.Peer, error) { return c.input.from.peer, nil }

func (c *conn) Read(data []byte) (int, error) {
	p := c.input
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for {
		switch {
		case p.readClosed:
			return 0, net.ErrClosed
		case p.isReset:
			return 0, errReset
		case !p.canDeliver() || len(p.chunks) == 0 && !p.writeClosed:
			p.changed.Wait()
		case len(p.chunks) == 0:
			return 0, io.EOF
		case time.Now().Before(p.chunks[0].arrivalTime):
			p.waitUntil(p.chunks[0].arrivalTime)
		default:
			first := &p.chunks[0]
			count := copy(data, first.data)
			if first.data = first.data[count:]; len(first.data) == 0 {
				first.data, p.chunks = nil, p.chunks[1:]
			}
			p.unreadSize -= count
			p.changed.Broadcast()
			return count, nil
		}
	}
}

func (c *conn) Write(data []byte) (int, error) {
	p := c.output
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for {
		switch {
		case p.writeClosed:
			return 0, net.ErrClosed
		case p.isReset || p.readClosed && p.canDeliver() && p.reverse.canDeliver():
			return 0, errReset
		case p.unreadSize >= windowSize:
			p.changed.Wait()
		default:
			p.pushChunks(bytes.Clone(data))
			return len(data), nil
		}
	}
}

func (c *conn) GetBacklog() (size int) {
	p, now := c.output, time.Now()
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for index := len(p.chunks) - 1; index >= 0 && p.chunks[index].departureTime.After(now); index-- {
		size += len(p.chunks[index].data)
	}
	return size
}

func (c *conn) GetRoundTrip() time.Duration {
	n := c.input.from.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isProxied {
		return 0
	}
	return n.minDelay + n.maxDelay
}

func (c *conn) GetReadDelay() time.Duration {
	c.input.changed.L.Lock()
	defer c.input.changed.L.Unlock()
	return c.input.to.machine.readDelay
}

func (c *conn) Close() error {
	c.input.from.network.updateState(c.closeLocked)
	return nil
}

func (c *conn) closeLocked() {
	c.output.writeClosed, c.input.readClosed = true, true
	c.input.chunks = nil
}
