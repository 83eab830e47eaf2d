package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/lab/history"
)

const (
	// staleReadLimit is how long a gateway may serve a blob after its deletion or expiry.
	staleReadLimit = history.DeletionDelay
	// reconnectTime is how long a gateway may wait before it dials a node that has restarted.
	reconnectTime = 2 * time.Second
)

// blobHistory is what clients were told of one blob, and what nodes were asked to store. The second
// lets the checks here decide cases that history.Model must leave open.
// world.mutex guards all but the first three fields.
type blobHistory struct {
	name    string
	id      blob.ID
	content []byte

	// writes includes those that are running.
	writes        []*history.Operation
	notFoundReads []*history.Operation
	// certificates includes, for each successful deletion, the lowest tombstone that it can have committed.
	certificates []timedCertificate
	// sent is the distinct commit records that have reached a node, certified or not.
	sent []*sentRecord
	// highestReserved is the highest rank whose reservation has reached a node, and maxEndedTombstone its
	// value when the last deletion ended.
	highestReserved, maxEndedTombstone blob.Rank
	// uploadReservations has the ranks that were reserved for all references while an upload ran. An
	// upload deletes the records of an abandoned blob.
	uploadReservations []blob.Rank
	// intents has the intents, withdrawals and settlements that have reached a node.
	intents []sentRecord
	// storedIntents has the intents that the last audit found on a disk. Their endings may have been lost.
	storedIntents []blob.Record
	// lastDoubtTime is when a node last got a lock with a precondition and no intent, as before format 3.
	lastDoubtTime time.Time
	// exemptUntil is when gateways must have stopped serving a blob that they read while all the
	// nodes that acknowledged its deletion were down.
	exemptUntil time.Time
	// isContentGone means that the last audit found too few pairs for a decode. hasOrphanedRecord means that it did so
	// at the start of a round of tolerated faults, with a failed write still live, and that no certificate has followed.
	isContentGone, hasOrphanedRecord bool
	// promises holds the highest record for which a node has stored the pair durably.
	promises map[promiseKey]blob.Record
}

type promiseKey struct {
	shard     int
	reference blob.Reference
}

type sentRecord struct {
	blob.Record
	sentAt time.Time
	// holders is the honest nodes that acknowledged it.
	holders []*nodeHost
}

type timedCertificate struct {
	*committee.Certificate
	requestedAt, receivedAt time.Time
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
		w.blobs[id] = &blobHistory{name: name, id: id, content: content, promises: map[promiseKey]blob.Record{}}
	}
	return w.blobs[id]
}

// isOlder compares two records of one reference. It ignores the signature, which only breaks ties.
func isOlder(record, other blob.Record) bool {
	return record.GetRank() < other.GetRank() || record.GetRank() == other.GetRank() && record.ExpiresAt < other.ExpiresAt
}

// isRelated reports whether record competes with other: it has the same reference, or stands for all.
func isRelated(record, other blob.Record) bool {
	return record.Reference == other.Reference || record.Reference == blob.AllReferences
}

func outranks(record, other blob.Record) bool {
	return isRelated(record, other) && record.GetRank() > other.GetRank()
}

// includesRecord reports whether records has record, or one that replaces it.
func includesRecord(records []blob.Record, record blob.Record) bool {
	return slices.ContainsFunc(records, func(held blob.Record) bool { return isRelated(held, record) && !isOlder(held, record) })
}

func (h *blobHistory) addSentRecord(record blob.Record) *sentRecord {
	if index := slices.IndexFunc(h.sent, func(sent *sentRecord) bool { return sent.Record == record }); index >= 0 {
		return h.sent[index]
	}
	h.sent = append(h.sent, &sentRecord{Record: record, sentAt: time.Now()})
	return h.sent[len(h.sent)-1]
}

// observeRecord notes a record that a gateway sent to a node.
func (w *world) observeRecord(record blob.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	b := w.blobs[record.ID]
	if b.addSentRecord(record); !record.IsTombstone() {
		return
	}
	isDeleting := b.isRunning(history.Kind.IsDeletion) || b.isFromUpload(record) || b.isFromResolution(record)
	if rank := record.GetRank(); rank > b.highestReserved || !isDeleting && rank > b.maxEndedTombstone {
		w.reportViolation("%s has a tombstone of rank %d that no reservation or no deletion explains", b.name, rank)
	}
	w.checkTombstones(b)
}

// observeReservation notes a reservation that a gateway sent to a node.
func (w *world) observeReservation(id blob.ID, reservation blob.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	b := w.blobs[id]
	b.highestReserved = max(b.highestReserved, reservation.GetBound(id, reservation.Reference))
	if reservation.Reference == blob.AllReferences && b.isRunning(func(kind history.Kind) bool { return kind == history.Put }) {
		b.uploadReservations = append(b.uploadReservations, reservation.GetBound(id, reservation.Reference))
	}
}

func (h *blobHistory) isRunning(matches func(history.Kind) bool) bool {
	return slices.ContainsFunc(h.writes, func(o *history.Operation) bool { return matches(o.Kind) && o.End.Equal(endOfTime) })
}

func (h *blobHistory) hasFailedFormat1Write() bool {
	return slices.ContainsFunc(h.writes, func(o *history.Operation) bool { return o.Format != 2 && o.IsUnknown() })
}

// isFromUpload reports whether an upload may have sent tombstone. checkTombstones requires that it ends no saved reference.
func (h *blobHistory) isFromUpload(tombstone blob.Record) bool {
	return tombstone.Reference == blob.AllReferences && slices.Contains(h.uploadReservations, tombstone.GetRank())
}

// observeIntent notes an intent, a withdrawal or a settlement that a gateway sent to a node. A settlement must follow
// the acknowledgement of a record with at least its rank.
func (w *world) observeIntent(record blob.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	b := w.blobs[record.ID]
	if slices.ContainsFunc(b.intents, func(sent sentRecord) bool { return sent.Record == record }) {
		return
	}
	b.intents = append(b.intents, sentRecord{Record: record, sentAt: time.Now()})
	if record.Purpose == blob.PurposeSettlement && !slices.ContainsFunc(b.sent, func(sent *sentRecord) bool {
		return sent.Reference == record.Reference && sent.GetRank() >= record.GetRank() && len(sent.holders) > 0
	}) {
		w.reportViolation("%s has a settlement of rank %d without an acknowledged record", b.name, record.GetRank())
	}
}

// isFromResolution reports whether the resolution of an intent may have sent tombstone. checkTombstones requires that it
// ends no saved reference. The resolution of a legacy reference also revokes its leases.
func (h *blobHistory) isFromResolution(tombstone blob.Record) bool {
	return slices.ContainsFunc(h.intents, func(intent sentRecord) bool {
		return intent.Purpose == blob.PurposeIntent &&
			(outranks(tombstone, intent.Record) && tombstone.Reference == intent.Reference || intent.Reference.IsLegacy() && tombstone.Reference.Owner == "/")
	})
}

// observeDoubt notes a lock of blob id that has a precondition and no intent.
func (w *world) observeDoubt(id blob.ID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.blobs[id].lastDoubtTime = time.Now()
}

// hasFailedWriteWithoutIntent reports whether an extension or an addition may have failed before format 3.
func (h *blobHistory) hasFailedWriteWithoutIntent() bool {
	return !h.lastDoubtTime.IsZero() && slices.ContainsFunc(h.writes, func(o *history.Operation) bool {
		return (o.Kind == history.Extend || o.Kind == history.AddReference) && o.IsUnknown() && !o.Start.After(h.lastDoubtTime)
	})
}

// hasOpenIntent reports whether the limit on delayed 404s in docs/limits.md applies to owner: a write has failed after its
// intent, and nothing had ended that at startTime.
func (h *blobHistory) hasOpenIntent(owner string, startTime time.Time) bool {
	return h.hasFailedWriteWithoutIntent() && startTime.Sub(h.lastDoubtTime) <= 10*time.Minute || slices.ContainsFunc(h.intents, func(intent sentRecord) bool {
		return intent.Purpose == blob.PurposeIntent && !intent.IsExpired(startTime) &&
			(intent.GetIntentAudience() == "" || intent.GetIntentAudience() == owner) &&
			(slices.Contains(h.storedIntents, intent.Record) || !slices.ContainsFunc(h.intents, func(other sentRecord) bool {
				return other.Record != intent.Record && other.Includes(intent.Record) && other.sentAt.Before(startTime)
			}))
	})
}

// mayDelete reports whether o is a deletion that can act on r.
func mayDelete(o *history.Operation, r blob.Reference) bool {
	return o.Kind == history.DeleteAll ||
		o.Kind == history.Delete && o.Reference == r.Name && (o.Owner == r.Owner || r.IsLegacy())
}

// checkTombstones requires that no tombstone supersedes a certificate that was requested after the last
// deletion of its reference had ended, even if that deletion failed. The caller holds w.mutex.
func (w *world) checkTombstones(b *blobHistory) {
	for _, c := range b.certificates {
		isExplained := slices.ContainsFunc(b.writes, func(o *history.Operation) bool {
			return mayDelete(o, c.Record.Reference) && o.End.After(c.requestedAt)
		})
		isDeleted := slices.ContainsFunc(b.sent, func(sent *sentRecord) bool {
			mayEndExpiredRecord := b.isFromUpload(sent.Record) || b.isFromResolution(sent.Record)
			return sent.IsTombstone() && outranks(sent.Record, c.Record) && (!mayEndExpiredRecord || c.Record.IsLive(sent.sentAt))
		})
		if !c.Record.IsTombstone() && isDeleted && !isExplained {
			w.reportViolation("promise 1: a tombstone of %s supersedes the later certificate of rank %d", b.name, c.Record.GetRank())
		}
	}
}

func (h *blobHistory) isDeleted(record blob.Record) bool {
	return slices.ContainsFunc(h.sent, func(sent *sentRecord) bool { return sent.IsTombstone() && outranks(sent.Record, record) })
}

// isRequired reports whether a record still protects its blob: it is live, and no tombstone that was
// sent supersedes it.
func (h *blobHistory) isRequired(record blob.Record) bool {
	return record.IsLive(time.Now()) && !h.isDeleted(record)
}

// mayBeDropped reports whether an index in the era of c need not have record, which is certified.
func (h *blobHistory) mayBeDropped(c *committee.Committee, record blob.Record) bool {
	return c.IsOld(&record) && !h.isRequired(record)
}

// isRevived reports whether record is live although it was deleted, and every tombstone above it is below the floor of c.
func (h *blobHistory) isRevived(c *committee.Committee, record blob.Record) bool {
	return !record.IsTombstone() &&
		slices.ContainsFunc(h.certificates, func(other timedCertificate) bool { return other.Record.IsTombstone() && outranks(other.Record, record) }) &&
		!slices.ContainsFunc(h.sent, func(sent *sentRecord) bool { return outranks(sent.Record, record) && !c.IsOld(&sent.Record) })
}

// isPromised is isRequired for a record that may have no certificate, so that a later write may have
// replaced it with one of an earlier expiry.
func (h *blobHistory) isPromised(record blob.Record) bool {
	return h.isRequired(record) && !slices.ContainsFunc(h.sent, func(sent *sentRecord) bool {
		return outranks(sent.Record, record) && sent.IsExpired(time.Now())
	})
}

// findSavedRecord returns a certified record that matches, was received by startTime and still protects the blob.
func (h *blobHistory) findSavedRecord(startTime time.Time, matches func(blob.Record) bool) *blob.Record {
	for _, c := range h.certificates {
		if !c.receivedAt.After(startTime) && h.isRequired(c.Record) && matches(c.Record) {
			return &c.Record
		}
	}
	return nil
}

// isSaved reports whether a certificate of any reference that was received by startTime still protects the blob.
func (h *blobHistory) isSaved(startTime time.Time) bool {
	return h.findSavedRecord(startTime, func(blob.Record) bool { return true }) != nil
}

// isSavedFor is isSaved for the references through which owner may read.
func (h *blobHistory) isSavedFor(owner string, startTime time.Time) bool {
	return h.findSavedRecord(startTime, func(record blob.Record) bool { return record.IsVisibleTo(owner) }) != nil
}

// getRemovalReason returns why a read of owner that began at startTime must not succeed, or "".
func (h *blobHistory) getRemovalReason(owner string, startTime time.Time, checksExpiry bool, g *gatewayHost) string {
	reason := "no reference that the caller may see was ever committed"
	for _, sent := range h.sent {
		isReplaced := slices.ContainsFunc(h.certificates, func(c timedCertificate) bool {
			return outranks(c.Record, sent.Record) && startTime.Sub(c.receivedAt) > staleReadLimit
		})
		switch {
		case !sent.IsVisibleTo(owner):
		case checksExpiry && sent.IsExpired(startTime.Add(-staleReadLimit)):
			reason = "it has expired"
		case !h.isReplacementUnreachable(sent.Record, g) && isReplaced:
			reason = "it was deleted"
		default:
			return ""
		}
	}
	return reason
}

// isReplacementUnreachable reports whether the limit in docs/promises.md applies: g reaches neither a quorum
// nor any node that acknowledged the deletion of record, or that was so during a read that may be cached.
func (h *blobHistory) isReplacementUnreachable(record blob.Record, g *gatewayHost) bool {
	var holders []*nodeHost
	for _, sent := range h.sent {
		if outranks(sent.Record, record) {
			holders = append(holders, sent.holders...)
		}
	}
	if len(holders) > 0 && !slices.ContainsFunc(holders, g.canReachNode) && !g.canReachQuorum(h) {
		h.exemptUntil = time.Now().Add(staleReadLimit)
	}
	return time.Now().Before(h.exemptUntil)
}

func (h *blobHistory) addPromises(record blob.Record, shards committee.ShardSet) {
	for shard := range shards.All() {
		key := promiseKey{shard, record.Reference}
		if promise, found := h.promises[key]; !record.IsTombstone() && (!found || isOlder(promise, record)) {
			h.promises[key] = record
		}
	}
}
