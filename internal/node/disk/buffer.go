package disk

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
)

// minHugeBufferSize is the size from which a Buffer uses huge pages, which the kernel pins and maps for
// a direct transfer at a fraction of the cost.
const minHugeBufferSize = 1 << 20

// hugeBuffers holds idle Buffers of MaxRequestSize. A sync.Pool would lose them in the frequent collections of a handover,
// and the kernel would then clear new pages for each.
var hugeBuffers struct {
	mutex sync.Mutex
	stack []*Buffer
	// unusedCount is the least length of stack since the last TrimBuffers.
	unusedCount int
}

// takeHugeBuffer returns nil if none is idle and the kernel refuses another.
func takeHugeBuffer() *Buffer {
	hugeBuffers.mutex.Lock()
	defer hugeBuffers.mutex.Unlock()
	last := len(hugeBuffers.stack) - 1
	if last < 0 {
		return mapHugeBuffer()
	}
	buffer := hugeBuffers.stack[last]
	hugeBuffers.stack, hugeBuffers.unusedCount = slices.Delete(hugeBuffers.stack, last, last+1), min(hugeBuffers.unusedCount, last)
	return buffer
}

// TrimBuffers leaves the large Buffers that nobody has used since the previous call to the garbage collector.
func TrimBuffers() {
	hugeBuffers.mutex.Lock()
	defer hugeBuffers.mutex.Unlock()
	hugeBuffers.stack = slices.Delete(hugeBuffers.stack, 0, hugeBuffers.unusedCount)
	hugeBuffers.unusedCount = len(hugeBuffers.stack)
}

// Buffer is memory that is aligned for direct I/O.
type Buffer struct {
	Bytes []byte
	// pooled is the slice from bufferpool, or nil if the Buffer belongs to hugeBuffers.
	pooled []byte
}

// GetBuffer returns a Buffer of size bytes with arbitrary content. The caller must call Release after its last use.
func GetBuffer(size int) *Buffer {
	if size >= minHugeBufferSize && size <= MaxRequestSize {
		if buffer := takeHugeBuffer(); buffer != nil {
			buffer.Bytes = buffer.Bytes[:size]
			return buffer
		}
	}
	pooled := bufferpool.GetTransient(size + BlockSize)
	return &Buffer{Bytes: alignSlice(pooled, BlockSize)[:size], pooled: pooled}
}

// Release recycles b, which may be nil.
func (b *Buffer) Release() {
	if b != nil && b.pooled != nil {
		bufferpool.Put(b.pooled)
	} else if b != nil {
		hugeBuffers.mutex.Lock()
		defer hugeBuffers.mutex.Unlock()
		hugeBuffers.stack = append(hugeBuffers.stack, b)
	}
}

// alignSlice returns memory from its first address that is a multiple of alignment, a power of two.
func alignSlice(memory []byte, alignment uintptr) []byte {
	return memory[-uintptr(unsafe.Pointer(unsafe.SliceData(memory)))&(alignment-1):]
}
