package store

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/blob"
)

// The cache covers the blobs that are being written. One write reads the entry and a few rows 15 to 50 times.
const cachedEntryCount, cachedRowCount = 1024, 4096

// indexCache is direct-mapped, and has the current values of some entries and rows, absent ones included. Its methods
// require index.mutex, in either mode.
type indexCache struct {
	entries [cachedEntryCount]atomic.Pointer[bufferedEntry]
	rows    [cachedRowCount]atomic.Pointer[cachedRow]
}

type rowAddress struct {
	id  blob.ID
	key string
}

type cachedRow struct {
	rowAddress
	value []byte
}

func (c *indexCache) findEntry(id blob.ID) (_ *bufferedEntry, isFound bool) {
	cached := c.entries[getLocationKey(id)%cachedEntryCount].Load()
	return cached, cached != nil && cached.ID == id
}

func (c *indexCache) putEntry(entry *bufferedEntry) {
	c.entries[getLocationKey(entry.ID)%cachedEntryCount].Store(entry)
}

func (c *indexCache) getRowElement(address rowAddress) *atomic.Pointer[cachedRow] {
	return &c.rows[(getLocationKey(address.id)^maphash.String(locationSeed, address.key))%cachedRowCount]
}

func (c *indexCache) findRow(address rowAddress) (value []byte, isFound bool) {
	if cached := c.getRowElement(address).Load(); cached != nil && cached.rowAddress == address {
		return cached.value, true
	}
	return nil, false
}

func (c *indexCache) putRow(address rowAddress, value []byte) {
	c.getRowElement(address).Store(&cachedRow{address, value})
}

// fillCache calls put, which adds what Pebble has returned for blob id, unless its partition has changed since it had
// entrySequence.
func (x *index) fillCache(id blob.ID, entrySequence uint64, put func()) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.buffers[x.params.GetPartition(id)].entrySequence == entrySequence {
		put()
	}
}
