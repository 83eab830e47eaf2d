package admission

import (
	"context"
	"runtime"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
)

// maxRefusalDelay leaves a busy gateway 300 ms of the promised second to read the request and send the refusal.
const maxRefusalDelay = 700 * time.Millisecond

// DelayRefusal paces blind retries. It returns OverloadTimeout after arrivalTime, or up to maxRefusalDelay after it while
// other goroutines wait for a core.
//
// The scheduler has no priorities, so thousands of runnable refusals would delay every fetch, which closes the window and
// causes more refusals. Hence only one per core is runnable, and it first goes to the end of the run queue.
func (l *Limiter) DelayRefusal(ctx context.Context, arrivalTime time.Time) {
	wait.SleepUntil(ctx, arrivalTime.Add(OverloadTimeout))
	timer := time.NewTimer(time.Until(arrivalTime.Add(maxRefusalDelay)))
	defer timer.Stop()
	select {
	case l.refusalSlots <- struct{}{}:
		runtime.Gosched()
		<-l.refusalSlots
	case <-timer.C:
	case <-ctx.Done():
	}
}
