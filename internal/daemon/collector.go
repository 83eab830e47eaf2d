package daemon

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// maxGarbagePercent is below Go's default of 100, which would let garbage double the cache and the buffers.
	maxGarbagePercent = 40
	// They hold no pointers, so a collection costs only the scanned memory. Garbage beyond this multiple of it would save
	// little, and must be faulted in first.
	maxGarbagePerScannedByte = 16
	// minGarbageSize keeps a gateway with a small heap from collecting many times a second.
	minGarbageSize = 48 << 20
	// A retry storm has thousands of goroutines, and requests stall while their stacks are scanned. So stacks raise
	// the garbage limit, to maxStackGarbageSize. The runtime adds to that, since it applies GOGC to stacks too
	// (journal/admission.md).
	garbagePerStackByte = 40
	maxStackGarbageSize = 512 << 20
	// maxGCPercent bounds the heap's growth if the live heap jumps between two adjustments.
	maxGCPercent = 400
)

func getGCPercent(liveSize, scannedSize, stackSize uint64) int {
	garbageSize := max(min(liveSize*maxGarbagePercent/100, scannedSize*maxGarbagePerScannedByte), minGarbageSize)
	garbageSize = max(garbageSize, min(stackSize*garbagePerStackByte, maxStackGarbageSize))
	return int(min(max(100*garbageSize/max(liveSize, 1), 1), maxGCPercent))
}

// tuneCollector sets GOGC now and after each collection, until ctx ends.
func tuneCollector(ctx context.Context, currentPercent int) {
	if ctx.Err() != nil {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	percent := getGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64())
	// A change stops the world, so small ones are skipped.
	if 8*max(percent-currentPercent, currentPercent-percent) > percent {
		debug.SetGCPercent(percent)
		currentPercent = percent
	}
	// The object is unreachable at once, so its cleanup follows the next collection. A tiny one could share its
	// allocation with a live one.
	runtime.AddCleanup(new([64]byte), func(percent int) { tuneCollector(ctx, percent) }, currentPercent)
}
