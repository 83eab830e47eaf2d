package s3

import (
	"net/netip"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/base/fairbudget"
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
	responseSize, documentSize                int64
}

// divideMemory divides the runtime's soft limit. The shares add up to 1.4 times that, so the hard limit must be higher.
func divideMemory(heapSize int64) memoryLimits {
	return memoryLimits{
		connectionCount: min(max(heapSize/4/connectionMemorySize, 1), maxConnectionCount),
		handlerCount:    min(max(heapSize/3/handlerMemorySize, 1), maxHandlerCount),
		relayCount:      min(heapSize/8/(2*relayBufferSize), maxRelayCount),
		responseSize:    heapSize / 2,
		documentSize:    heapSize / 8,
	}
}

// responseMemory is the memory of the responses that wait for their clients. Each kind counts against its own shares, since an
// address may be a proxy's. The capacity of a kind also limits usedSize, their sum.
type responseMemory struct {
	small, large fairbudget.Budget[netip.Addr]
	usedSize     atomic.Int64
}

// reservation is a part of responseMemory.
type reservation struct {
	shares *fairbudget.Budget[netip.Addr]
	size   int64
}

// reserveMemory counts size until the response has been sent, or refuses the request. Only small responses get the last
// eighth, so that paused viewers of videos do not shut out images.
func (r *request) reserveMemory(size int64, isSmall bool) error {
	memory := &r.budgets.responses
	shares := &memory.large
	if isSmall {
		shares = &memory.small
	}
	if memory.usedSize.Add(size) > shares.Capacity || !shares.TryAcquire(r.clientKey, size) {
		memory.usedSize.Add(-size)
		return errSlowDown
	}
	r.reservations = append(r.reservations, reservation{shares, size})
	return nil
}

func (r *request) releaseMemory() {
	for _, reserved := range r.reservations {
		r.budgets.responses.usedSize.Add(-reserved.size)
		reserved.shares.Release(r.clientKey, reserved.size)
	}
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
