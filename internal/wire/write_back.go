package wire

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// A quorum can call a blob absent although only one of its honest shards has the tombstone: the others lie, or have missed
// the upload. The shards outside it would go on serving the blob. So a 404 needs a quorum that shares its removals, the records that
// may have replaced a readable one. Every later index sync and every later write then meets them. A lookup whose quorum
// differs writes them back with its next requests.

// The limits of Vote.Removals and Vote.RecentDigests.
const (
	DefaultRemovalCount  = 4
	MaxRemovalCount      = 256
	MaxRecentDigestCount = 256
)

// IsRemoval reports whether record, which does not let the lookup's audience read, may have replaced a record that did. A first
// rank replaces no certified record, and every index has had the certified records that are old.
func IsRemoval(c *committee.Committee, record *blob.Record) bool {
	return record != nil && record.IsRemoval() && !c.IsOld(record)
}

// getRemovals returns the unverified removals of ballot.
func (t *Tally) getRemovals(ballot *Ballot) []blob.Record {
	switch {
	case t.request.Audience != nil && len(ballot.Removals) <= MaxRemovalCount:
		return ballot.Removals
	case t.request.Audience == nil && IsRemoval(t.Committee, ballot.Record) && !ballot.Record.IsLive(time.UnixMilli(ballot.Clock)):
		return []blob.Record{*ballot.Record}
	}
	return nil
}

// listWriteBack returns the verified removals that the owner of shards has not shown. It is empty unless a quorum's votes
// would cause a 404, so that the tombstone of a failed deletion does not spread by the lookup of an extension.
func (t *Tally) listWriteBack(shards committee.ShardSet) (records []blob.Record) {
	if !t.isDeniedToAudience() && (t.request.Audience != nil || !t.request.NeedsLiveRecord || !t.IsAbsent()) {
		return nil
	}
	known := map[blob.Record]bool{}
	if index := slices.IndexFunc(t.Ballots, func(ballot *Ballot) bool { return ballot.Shards == shards }); index >= 0 {
		for _, record := range t.getRemovals(t.Ballots[index]) {
			known[record] = true
		}
	}
	for _, ballot := range t.Ballots {
		for _, record := range t.getRemovals(ballot) {
			if !known[record] && record.ID == t.request.ID && IsRemoval(t.Committee, &record) &&
				t.Committee.IsWriterKeyActive(record.WriterKey) && t.IsAuthentic(&record) {
				known[record], records = true, append(records, record)
			}
		}
	}
	return records
}

// compareRemovals sets NeedsRemovals for the further requests once two authoritative votes differ in their unlisted removals.
// Until then, equal digests show that the nodes share those.
func (t *Tally) compareRemovals(vote *Vote) {
	t.request.NeedsRemovals = t.request.NeedsRemovals || !vote.Authoritative.IsEmpty() && slices.ContainsFunc(t.Ballots, func(other *Ballot) bool {
		return !other.Authoritative.IsEmpty() && other.UnlistedDigest != vote.UnlistedDigest
	})
}

// IsAbsenceFinal is IsAbsent for a lookup without an audience, with a quorum that has the same removal or none.
func (t *Tally) IsAbsenceFinal() bool {
	if !t.IsAbsent() {
		return false
	}
	return slices.ContainsFunc(t.Ballots, func(pivot *Ballot) bool {
		var shards committee.ShardSet
		for _, ballot := range t.Ballots {
			if slices.Equal(t.getRemovals(ballot), t.getRemovals(pivot)) {
				shards = shards.Union(ballot.Authoritative)
			}
		}
		return shards.Intersect(t.Absent).Count() >= t.Committee.Params.GetQuorum()
	})
}

func (v *Vote) listsRemovals() bool { return len(v.RecentDigests) == 0 }

// inheritDigests adds the digests of previous, the node's earlier ballot, and those that the node has had since then.
func (b *Ballot) inheritDigests(previous *Ballot) {
	b.digests = previous.digests
	b.digests[b.Digest] = true
	// If the list lacks the previous digest, that may have come from another change than a merge.
	if index := slices.Index(b.RecentDigests, previous.Digest); index >= 0 && len(b.RecentDigests) <= MaxRecentDigestCount {
		for _, digest := range b.RecentDigests[index:] {
			b.digests[digest] = true
		}
	}
}

// HasSharedRemovals reports whether a quorum of ballots has the same removals. The caller has shown that each is unchanged
// since an instant before its latest request, which therefore wrote back the listed ones. Nodes that list none must instead
// have passed through one state, which they do at different times while the blob keeps changing.
func HasSharedRemovals(params blob.Params, ballots []*Ballot) bool {
	listingCounts, stateCounts := map[RecordDigest]int{}, map[RecordDigest]int{}
	hasQuorum := func(counts map[RecordDigest]int, digest RecordDigest, ballot *Ballot) bool {
		counts[digest] += ballot.Authoritative.Count()
		return counts[digest] >= params.GetQuorum()
	}
	for _, ballot := range ballots {
		if ballot.listsRemovals() && hasQuorum(listingCounts, ballot.UnlistedDigest, ballot) {
			return true
		}
		for digest := range ballot.digests {
			if hasQuorum(stateCounts, digest, ballot) {
				return true
			}
		}
	}
	return false
}
