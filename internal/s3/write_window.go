package s3

import (
	"net/netip"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/base/fairbudget"
)

const (
	// minTimeout is the time after the end of its body from which an upload whose client has left may have timed out.
	minTimeout = time.Second
	// The window applies for windowDuration once a run of writes within about timeoutHorizon has minExcessTimeoutCount more
	// timeouts than other outcomes.
	windowDuration, timeoutHorizon = 30 * time.Second, 10 * time.Second
	writeRateHorizon               = time.Second
	minExcessTimeoutCount          = 16
	// targetWriteDuration and admissionTimeout together leave a client with a timeout of 2 s some slack.
	targetWriteDuration = 400 * time.Millisecond
	minWindowCount      = 16
	// windowCapacity is divided among the writes that fit into the window.
	windowCapacity = 1 << 20
)

// writeWindow bounds the queue of small writes at the cluster and the catalog while their clients time out. Those writes are
// still stored, so their retries would keep that queue long. A slow cluster alone refuses no write.
type writeWindow struct {
	shares fairbudget.Budget[netip.Addr]

	mutex                             sync.Mutex
	finishedCount, excessTimeoutCount ewma.DecayingValue
	endTime                           time.Time
}

// getWeight returns the part of windowCapacity that a new write takes, or 0 if the window does not apply. By Little's law, the
// window holds the writes that finish during targetWriteDuration.
func (w *writeWindow) getWeight(now time.Time) int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !now.Before(w.endTime) {
		return 0
	}
	writesPerSecond := w.finishedCount.GetValue(now, writeRateHorizon) / writeRateHorizon.Seconds()
	return windowCapacity / int64(min(max(writesPerSecond*targetWriteDuration.Seconds(), minWindowCount), maxHandlerCount))
}

func (w *writeWindow) countWrite(now time.Time, hasTimedOut bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.finishedCount.AddTerm(now, writeRateHorizon, 1)
	if !hasTimedOut {
		w.excessTimeoutCount.SetValue(now, max(w.excessTimeoutCount.GetValue(now, timeoutHorizon)-1, 0))
	} else if w.excessTimeoutCount.AddTerm(now, timeoutHorizon, 1) >= minExcessTimeoutCount {
		w.endTime = now.Add(windowDuration)
	}
}

// enterWriteWindow admits a small write, and counts its outcome at the end of its handler.
func (r *request) enterWriteWindow() error {
	window := &r.budgets.writeWindow
	if weight := window.getWeight(time.Now()); weight > 0 {
		if err := acquireShare(r, &window.shares, r.clientKey, weight); err != nil {
			return err
		}
	}
	r.handlerReleases = append(r.handlerReleases, func() {
		if r.isAdmitted {
			window.countWrite(time.Now(), !r.storeTime.IsZero() && time.Since(r.storeTime) >= minTimeout && r.socket.HasReceivedClose())
		}
	})
	return nil
}
