package liveness

import (
	"cmp"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// claim says that fresh shards hold a live reference that the audience may see.
type claim struct {
	shards    committee.ShardSet
	liveUntil int64
	state     wire.State // a live one
}

// claimSet has one claim per distinct statement, so normally one.
type claimSet []claim

func (s *claimSet) addClaim(added claim) {
	for index := range *s {
		known := &(*s)[index]
		if known.liveUntil == added.liveUntil && known.state == added.state {
			known.shards = known.shards.Union(added.shards)
			return
		}
	}
	*s = append(*s, added)
}

// findSupport returns the shards that claim at least the expiry and the visibility of record, or every shard if record
// is nil. So a reference of S3 supports no record outside S3. weakest has the earliest expiry and the narrowest visibility among them.
func (s claimSet) findSupport(record *blob.Record) (shards committee.ShardSet, weakest claim) {
	weakest.liveUntil = blob.NoExpiry
	for _, known := range s {
		if record == nil || known.liveUntil >= record.ExpiresAt && known.state <= wire.GetLiveState(record, committee.AccessFormat) {
			shards = shards.Union(known.shards)
			weakest = claim{liveUntil: min(weakest.liveUntil, known.liveUntil), state: max(weakest.state, known.state)}
		}
	}
	return shards, weakest
}

// findUnexpired returns the shards whose claim shows that their clock is before expiresAt.
func (s claimSet) findUnexpired(expiresAt int64) (shards committee.ShardSet) {
	for _, known := range s {
		if known.liveUntil <= expiresAt {
			shards = shards.Union(known.shards)
		}
	}
	return shards
}

// decide allows serving the blob under record if f+1 shards support that. One of them is honest, and has every
// tombstone older than wire.FreshnessWindow. Its clock decides on expiry.
func (s claimSet) decide(params blob.Params, record *blob.Record) (Result, bool) {
	shards, weakest := s.findSupport(record)
	if shards.Count() < params.GetDecodeThreshold() {
		return Result{}, false
	}
	return Result{Record: *record, ExpiresAt: weakest.liveUntil, IsPrivate: weakest.state != wire.StatePublic}, true
}

// compareRecords sorts visible records from the best: public ones first, then by latest expiry.
func compareRecords(a, b *blob.Record) int {
	return cmp.Or(cmp.Compare(a.GetRank().GetKind(), b.GetRank().GetKind()), cmp.Compare(b.ExpiresAt, a.ExpiresAt))
}
