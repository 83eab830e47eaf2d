package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

// journal/design/index-sync.md has the measurements behind these values.
const (
	// A table is written at minTableRate bytes/s, or at maxWriteAmplification times the rate of the WAL if that is more.
	minTableRate          = 4 << 20
	maxWriteAmplification = 32
	// logRateWindow is the time constant with which the rate of the WAL decays.
	logRateWindow = 5 * time.Second
	// A shorter pause than minTablePause is skipped, because a timer would exceed it.
	minTablePause = time.Millisecond
)

// tablePacer spreads Pebble's flushes and compactions over the time until the next are due. All nodes receive the same
// records, so they flush together, and at full speed that delays reads on every shard at once.
type tablePacer struct {
	// isEnabled is false while Open waits for a flush.
	isEnabled atomic.Bool

	mutex    sync.Mutex
	logBytes ewma.DecayingValue
}

// addLogBytes counts a write of size bytes to the WAL, and returns its current rate in bytes/s.
func (p *tablePacer) addLogBytes(size int) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.logBytes.AddTerm(time.Now(), logRateWindow, float64(size)) / logRateWindow.Seconds()
}

// getPause returns the delay that follows a write of size bytes to a table.
func (p *tablePacer) getPause(size int) time.Duration {
	rate := max(minTableRate, maxWriteAmplification*p.addLogBytes(0))
	if pause := time.Duration(float64(size) / rate * float64(time.Second)); pause >= minTablePause && p.isEnabled.Load() {
		return pause
	}
	return 0
}
