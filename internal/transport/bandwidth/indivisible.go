package bandwidth

import "time"

// A whole copy in writes of quantumTime wakes its sender five to ten times, and idles the link whenever that sender waits
// for a core. So it is one indivisible write, which the kernel paces. Linux passes only about two packets of a socket to
// the device's queue at a time, so the small writes of other sockets still overtake it. See journal/design/read-cost.md.

// minIndivisibleRate, in bytes per second, is the slowest link that takes an indivisible write. A slower shaper, whose burst is
// typically 4 ms, would split the kernel's packets of 64 KiB into single segments, each of which wakes the receiver.
const minIndivisibleRate = 15e6

// isIndivisible reports whether the next write for head may exceed the quantum of a limited link.
func (u *Uplink) isIndivisible(head Urgency, now time.Time) bool {
	return head.IndivisibleSize > 0 && u.meter.rate >= minIndivisibleRate && u.meter.isLimited(now)
}

// getOvertakenSize returns the backlog of other connections' indivisible writes that the write of s for head does not wait for.
func (u *Uplink) getOvertakenSize(s *Sender, head Urgency) int {
	if head.IndivisibleSize > 0 || head.Class > ClassRead {
		return 0
	}
	return u.meter.getIndivisibleSize(&s.backlog)
}

// getIndivisibleSize returns the part of size that is on sockets whose last write was indivisible. excluded may be nil.
func (m *backlogMeter) getIndivisibleSize(excluded *socketBacklog) (size int) {
	for _, backlog := range m.sockets {
		if backlog.isIndivisible && !backlog.isStuck && backlog != excluded {
			size += backlog.size
		}
	}
	return size
}

// MeasureIndivisibleBacklog returns the bytes of indivisible writes that the kernel still holds for the link.
func (u *Uplink) MeasureIndivisibleBacklog() int {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.meter.getIndivisibleSize(nil) > 0 {
		u.measureBacklog(time.Now())
	}
	return u.meter.getIndivisibleSize(nil)
}
