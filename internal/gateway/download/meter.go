package download

import (
	"cmp"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// meter reports the progress of one request to its node. It runs on the connection's goroutine, so a busy fetch does
// not distort the samples.
type meter struct {
	node       *node
	sendTime   time.Time
	isTransfer bool // it requests slivers
	// These fields are guarded by node.mutex.
	outstanding  *int // the node's counter of this request's class
	chargedBytes int
	hasPart      bool
	isFinished   bool
}

// startRequest charges the node for byteCount expected bytes, which is 0 for a status request.
func (m *meter) startRequest(target *node, now time.Time, class rpc.Class, byteCount int) {
	*m = meter{
		node: target, sendTime: now, isTransfer: byteCount > 0, outstanding: &target.readBytes, chargedBytes: byteCount,
	}
	if class == rpc.ClassStream {
		m.outstanding = &target.streamBytes
	}
	if !m.isTransfer {
		return
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	*m.outstanding += byteCount
	if target.transferCount++; target.transferCount == 1 {
		target.busyTime = now.Add(target.latency)
	}
}

// setExpectedBytes corrects the charge of a request that was sent before the size of the blob was known.
func (m *meter) setExpectedBytes(byteCount int) {
	m.node.mutex.Lock()
	defer m.node.mutex.Unlock()
	if m.isTransfer && !m.isFinished {
		*m.outstanding += byteCount - m.chargedBytes
		m.chargedBytes = byteCount
	}
}

func (m *meter) countPart(now time.Time, part rpc.Part) {
	n, payloadSize := m.node, len(part.Payload)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.arrivalTime, n.isStalled, n.report = now, false, part.Report
	if !m.hasPart {
		m.hasPart = true
		if m.outstanding == &n.readBytes { // The wait of a stream says nothing about that of other reads.
			n.responseTime = ewma.UpdateMean(n.responseTime, min(now.Sub(m.sendTime), requestTimeout), 1.0/16)
		}
		n.latency = min(now.Sub(m.sendTime), cmp.Or(n.latency, requestTimeout)*65/64+10*time.Microsecond)
	} else if m.isTransfer {
		receivedBytes := min(payloadSize, m.chargedBytes)
		m.chargedBytes -= receivedBytes
		*m.outstanding -= receivedBytes
		n.addSample(now, max(payloadSize, minSampleBytes))
	}
}

// finishRequest removes the request from the node's queue. If it was cut short, the time it waited counts as a sample.
func (m *meter) finishRequest(now time.Time, isCutShort bool) {
	if !m.isTransfer {
		return
	}
	n := m.node
	n.mutex.Lock()
	defer n.mutex.Unlock()
	*m.outstanding -= m.chargedBytes
	m.isFinished = true
	if !isCutShort && m.sendTime.After(n.suspicionEnd.Add(-suspicionTimeout)) {
		n.suspicionEnd = time.Time{}
	}
	if n.transferCount--; isCutShort && n.transferCount == 0 {
		n.addSample(now, 0)
	}
}
