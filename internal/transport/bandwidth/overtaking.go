package bandwidth

import (
	"slices"
	"time"
)

const (
	// overtakingWindow is how long queues count as separate after a write has overtaken earlier bytes.
	overtakingWindow = time.Second
	// probeInterval separates the writes that may try to overtake. Each adds one quantum to a shared queue.
	probeInterval = 20 * time.Millisecond
)

// overtakingDetector finds out whether the kernel's backlog is one queue. It is not if the host keeps a queue per flow
// or per receiver, and then an upload to one node must not wait for that to a slower one.
type overtakingDetector struct {
	overtakingTime, probeTime time.Time
}

// mayOvertake reports whether a write of class waits only for its own connection's bytes of that class. Only uploads
// do, since the other classes leave from nodes, where a wrong guess would put their bytes before those of reads.
func (d *overtakingDetector) mayOvertake(class Class, now time.Time) bool {
	return d.hasSeparateQueues(class, now) || class == ClassWrite && now.Sub(d.probeTime) >= probeInterval
}

// hasSeparateQueues is mayOvertake without the probes.
func (d *overtakingDetector) hasSeparateQueues(class Class, now time.Time) bool {
	return class == ClassWrite && now.Sub(d.overtakingTime) < overtakingWindow
}

// checkWrite follows a measurement at the end of the write of written, which began at startTime.
func (d *overtakingDetector) checkWrite(meter *backlogMeter, written *socketBacklog, startTime, now time.Time) {
	isEarlier := func(other *socketBacklog) bool { return other.writeTime.Before(startTime) && !other.isStuck }
	if written.size == 0 && now.Sub(startTime) < minTimerDelay && slices.ContainsFunc(meter.sockets, isEarlier) {
		d.overtakingTime = now
	}
}
