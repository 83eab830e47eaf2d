package bandwidth

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
)

// journal/design/uploads-beside-reads.md has the measurements behind these values.
const (
	// uploadIdleShare is the share of the cores' time that uploads leave idle beside reads. Handover would fill a larger one.
	uploadIdleShare = 0.12
	// uploadControlInterval is the shortest time over which the idle share is measured. Linux counts it in steps of 10 ms.
	uploadControlInterval = 50 * time.Millisecond
	// The rate changes by at most maxUploadRateStep of itself in one interval.
	maxUploadRateStep = 0.5
	// Each call of a read extends the pacing by pacingTimePerRead, to at most readMemoryTime from now. So uploads lose
	// time in proportion to the reads that gain, and little beside a few reads on cores that other programs keep busy.
	pacingTimePerRead = 2 * time.Millisecond
	readMemoryTime    = time.Second
	// minUploadRatePerThread, in bytes/s for each of GOMAXPROCS, takes about 1% of the cores. While uploads wait, it
	// doubles in each uploadFloorDoublingTime, up to maxUploadFloorFactor times. That is also the initial rate.
	minUploadRatePerThread  = 500e3
	uploadFloorDoublingTime = 2 * time.Second
	maxUploadFloorFactor    = 16
	// standingQueueTime exceeds a short burst of reads, and is within the time in which the minimum rises.
	standingQueueTime = 5 * time.Second
	// maxUploadWaitTime overrides the rate, because a connection sends no keepalive while its writer waits.
	maxUploadWaitTime = time.Second
	// An unused rate accumulates up to uploadBurstSize, so an occasional small upload does not wait.
	uploadBurstSize = 3 << 20
)

// UploadPacer spaces the writes of uploads so that the cores keep an idle share of uploadIdleShare while this process
// handles reads. It applies to the sender, where all receivers of an upload slow down alike. It is safe for concurrent use.
type UploadPacer struct {
	// ReadIdleTime is that of CoreMeter. If it is nil or returns 0, nothing is paced.
	ReadIdleTime func() time.Duration

	newReadCount atomic.Int64 // since sampleTime

	mutex sync.Mutex
	// rate is in bytes/s, or 0 if there is no limit. Each write counts as CallCost more bytes than it has.
	rate float64
	// A write may start once admittedCost has reached the requestedCost of the writes before it.
	requestedCost, admittedCost float64
	sampleCost                  float64 // the lower of the two at sampleTime
	wasLimiting                 bool    // a write has waited since sampleTime
	// floorSeconds rises while writes wait, and falls as fast otherwise.
	floorSeconds           float64
	idleTime               time.Duration
	sampleTime, updateTime time.Time
	pacingEndTime          time.Time
	waitTime               time.Time // when a write last had to wait
}

// MarkRead records that the process sends or serves a read.
func (p *UploadPacer) MarkRead() {
	if p.newReadCount.Load() < int64(readMemoryTime/pacingTimePerRead) {
		p.newReadCount.Add(1)
	}
}

// WaitForWrite returns when size bytes may be written, in the order of the calls, or when ctx ends.
func (p *UploadPacer) WaitForWrite(ctx context.Context, size int) {
	if p.ReadIdleTime == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateState()
	precedingCost, startTime := p.requestedCost, p.updateTime
	p.requestedCost += float64(size + CallCost)
	for p.rate > 0 && p.admittedCost < precedingCost && ctx.Err() == nil {
		p.wasLimiting, p.waitTime = true, p.updateTime
		delay := getTransferTime(int(precedingCost-p.admittedCost), p.rate)
		p.mutex.Unlock()
		wait.Sleep(ctx, min(max(delay, minTimerDelay), uploadControlInterval))
		p.mutex.Lock()
		if p.updateState(); p.updateTime.Sub(startTime) >= maxUploadWaitTime {
			p.admittedCost = max(p.admittedCost, precedingCost)
		}
	}
}

// GetLimit returns the bytes per second that busy cores leave to waiting uploads, or 0 if none waits.
func (p *UploadPacer) GetLimit() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.updateState(); p.admittedCost >= p.requestedCost {
		return 0
	}
	return p.rate
}

// HasStandingQueue reports whether writes have mostly waited for at least standingQueueTime.
func (p *UploadPacer) HasStandingQueue() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateState()
	return p.floorSeconds >= standingQueueTime.Seconds()
}

// HasDelayedSince reports whether any write has had to wait since startTime.
func (p *UploadPacer) HasDelayedSince(startTime time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.waitTime.Before(startTime)
}

func (p *UploadPacer) updateState() {
	now := time.Now()
	if p.rate == 0 {
		p.admittedCost = p.requestedCost + uploadBurstSize
	} else {
		p.admittedCost = min(p.admittedCost+p.rate*now.Sub(p.updateTime).Seconds(), p.requestedCost+uploadBurstSize)
	}
	p.updateTime = now
	if elapsed := now.Sub(p.sampleTime); elapsed >= uploadControlInterval && p.ReadIdleTime != nil {
		p.updateRate(now, elapsed)
		p.sampleTime, p.sampleCost, p.wasLimiting = now, min(p.admittedCost, p.requestedCost), false
	}
}

func (p *UploadPacer) updateRate(now time.Time, elapsed time.Duration) {
	// The new reads pay for the elapsed time first. Otherwise those of a long time without uploads would add up.
	earnedTime := time.Duration(p.newReadCount.Swap(0)) * pacingTimePerRead
	p.pacingEndTime = now.Add(min(max(p.pacingEndTime.Sub(p.sampleTime), 0)+earnedTime-elapsed, readMemoryTime))
	previousIdleTime := p.idleTime
	if p.idleTime = 0; p.pacingEndTime.After(now) {
		p.idleTime = p.ReadIdleTime()
	}
	if p.idleTime == 0 || previousIdleTime == 0 {
		p.rate, p.floorSeconds = 0, 0
		return
	}
	minRate := minUploadRatePerThread * float64(runtime.GOMAXPROCS(0))
	initialRate, floor := maxUploadFloorFactor*minRate, minRate*math.Exp2(p.floorSeconds/uploadFloorDoublingTime.Seconds())
	usedRate := (min(p.admittedCost, p.requestedCost) - p.sampleCost) / elapsed.Seconds()
	idleShare := float64(p.idleTime-previousIdleTime) / float64(elapsed)
	factor := 1 + maxUploadRateStep*min(idleShare/uploadIdleShare-1, 1)
	if p.rate == 0 {
		p.rate = max(usedRate, initialRate)
	}
	switch {
	case factor < 1 && p.wasLimiting:
		p.rate *= factor
	case factor < 1:
		// An unused rate says nothing about the cores.
		p.rate = factor * min(p.rate, max(usedRate, initialRate))
	case p.wasLimiting || p.rate < initialRate:
		p.rate *= factor
	}
	if p.wasLimiting {
		p.floorSeconds = min(p.floorSeconds+min(elapsed, readMemoryTime).Seconds(), math.Log2(maxUploadFloorFactor)*uploadFloorDoublingTime.Seconds())
	} else {
		p.floorSeconds = max(p.floorSeconds-elapsed.Seconds(), 0)
	}
	p.rate = max(p.rate, floor)
}
