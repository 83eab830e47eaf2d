package bandwidth

import "time"

// journal/design/handover.md has the measurements behind these values.
const (
	// pacingShare scales the inferred rate. That rate is about a tenth too high behind a token bucket,
	// because its samples include bursts.
	pacingShare = 0.87
	// pacingSlack is how long before the link is idle a paced write may start. It covers late timers.
	pacingSlack = 2 * time.Millisecond
	// maxBurstTime is the most link time, beyond the kernel's backlog, for which earlier writes count.
	// It also bounds what an inferred rate that is too low can cost.
	maxBurstTime = 5 * time.Millisecond
	// readWindow is how long after a read the pacing continues.
	readWindow = time.Second
)

// burstPacer keeps repair and handover from using up the burst of a token bucket that shapes the uplink.
// The kernel has no backlog until the bucket is empty, so the backlog alone would leave reads no tokens.
// The pacer models a link of the inferred rate that has no burst, and lets those classes write when it is idle.
type burstPacer struct {
	isEnabled bool
	idleAt    time.Time // when the modelled link has sent everything
	readAt    time.Time // of the last write of ClassRead
}

func (p *burstPacer) addWrite(meter *backlogMeter, class Class, size int, now time.Time) {
	if class == ClassRead {
		p.readAt = now
	}
	busyTime := min(max(p.idleAt.Sub(now), 0), meter.getDrainTime(meter.size)+maxBurstTime)
	p.idleAt = now.Add(busyTime + getTransferTime(size, pacingShare*meter.rate))
}

func (p *burstPacer) isPaced(meter *backlogMeter, class Class, now time.Time) bool {
	return p.isEnabled && class >= ClassRepair && now.Sub(p.readAt) <= readWindow && meter.isLimited(now)
}

// getExcessSize returns the bytes that must drain before class may write, or at most 0 if it may now.
func (p *burstPacer) getExcessSize(meter *backlogMeter, class Class, now time.Time) int {
	if !p.isPaced(meter, class, now) {
		return 0
	}
	return int(p.idleAt.Sub(now.Add(pacingSlack)).Seconds() * meter.rate)
}

// SetPacing makes repair and handover leave the uplink's burst to reads, for about a tenth of their rate.
// It is off at first, and is meant for times when reads cannot avoid the nodes that send those classes.
func (u *Uplink) SetPacing(isEnabled bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.pacer.isEnabled = isEnabled
}
