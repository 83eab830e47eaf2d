package workload

import "container/list"

// chunkSize is the unit of the reference cache, which lets it hold parts of a clip.
const chunkSize = 256 << 10

type chunkKey struct {
	blob  *Blob
	index int64
}

func (k chunkKey) getSize() int64 { return min(chunkSize, k.blob.Size-k.index*chunkSize) }

// referenceCache is the LRU that defines a cold read, whatever the gateways really cache.
type referenceCache struct {
	freeBytes int64
	order     list.List // of chunkKey, most recent first
	elements  map[chunkKey]*list.Element
}

func newReferenceCache(capacityBytes int64) *referenceCache {
	return &referenceCache{freeBytes: capacityBytes, elements: make(map[chunkKey]*list.Element)}
}

// recordRead records a read and reports whether any part of it missed.
func (c *referenceCache) recordRead(item *Blob, offset, length int64) (isCold bool) {
	for index := offset / chunkSize; index*chunkSize < offset+length; index++ {
		key := chunkKey{item, index}
		if element, found := c.elements[key]; found {
			c.order.MoveToFront(element)
			continue
		}
		isCold = true
		c.elements[key] = c.order.PushFront(key)
		for c.freeBytes -= key.getSize(); c.freeBytes < 0; {
			evicted := c.order.Remove(c.order.Back()).(chunkKey)
			delete(c.elements, evicted)
			c.freeBytes += evicted.getSize()
		}
	}
	return isCold
}
