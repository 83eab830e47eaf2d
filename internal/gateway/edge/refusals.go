package edge

import (
	"hash/maphash"
	"math/bits"
	"net/netip"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

const (
	refusalSlotCount = 1 << 12
	// retryAfter is what a refusal asks its client to wait. A later read is no retry.
	retryAfter = time.Second
	// Of a client's earlier retries, the gateways get the first, second, fourth and so on, and each maxRetrySpacing-th.
	maxRetrySpacing = 16
)

type refusalKey struct {
	id          blob.ID
	firstStripe int
	client      netip.Addr
}

func getRefusalKey(request fetch.Request) refusalKey {
	return refusalKey{request.ID, request.FirstStripe, request.Client}
}

type refusal struct {
	key         refusalKey
	retryCount  uint
	attemptTime time.Time
}

// refusalTable has the reads that the gateways have lately refused. A client that retries at once, 27 times in three
// layers, would otherwise take more of their CPU time than its fetch. Keys that collide replace each other.
type refusalTable struct {
	mutex sync.Mutex
	slots [refusalSlotCount]refusal
}

var refusalSeed = maphash.MakeSeed()

func (t *refusalTable) getSlot(key refusalKey) *refusal {
	return &t.slots[maphash.Comparable(refusalSeed, key)%refusalSlotCount]
}

// admitRead reports whether a gateway is to be asked.
func (t *refusalTable) admitRead(key refusalKey) bool {
	slot := t.getSlot(key)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slot.key != key {
		return true
	}
	now := time.Now()
	if now.Sub(slot.attemptTime) >= retryAfter {
		*slot = refusal{}
		return true
	}
	slot.retryCount, slot.attemptTime = slot.retryCount+1, now
	return bits.OnesCount(slot.retryCount) == 1 || slot.retryCount%maxRetrySpacing == 0
}

// recordRead follows a read that admitRead has allowed.
func (t *refusalTable) recordRead(key refusalKey, isRefused bool) {
	slot := t.getSlot(key)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case isRefused && slot.key != key:
		*slot = refusal{key: key, attemptTime: time.Now()}
	case !isRefused && slot.key == key:
		*slot = refusal{}
	}
}
