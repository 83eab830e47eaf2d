// Package bandwidth shares a process's links between traffic classes, without knowing their rates. The sender schedules
// its uplink, and the receiver protects its downlink with credits. docs/internals/bandwidth.md is the overview.
package bandwidth

import (
	"cmp"
	"fmt"
	"time"
)

// Class is the traffic class of a call, in both directions. Lower values are more urgent.
type Class uint8

// The traffic classes.
const (
	ClassControl Class = iota // small protocol messages
	ClassRead
	ClassStream // reads of streamed blobs
	ClassWrite
	ClassRepair
	ClassHandover
	ClassCount
)

var classNames = [ClassCount]string{"control", "read", "stream", "write", "repair", "handover"}

func (c Class) String() string {
	if c >= ClassCount {
		return fmt.Sprintf("class(%d)", uint8(c))
	}
	return classNames[c]
}

// GetLane returns the class that names the connection on which c travels. Bytes in the kernel block everything behind
// them, so most classes have their own. Repair and handover, which is all that nodes send each other, share one:
// credits keep those bytes few, and a handshake is expensive.
func (c Class) GetLane() Class { return min(max(c, ClassRead), ClassRepair) }

// UsesCredits reports whether the receiver paces c.
func (c Class) UsesCredits() bool { return c >= ClassWrite }

// Urgency orders outgoing data, lowest first.
type Urgency struct {
	Class    Class
	Priority int64
	// IndivisibleSize is 0, or the bytes that a fast uplink should take in one write; see indivisible.go. It affects no order.
	IndivisibleSize int
}

// Compare is negative if u goes before other.
func (u Urgency) Compare(other Urgency) int {
	return cmp.Or(cmp.Compare(u.Class, other.Class), cmp.Compare(u.Priority, other.Priority))
}

// Socket is what the kernel knows of one connection. No method blocks.
type Socket interface {
	// GetBacklog returns the written bytes that are queued for this host's link.
	GetBacklog() int
	// GetRoundTrip returns the smallest round-trip time seen, or 0 if it is unknown.
	GetRoundTrip() time.Duration
	// GetReadDelay returns how long ago the host received the bytes that were last read, or 0 if that is unknown. Only
	// the connection's reader calls it.
	GetReadDelay() time.Duration
}

func newStoppedTimer(callback func()) *time.Timer {
	timer := time.AfterFunc(time.Hour, callback)
	timer.Stop()
	return timer
}
