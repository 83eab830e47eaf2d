package daemon

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// minGCPercent is below Go's default of 100, which would let garbage double the cache and the buffers. They hold
	// no pointers, so collections are cheap.
	minGCPercent = 40
	// minGarbageSize keeps a gateway with a small heap from collecting many times a second.
	minGarbageSize = 48 << 20
	// maxGCPercent bounds the heap's growth if the live heap jumps between two adjustments.
	maxGCPercent = 400
)

func getGCPercent(liveSize uint64) int {
	return int(min(max(100*minGarbageSize/max(liveSize, 1), minGCPercent), maxGCPercent))
}

// tuneCollector sets GOGC now and after each collection, until ctx ends.
func tuneCollector(ctx context.Context, currentPercent int) {
	if ctx.Err() != nil {
		return
	}
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	// A change stops the world, so small ones are skipped.
	if percent := getGCPercent(sample[0].Value.Uint64()); 8*max(percent-currentPercent, currentPercent-percent) > percent {
		debug.SetGCPercent(percent)
		currentPercent = percent
	}
	// The object is unreachable at once, so its cleanup follows the next collection. A tiny one could share its
	// allocation with a live one.
	runtime.AddCleanup(new([64]byte), func(percent int) { tuneCollector(ctx, percent) }, currentPercent)
}
