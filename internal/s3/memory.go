package s3

import (
	"sync/atomic"

	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/internal/blob/frame"
)

const (
	maxConnectionCount = 16384
	maxHandlerCount    = 2048
	// connectionMemorySize is what an idle connection takes, with TLS. handlerMemorySize is what an upload takes.
	connectionMemorySize = 32 << 10
	handlerMemorySize    = maxMemoryBodySize + 2*copyBufferSize
	// downloadOverheadSize covers the goroutines of a download and its connection to a gateway.
	downloadOverheadSize = 128 << 10
	// maxSmallResponseSize is the memory of a download of one frame.
	maxSmallResponseSize = downloadOverheadSize + copyBufferSize + frame.MaxContentSize
)

// memoryLimits bound everything whose number the clients choose.
type memoryLimits struct {
	connectionCount, handlerCount, relayCount int64
	responseSize                              int64
}

// divideMemory divides the runtime's soft limit. The shares add up to 1.2 times that, so the hard limit must be higher.
func divideMemory(heapSize int64) memoryLimits {
	return memoryLimits{
		connectionCount: min(max(heapSize/4/connectionMemorySize, 1), maxConnectionCount),
		handlerCount:    min(max(heapSize/3/handlerMemorySize, 1), maxHandlerCount),
		relayCount:      min(heapSize/8/(2*relayBufferSize), maxRelayCount),
		responseSize:    heapSize / 2,
	}
}

// responseMemory is the memory of the responses that wait for their clients.
type responseMemory struct {
	limit    int64
	usedSize atomic.Int64
}

// reserveMemory counts size until the response has been sent, or refuses the request. Only small responses get the last
// eighth, so that paused viewers of videos do not shut out images.
func (r *request) reserveMemory(size int64, isSmall bool) error {
	limit := r.memory.limit
	if !isSmall {
		limit -= limit / 8
	}
	if r.memory.usedSize.Add(size) > limit {
		r.memory.usedSize.Add(-size)
		return s3err.GetAPIError(s3err.ErrSlowDown)
	}
	r.reservedSize += size
	return nil
}

func (r *request) reserveDownloadMemory(length int64) error {
	return r.reserveMemory(downloadOverheadSize+copyBufferSize+min(length, frame.MaxContentSize), length <= frame.MaxContentSize)
}

// reserveListingMemory assumes that XML escapes every byte of the keys.
func (r *request) reserveListingMemory(entryCount, keysSize int) error {
	const entrySize, escapedByteSize = 512, len("&quot;")
	size := int64(entryCount*entrySize + keysSize*escapedByteSize)
	return r.reserveMemory(size, size <= maxSmallResponseSize)
}
