package daemon

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// A gateway's heap is mostly stripes, which hold no pointers and which GOGC would count. A collection takes time in
// proportion to the other, scanned, memory. journal/design/http-server.md compares this rule with fixed settings.
const (
	// With the connections to 1,100 nodes about 36 MB are scanned, which garbagePerScannedByte keeps at minGarbageSize.
	garbagePerScannedByte = 1.5
	minGarbageSize        = 64 << 20
	// runtimeOverheadSize is what heap and stacks may take beyond the cache and the read memory. With the program and
	// the runtime's metadata, a gateway then stays within 256 MiB of those two.
	runtimeOverheadSize = 96 << 20
	// maxGCPercent bounds the heap's growth if the live heap jumps between two adjustments.
	maxGCPercent = 400
	// heapPercent of the available memory is the runtime's soft limit. The rest is for sockets and the program.
	heapPercent = 50
	// connectionHeapSize is what an idle connection takes of the heap.
	connectionHeapSize = 64 << 10
)

// configureCollector sets whichever of GOMEMLIMIT and GOGC the environment does not.
func configureCollector(ctx context.Context, available resources, limits gatewayLimits) {
	targetSize := limits.cacheSize + limits.readMemorySize + runtimeOverheadSize
	if os.Getenv("GOMEMLIMIT") == "" {
		// Below the configured sizes, the collector would run without a pause and free nothing.
		configuredSize := targetSize + int64(limits.connectionCount)*connectionHeapSize
		debug.SetMemoryLimit(max(available.memorySize/100*heapPercent, configuredSize))
	}
	if os.Getenv("GOGC") == "" {
		updateGCPercent(ctx, targetSize, 0)
	}
}

// getGarbageSize returns the allocation between two collections. unusedSize is what the heap's target leaves.
func getGarbageSize(scannedSize, unusedSize int64) int64 {
	return max(min(int64(garbagePerScannedByte*float64(scannedSize)), unusedSize), minGarbageSize)
}

// updateGCPercent sets GOGC now and after each collection, until ctx ends. Garbage beyond minGarbageSize does not take
// the heap and the stacks above targetSize.
func updateGCPercent(ctx context.Context, targetSize int64, currentPercent int) {
	if ctx.Err() != nil {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"},
		{Name: "/gc/scan/stack:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	getSize := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	liveSize, scannedSize, scannedStackSize, stackSize := getSize(0), getSize(1), getSize(2), getSize(3)
	garbageSize := getGarbageSize(scannedSize, targetSize-liveSize-stackSize)
	percent := int(min(max(100*garbageSize/max(liveSize+scannedStackSize, 1), 1), maxGCPercent))
	// A change stops the world, so small ones are skipped.
	if 8*max(percent-currentPercent, currentPercent-percent) > percent {
		debug.SetGCPercent(percent)
		currentPercent = percent
	}
	// The object is unreachable at once, so its cleanup follows the next collection. A tiny one could share its
	// allocation with a live one.
	runtime.AddCleanup(new([64]byte), func(percent int) { updateGCPercent(ctx, targetSize, percent) }, currentPercent)
}
