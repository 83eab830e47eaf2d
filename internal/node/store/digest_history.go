package store

import (
	"slices"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// minHistoryRecordCount is the number of records from which a blob's digests are remembered.
	minHistoryRecordCount = 256
	digestHistorySize     = 4096
)

// digestHistory is a ring buffer of the digests that blobs with many records had after their latest merges.
type digestHistory struct {
	mutex      sync.Mutex
	items      []blobDigest
	addedCount int
}

type blobDigest struct {
	id     blob.ID
	digest Digest
}

func (h *digestHistory) addEntry(entry Entry) {
	if entry.GetRecordCount() < minHistoryRecordCount {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.items == nil {
		h.items = make([]blobDigest, digestHistorySize)
	}
	h.items[h.addedCount%digestHistorySize] = blobDigest{entry.ID, entry.GetDigest()}
	h.addedCount++
}

// ListRecentDigests returns from 1 to maxCount digests that the blob of entry has had, the oldest first, up to that of entry.
func (x *RecordIndex) ListRecentDigests(entry Entry, maxCount int) []Digest {
	h, digests, hasReachedEntry := &x.visibility.digests, []Digest{entry.GetDigest()}, false
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := h.addedCount - 1; index >= max(h.addedCount-digestHistorySize, 0) && len(digests) < maxCount; index-- {
		if item := h.items[index%digestHistorySize]; item.id == entry.ID && hasReachedEntry {
			digests = append(digests, item.digest)
		} else if item.id == entry.ID {
			hasReachedEntry = item.digest == digests[0]
		}
	}
	slices.Reverse(digests)
	return digests
}
