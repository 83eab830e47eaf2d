package repair

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// ClaimTimeout is how long a claim lasts without a group.
	ClaimTimeout = 30 * time.Second
	// maxClaimCount bounds the open writers and the space that they reserve.
	maxClaimCount = 256
)

// ErrNoClaim means that a claim has ended, or never existed.
var ErrNoClaim = errors.New("the sender holds no claim on the pair")

type claimKey struct {
	id    blob.ID
	shard int
}

// claim says which attempt, of this node or another, rebuilds one of this node's pairs. Claims only prevent duplicate
// work: every group is verified, and storing a pair twice is harmless.
type claim struct {
	holder committee.NodeID
	token  uint64
	record *blob.Record
	// claimTable.mutex guards the fields below.
	renewedAt time.Time
	writer    *store.PairWriter
}

// claimTable holds the claims on this node's pairs, in memory.
type claimTable struct {
	mutex  sync.Mutex
	claims map[claimKey]*claim
}

// AcquireClaim gives holder the claim on a pair that record requires, unless another attempt has it.
func (r *Repairer) AcquireClaim(holder committee.NodeID, request wire.PairClaim, record *blob.Record) wire.ClaimState {
	r.ExpireClaims()
	t, key := &r.claims, claimKey{request.ID, request.Shard}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.claims[key] != nil:
		return wire.ClaimBusy
	case len(t.claims) >= maxClaimCount:
		return wire.ClaimUnneeded
	case t.claims == nil:
		t.claims = map[claimKey]*claim{}
	}
	t.claims[key] = &claim{holder: holder, token: request.Token, record: record, renewedAt: time.Now()}
	return wire.ClaimNeeded
}

// ExpireClaims ends the claims that have not been renewed within ClaimTimeout.
func (r *Repairer) ExpireClaims() {
	var writers []*store.PairWriter
	r.claims.mutex.Lock()
	for key, held := range r.claims.claims {
		if time.Since(held.renewedAt) >= ClaimTimeout {
			if delete(r.claims.claims, key); held.writer != nil {
				writers = append(writers, held.writer)
			}
		}
	}
	r.claims.mutex.Unlock()
	for _, writer := range writers {
		writer.Abort()
	}
}

// isClaimed reports whether any attempt holds the claim on a pair.
func (r *Repairer) isClaimed(id blob.ID, shard int) bool {
	r.ExpireClaims()
	r.claims.mutex.Lock()
	defer r.claims.mutex.Unlock()
	return r.claims.claims[claimKey{id, shard}] != nil
}

// updateClaim calls update under the table's mutex, if holder has the claim. It reports whether that is so.
func (t *claimTable) updateClaim(holder committee.NodeID, request wire.PairClaim, update func(*claim)) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	held := t.claims[claimKey{request.ID, request.Shard}]
	isHeld := held != nil && held.holder == holder && held.token == request.Token
	if isHeld {
		held.renewedAt = time.Now()
		update(held)
	}
	return isHeld
}

// ReleaseClaim ends the claim and discards its groups. It reports whether holder had it.
func (r *Repairer) ReleaseClaim(holder committee.NodeID, request wire.PairClaim) bool {
	var writer *store.PairWriter
	wasHeld := r.claims.updateClaim(holder, request, func(held *claim) {
		writer = held.writer
		delete(r.claims.claims, claimKey{request.ID, request.Shard})
	})
	if writer != nil {
		writer.Abort()
	}
	return wasHeld
}

// WriteClaimedGroup verifies and writes a group that holder has rebuilt, and reports whether that has made the pair
// durable. An error ends the claim.
func (r *Repairer) WriteClaimedGroup(holder committee.NodeID, request *wire.RebuiltRequest, payload []byte) (isStored bool, err error) {
	defer func() {
		if errors.Is(err, blob.ErrMismatch) || errors.Is(err, assignment.ErrInvalidData) {
			r.QuarantinePeer(holder, err)
		}
		if err != nil || isStored {
			r.ReleaseClaim(holder, request.PairClaim)
		}
	}()
	var held claim
	if !r.claims.updateClaim(holder, request.PairClaim, func(current *claim) { held = *current }) {
		return false, ErrNoClaim
	}
	if (request.Group == 0) != (held.writer == nil) {
		return false, fmt.Errorf("group %d is out of order: group 0 must come first, and once", request.Group)
	}
	pairGroup := payload
	if request.Group == 0 {
		metadataSize := min(blob.Layout{Params: r.Params, Size: held.record.Size}.GetMetadataSize(), len(payload))
		if held.writer, err = r.openClaimedPair(holder, request.PairClaim, held.record, payload[:metadataSize]); err != nil {
			return false, err
		}
		pairGroup = payload[metadataSize:]
	}
	r.Metrics.ReceivedBytes.WithLabelValues(assignment.MethodShared).Add(float64(len(payload)))
	if err := held.writer.WriteGroup(request.Group, pairGroup); err != nil {
		return false, err
	}
	r.Metrics.AddRestoredBytes(assignment.MethodShared, len(payload))
	// Of the calls that see the pair complete, the one that takes the writer commits it.
	var writer *store.PairWriter
	if held.writer.IsComplete() {
		r.claims.updateClaim(holder, request.PairClaim, func(current *claim) { writer, current.writer = current.writer, nil })
	}
	if writer == nil {
		return false, nil
	}
	err = r.Store.CommitPairs([]*store.PairWriter{writer}, r.GetPartitionReadLock(r.Params.GetPartition(request.ID)))[0]
	return err == nil, err
}

// openClaimedPair creates the writer of a claim.
func (r *Repairer) openClaimedPair(
	holder committee.NodeID, request wire.PairClaim, record *blob.Record, encodedMetadata []byte,
) (*store.PairWriter, error) {
	metadata, err := ParseMetadata(record, slices.Clone(encodedMetadata))
	if err != nil {
		return nil, err
	}
	writer, err := r.createPair(metadata.WithLean(true), request.Shard, record)
	if err != nil {
		return nil, err
	}
	isAdopted := false
	r.claims.updateClaim(holder, request, func(held *claim) {
		if isAdopted = held.writer == nil; isAdopted {
			held.writer = writer
		}
	})
	if !isAdopted {
		writer.Abort()
		return nil, ErrNoClaim
	}
	return writer, nil
}
