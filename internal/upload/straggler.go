package upload

import (
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

// demoteStragglers moves groups that a quorum has already stored from the encoding budget to the
// straggler budget, so that no upload waits for a slow node's memory. It abandons a transfer that
// does not fit.
func (w *write) demoteStragglers() {
	isBehindQuorum := map[int]bool{}
	for node, o := range w.owners {
		t := o.transfer
		if t == nil {
			continue
		}
		for group, isDemoted := range t.inFlight {
			if _, isKnown := isBehindQuorum[group]; !isKnown {
				hasStored := func(other *transfer) bool { return other.storedGroups > group }
				isBehindQuorum[group] = w.countShardsWhere(hasStored) >= w.committee.Params.GetQuorum()
			}
			if isDemoted || !isBehindQuorum[group] {
				continue
			}
			charge := getCharge(w.content.layout, group, t.shards.Count())
			if !w.uploader.stragglerBudget.tryAcquire(node, charge) {
				w.uploader.metrics.abandonedTransfers.Inc()
				o.endTransfer()
				o.storeBackoff = backoff{delay: maxRetryDelay, retryTime: time.Now().Add(maxRetryDelay)}
				break
			}
			t.inFlight[group] = true
			w.uploader.encodingBudget.Release(charge)
		}
	}
}

// stragglerBudget accounts for the pair groups in flight to nodes that are behind the quorum. A
// node may hold no more than remains free, so stalled nodes leave room for those that are only late.
type stragglerBudget struct {
	mutex      sync.Mutex
	totalBytes int64
	nodeBytes  map[committee.NodeID]int64
}

func (b *stragglerBudget) tryAcquire(node committee.NodeID, size int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.nodeBytes[node]+size > stragglerMemory-b.totalBytes {
		return false
	}
	if b.nodeBytes == nil {
		b.nodeBytes = map[committee.NodeID]int64{}
	}
	b.nodeBytes[node] += size
	b.totalBytes += size
	return true
}

func (b *stragglerBudget) release(node committee.NodeID, size int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.totalBytes -= size
	if b.nodeBytes[node] -= size; b.nodeBytes[node] == 0 {
		delete(b.nodeBytes, node)
	}
}
