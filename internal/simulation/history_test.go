package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// staleReadLimit is how long a gateway may serve a blob after its deletion or expiry.
	staleReadLimit = 60 * time.Second
	// reconnectTime is how long a gateway may wait before it dials a node that has restarted.
	reconnectTime = 2 * time.Second
)

// blobHistory is what clients were told of one blob, and what nodes were asked to store.
// world.mutex guards all but the first three fields.
type blobHistory struct {
	name    string
	id      blob.ID
	content []byte

	certificates []timedCertificate
	// highestSent is the highest live record that has reached a node, certified or not.
	highestSent *blob.Record
	// highestTombstone is the generation of the highest tombstone that has reached a node, or 0.
	highestTombstone uint32
	// highestReserved is the highest generation whose reservation has reached a node.
	highestReserved uint32
	// A tombstone needs a deletion in progress, or one that ended when maxEndedTombstone was reserved.
	activeDeleteCount int
	maxEndedTombstone uint32
	// startedDeleteCount counts the deletions that clients have sent.
	startedDeleteCount int
	// isProtected means that a certificate of protectedGeneration was requested after the last deletion
	// had ended. No tombstone may supersede it, even if that deletion failed.
	isProtected         bool
	protectedGeneration uint32
	// tombstoneHolders is the honest nodes that acknowledged a tombstone, by its generation.
	tombstoneHolders map[uint32][]*nodeHost
	// exemptUntil is when gateways must have stopped serving a blob that they read while all
	// tombstoneHolders were down.
	exemptUntil time.Time
	// promises holds, by shard, the highest record for which a node has stored the pair durably.
	promises map[int]blob.Record
}

type timedCertificate struct {
	*committee.Certificate
	receivedAt time.Time
}

func (w *world) newBlob(size int) *blobHistory {
	w.mutex.Lock()
	seed := blob.Sum(fmt.Append(nil, w.seed, len(w.blobs)))
	w.mutex.Unlock()
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(content) // cannot fail
	return w.addBlob(content)
}

// addBlob returns the history of content, which it creates if needed.
func (w *world) addBlob(content []byte) *blobHistory {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	id := blob.ID(blob.Sum(content))
	if w.blobs[id] == nil {
		name := fmt.Sprintf("b%d/p%d/%.6s", len(w.blobs), w.params.GetPartition(id), id)
		w.blobs[id] = &blobHistory{name: name, id: id, content: content, promises: map[int]blob.Record{}, tombstoneHolders: map[uint32][]*nodeHost{}}
	}
	return w.blobs[id]
}

// observeRecord notes a record that a gateway sent to a node.
func (w *world) observeRecord(record blob.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	history := w.blobs[record.ID]
	switch {
	case !record.IsTombstone():
		if history.highestSent == nil || isOlder(*history.highestSent, record) {
			history.highestSent = &record
		}
	case history.highestSent == nil || record.Generation > history.highestReserved:
		w.reportViolation("%s has a tombstone of generation %d that follows no live record or no reservation", history.name, record.Generation)
	case history.activeDeleteCount == 0 && record.Generation > history.maxEndedTombstone,
		record.Generation > history.protectedGeneration && history.isProtected:
		w.reportViolation("%s has a tombstone of generation %d that no deletion explains", history.name, record.Generation)
	default:
		history.highestTombstone = max(history.highestTombstone, record.Generation)
	}
}

// observeReservation notes a reservation that a gateway sent to a node.
func (w *world) observeReservation(id blob.ID, reservation blob.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	history := w.blobs[id]
	history.highestReserved = max(history.highestReserved, reservation.GetReservedGeneration())
}

// isRequired reports whether a record with this generation and expiry still protects its blob:
// it is live, and no tombstone that was sent supersedes it.
func (h *blobHistory) isRequired(generation uint32, expiresAt int64) bool {
	return generation%2 == 0 && generation >= h.highestTombstone && time.Now().UnixMilli() < expiresAt
}

// isSaved reports whether a certificate that was received by startTime still protects the blob.
func (h *blobHistory) isSaved(startTime time.Time) bool {
	for _, certificate := range h.certificates {
		if !certificate.receivedAt.After(startTime) && h.isRequired(certificate.Record.Generation, certificate.Record.ExpiresAt) {
			return true
		}
	}
	return false
}

// getRemovalReason returns why a read that began at startTime must not succeed, or "".
func (h *blobHistory) getRemovalReason(startTime time.Time, checksExpiry bool) string {
	if h.highestSent == nil {
		return "it was never committed"
	}
	if checksExpiry && h.highestSent.IsExpired(startTime.Add(-staleReadLimit)) && h.highestTombstone == 0 {
		return "it has expired"
	}
	for _, certificate := range h.certificates {
		if certificate.Record.Generation > h.highestSent.Generation && startTime.Sub(certificate.receivedAt) > staleReadLimit && !h.isTombstoneUnreachable() {
			return "it was deleted"
		}
	}
	return ""
}

// isTombstoneUnreachable reports whether the limit in docs/promises.md applies: every node that
// acknowledged the deletion is down, which is more than f shards, or was during a read that may be cached.
func (h *blobHistory) isTombstoneUnreachable() bool {
	isReachable := func(n *nodeHost) bool {
		p := n.process.Load()
		return p != nil && !p.isDead.Load() && time.Since(p.startTime) > reconnectTime
	}
	var holders []*nodeHost
	for generation, nodes := range h.tombstoneHolders {
		if generation > h.highestSent.Generation {
			holders = append(holders, nodes...)
		}
	}
	if len(holders) > 0 && !slices.ContainsFunc(holders, isReachable) {
		h.exemptUntil = time.Now().Add(staleReadLimit)
	}
	return time.Now().Before(h.exemptUntil)
}

func (h *blobHistory) addPromises(record blob.Record, shards committee.ShardSet) {
	for shard := range shards.All() {
		if promise, found := h.promises[shard]; !record.IsTombstone() && (!found || isOlder(promise, record)) {
			h.promises[shard] = record
		}
	}
}
