package wire

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// Tally sums the votes of one epoch's owners on a blob.
type Tally struct {
	Committee *committee.Committee
	// Record is the highest validly signed record in any vote, or nil.
	Record *blob.Record
	// LiveRecord is the highest of those records that is not a tombstone, or nil.
	LiveRecord *blob.Record
	// Absent is the authoritative shards that answered "absent, deleted or expired". With a quorum
	// of them the blob does not exist (invariant I5).
	Absent committee.ShardSet
	// Live is the authoritative shards that hold a live record.
	Live committee.ShardSet
	// Fresh is the shards whose owner's vote was fresh.
	Fresh committee.ShardSet
	// Held is the shards whose owner stores the pair.
	Held committee.ShardSet
	// Answered is the shards whose owner has replied or failed at least once.
	Answered committee.ShardSet

	// clocks has Vote.Clock for each shard that has voted, with or without authority.
	clocks map[int]int64
}

// GetNodeTime requires the votes of f + 1 shards, and returns a time that is not before every honest clock among
// them. With 2f + 1 votes, it is not after every honest clock either.
func (t *Tally) GetNodeTime() time.Time {
	return time.UnixMilli(slices.Sorted(maps.Values(t.clocks))[t.Committee.Params.GetDecodeThreshold()-1])
}

// HasQuorum reports whether 2f + 1 authoritative shards have voted. Record then equals or
// supersedes every record that was certified before the lookup began.
func (t *Tally) HasQuorum() bool {
	return t.Absent.Union(t.Live).Count() >= t.Committee.Params.GetQuorum()
}

// IsAbsent reports whether the votes justify a 404.
func (t *Tally) IsAbsent() bool {
	return t.Absent.Count() >= t.Committee.Params.GetQuorum()
}

// addVote counts the vote of the owner of the shards in owned.
func (t *Tally) addVote(id blob.ID, owned committee.ShardSet, vote Vote) {
	if record := vote.Record; record != nil && (t.Record == nil || *record != *t.Record) {
		if record.ID != id || t.Committee.VerifyRecord(*record) != nil {
			return
		}
		if t.Record == nil || record.Supersedes(*t.Record) {
			t.Record = record
		}
		if !record.IsTombstone() && (t.LiveRecord == nil || record.Supersedes(*t.LiveRecord)) {
			t.LiveRecord = record
		}
	}
	if t.clocks == nil {
		t.clocks = map[int]int64{}
	}
	for shard := range owned.All() {
		t.clocks[shard] = vote.Clock
	}
	if vote.Epoch != t.Committee.Epoch {
		return
	}
	authoritative := vote.Authoritative.Intersect(owned)
	if vote.IsLive && vote.Record != nil && !vote.Record.IsTombstone() {
		t.Live = t.Live.Union(authoritative)
	} else {
		t.Absent = t.Absent.Union(authoritative)
	}
	if vote.IsFresh {
		t.Fresh = t.Fresh.Union(owned)
	}
	t.Held = t.Held.Union(vote.Held.Intersect(owned))
}
