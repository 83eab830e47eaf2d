package wire

import (
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// maxRetiredRank is the highest bound that a retired key can set. A higher one is forged, and would exhaust the ranks.
const maxRetiredRank = 1 << 31

// GetBound is blob.Record.GetBound for a record from one node. It does not check the signature.
func GetBound(c *committee.Committee, record *blob.Record, id blob.ID, reference blob.Reference) blob.Rank {
	bound := record.GetBound(id, reference)
	if bound > maxRetiredRank && c.IsWriterKeyRetired(record.WriterKey) {
		return 0
	}
	return bound
}

// deferredVote holds the arguments of a call to addVote.
type deferredVote struct {
	vote        Vote
	requestedAt int
}

// submitVote is addVote, except that a vote whose record has a retired writer key counts only once f + 1 shards
// have sent that record or one that replaces it, or a counted vote has. Whoever stole the key can still sign, and
// the gateway would sign a forgery again. Until then its sender is like a silent node, which is always safe.
func (t *Tally) submitVote(owned committee.ShardSet, vote Vote, requestedAt int) {
	if t.deferred == nil {
		t.deferred = map[committee.ShardSet]deferredVote{}
	}
	delete(t.deferred, owned)
	if vote.Record != nil && t.isObsolete(vote.Record) {
		vote.Record = nil
	}
	if t.isSupported(vote.Record) {
		t.addVote(owned, vote, requestedAt)
	} else {
		t.deferred[owned] = deferredVote{vote, requestedAt}
		t.addClock(owned, vote.Clock)
	}
	// A vote that starts to count can raise Record, which may support those that were already examined.
	for previousCount := 0; len(t.deferred) != previousCount; {
		previousCount = len(t.deferred)
		// All are examined before any is removed, since the first vote with an old record does not raise Record.
		var supported []committee.ShardSet
		for shards, waiting := range t.deferred {
			if t.isSupported(waiting.vote.Record) {
				supported = append(supported, shards)
			}
		}
		for _, shards := range supported {
			t.addVote(shards, t.deferred[shards].vote, t.deferred[shards].requestedAt)
			delete(t.deferred, shards)
		}
	}
}

// isSupported reports whether record, which may be nil, can be no forgery that outranks what honest nodes hold.
func (t *Tally) isSupported(record *blob.Record) bool {
	if record == nil || !t.Committee.IsWriterKeyRetired(record.WriterKey) ||
		t.Record != nil && t.Record.Includes(*record) {
		return true
	}
	shardCount := 0
	for shards, waiting := range t.deferred {
		if !waiting.vote.IsUndecided && waiting.vote.Record.Includes(*record) {
			shardCount += shards.Count()
		}
	}
	return shardCount >= t.Committee.Params.GetDecodeThreshold()
}

// ListUndecidedRecords returns the verified records of the votes that submitVote has not counted, if those votes are
// necessary and sufficient for a quorum.
func (t *Tally) ListUndecidedRecords() (records []blob.Record) {
	if t.HasQuorum() {
		return nil
	}
	voted := t.getVotedShards()
	for shards, waiting := range t.deferred {
		record := waiting.vote.Record
		if waiting.vote.Epoch == t.Committee.Epoch && t.isRecordOfReference(record) && !IsRankForged(t.Committee, *record) {
			voted, records = voted.Union(waiting.vote.Authoritative.Intersect(shards)), append(records, *record)
		}
	}
	if voted.Count() < t.Committee.Params.GetQuorum() {
		return nil
	}
	return records
}

// IsRankForged reports whether a retired key has signed record with a rank that no write reaches.
func IsRankForged(c *committee.Committee, record blob.Record) bool {
	return record.GetRank() > maxRetiredRank && c.IsWriterKeyRetired(record.WriterKey)
}
