// Package bufferpool recycles byte slices by size class.
package bufferpool

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	minSize = 512
	// classBits gives eight classes per power of two, so at most 12.5% of a buffer is unused.
	classBits = 3
)

// pools is indexed by class. It holds pointers to first bytes, which need no allocation.
var pools [bits.UintSize << classBits]sync.Pool

// Get returns a slice of length size with arbitrary content.
func Get(size int) []byte {
	class, capacity := getClass(size)
	if pointer, isPooled := pools[class].Get().(*byte); isPooled {
		return unsafe.Slice(pointer, capacity)[:size]
	}
	return make([]byte, size, capacity)
}

// GetTransient is Get for a buffer that is usually returned at once. It uses one class per power of two, so the
// same few buffers are reused while they are still in the processor's cache.
func GetTransient(size int) []byte { return Get(1 << bits.Len(uint(max(size, 1)-1)))[:size] }

// Put recycles buffer up to its capacity, so the caller must own all of it and keep no reference.
// A buffer whose capacity is not a size class is left to the garbage collector.
func Put(buffer []byte) {
	if class, capacity := getClass(cap(buffer)); capacity == cap(buffer) {
		pools[class].Put(unsafe.SliceData(buffer))
	}
}

// GetCapacity returns the capacity of the result of Get.
func GetCapacity(size int) int {
	_, capacity := getClass(size)
	return capacity
}

// getClass returns the smallest class that holds size bytes, and its capacity.
func getClass(size int) (class, capacity int) {
	last := max(size, minSize) - 1
	shift := bits.Len(uint(last)) - 1 - classBits
	return shift<<classBits + last>>shift, (last>>shift + 1) << shift
}
