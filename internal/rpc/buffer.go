package rpc

import (
	"math/bits"
	"sync"
)

const minBufferSize = 256

// bufferPools has four sizes per power of two, so a buffer wastes less than a fifth of its capacity.
var bufferPools [4 * 27]sync.Pool

func getSizeClass(size int) (index, capacity int) {
	last := max(size, minBufferSize) - 1
	shift := bits.Len(uint(last)) - 3
	return 4*shift + last>>shift&3, (last>>shift + 1) << shift
}

// getBuffer returns size bytes with arbitrary content. size is at most MaxMessageSize.
func getBuffer(size int) *[]byte {
	index, capacity := getSizeClass(size)
	buffer, ok := bufferPools[index].Get().(*[]byte)
	if !ok {
		data := make([]byte, capacity)
		buffer = &data
	}
	*buffer = (*buffer)[:size]
	return buffer
}

// putBuffer recycles a result of getBuffer. It ignores nil.
func putBuffer(buffer *[]byte) {
	if buffer == nil {
		return
	}
	if index, capacity := getSizeClass(cap(*buffer)); capacity == cap(*buffer) {
		bufferPools[index].Put(buffer)
	}
}
