package daemon

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// journal/design/idle-node.md has the measurements behind these values.
const (
	// The time between two checks is one to two times minIdleCheckInterval, so that nodes do not collect together.
	minIdleCheckInterval = 4 * time.Second
	// A node that allocates more than maxIdleAllocationSize between two checks is copying or syncing.
	maxIdleAllocationSize = 4 << 20
	// minReleasedSize, or a quarter of the live heap if that is more, is worth a collection.
	minReleasedSize = 3 << 20
)

// idleCollector returns the garbage and the free heap of an idle node to the operating system. The Go runtime would
// keep as much again as the live heap.
type idleCollector struct {
	hasServed     atomic.Bool // since the last check
	allocatedSize uint64      // since the start of the process, at the last check
}

// wrapHandler makes handler report the calls of clients and handovers. The other classes continue in an idle cluster.
func (c *idleCollector) wrapHandler(handler rpc.Handler) rpc.Handler {
	return func(ctx context.Context, call *rpc.Call) error {
		if call.Class != rpc.ClassControl && call.Class != rpc.ClassRepair && !c.hasServed.Load() {
			c.hasServed.Store(true)
		}
		return handler(ctx, call)
	}
}

func (c *idleCollector) run(ctx context.Context) error {
	for wait.Sleep(ctx, minIdleCheckInterval+rand.N(minIdleCheckInterval)) {
		if c.isReleaseDue() {
			runtime.GC() // Pooled buffers survive one collection.
			debug.FreeOSMemory()
		}
	}
	return nil
}

// isReleaseDue reports whether the process has been idle since the last call, and has enough memory to release.
func (c *idleCollector) isReleaseDue() bool {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	allocatedSize, liveSize := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	retainedSize := samples[2].Value.Uint64() + samples[3].Value.Uint64()
	isIdle := !c.hasServed.Swap(false) && allocatedSize-c.allocatedSize <= maxIdleAllocationSize
	c.allocatedSize = allocatedSize
	return isIdle && retainedSize > liveSize+max(minReleasedSize, liveSize/4)
}
