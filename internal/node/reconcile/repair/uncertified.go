package repair

import (
	"errors"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// A failed write can leave its record on one node, and spread it after the others have collected their pairs. Such a
// blob looks lost, but nobody holds a certificate. A certificate has 2f + 1 shards, so f + 1 shards that got the record
// without a pair and never obtained one prove that. The blob is then abandoned: it is absent, and no loss is reported.

// countEvidence notes what a holder's reply for group 0 says of the blob's certificate. A source knows nothing of
// a write that began after its slot had moved, and an index nothing of one from before it started empty.
func (r *Repairer) countEvidence(pair *Pair, helper holder, reply wire.PairReply) {
	c := r.GetRoles().View.Committee
	if reply.LacksRecord && pair.Record.Epoch < c.GetIntactEpoch() {
		return
	}
	isOwner := c.GetSlot(pair.Slot.Partition, helper.shard).Owner == helper.member.ID
	if reply.IsUnacknowledged && (isOwner || pair.Record.Epoch < c.GetLatestDepartureEpoch(helper.member.ID)) {
		pair.unacknowledgedShards = pair.unacknowledgedShards.With(helper.shard)
	}
}

// IsUncertified reports whether the attempt of pair, which failed with cause, has shown that its blob has no certificate.
// The node then states that for any shard, so that the evidence outlasts the holders that gave it. Otherwise it takes
// over only what a source has stated for the shard of pair.
func (r *Repairer) IsUncertified(pair *Pair, cause error) bool {
	entry, err := r.Store.GetEntry(pair.Record.ID)
	if err != nil || entry.GetShards().Has(pair.Slot.Shard) || r.Agent.GetCommittee().PrecedesLoss(entry.Record) {
		return false
	}
	marked, err := r.Store.GetUnacknowledgedShards(entry.ID)
	if err != nil {
		return false
	}
	target := committee.ShardSet{}.With(pair.Slot.Shard)
	evidence := pair.unacknowledgedShards.Union(marked.Intersect(target))
	// Liars and shards that missed the write can be f + 1 for a saved blob too, but its slivers then exist.
	isProven := errors.Is(cause, ErrLost) && evidence.Count() >= r.Params.GetDecodeThreshold()
	shards := evidence.Intersect(target)
	if isProven {
		shards = committee.NewFullSet(r.Params.ShardCount)
	}
	return r.Store.MarkUnacknowledged(entry, shards) == nil && isProven
}
