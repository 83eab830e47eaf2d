package wire

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// Tally sums the votes of one epoch's owners on a reference.
type Tally struct {
	Committee *committee.Committee
	// Record is the highest validly signed record in any vote, or nil. It may be a tombstone of blob.AllReferences. An
	// old record counts only once f + 1 shards have voted with a record; see old_records.go.
	Record *blob.Record
	// LiveRecord is the same without tombstones.
	LiveRecord *blob.Record
	// MinRank is the highest bound that a validly signed record or reservation puts on a commit.
	MinRank blob.Rank
	// TrustedMinRank is MinRank without the Vote.Bound values of retired keys, which may be forged.
	TrustedMinRank blob.Rank
	// Absent is the authoritative shards that answered "absent, deleted or expired". With a quorum
	// of them the reference does not exist (invariant I5).
	Absent committee.ShardSet
	// Abandoned is the shards that have no live record to show in spite of a live record of the blob, of which they have acknowledged none.
	Abandoned committee.ShardSet
	// AbandonedVisible is those of Abandoned with a live record that the lookup's audience could read.
	AbandonedVisible committee.ShardSet
	// Live is the authoritative shards that hold a live record.
	Live committee.ShardSet
	// Held is the shards whose owner stores the pair.
	Held committee.ShardSet
	// Answered is the shards whose owner has replied or failed at least once.
	Answered committee.ShardSet
	// Ballots has the latest valid vote of each owner, in order of first arrival. One with Vote.IsAbandoned has two.
	Ballots []*Ballot

	request LookupRequest
	// abstaining is the authoritative shards that would be in Absent, but for a Vote.OpenIntent.
	abstaining committee.ShardSet
	// clocks has Vote.Clock for each shard that has voted, with or without authority.
	clocks map[int]ClockReading
	// validity caches signature checks. It holds at most three records per vote of the lookup.
	validity map[blob.Record]bool
	// voteCount is the logical clock of Ballot.
	voteCount int
	// deferred holds, by the shards of their senders, the votes that submitVote has not counted.
	deferred map[committee.ShardSet]deferredVote
	old      oldRecords
}

// Ballot is the latest vote of the owner of Shards. Vote.Authoritative is limited to those, and to the tally's epoch.
type Ballot struct {
	Vote
	Shards committee.ShardSet
	// The node would have given this answer from before the tally counted its UnchangedFrom-th vote until after
	// it counted its UnchangedUntil-th. That interval is empty until the node has voted twice.
	UnchangedFrom, UnchangedUntil int
	// digests has every Digest that the node is known to have had since its vote at UnchangedFrom.
	digests map[RecordDigest]bool
}

// NewTally returns an empty tally for the votes that c's owners give to request.
func NewTally(c *committee.Committee, request LookupRequest) *Tally {
	return &Tally{Committee: c, request: request}
}

// CountVote counts the only vote of the owner of the shards in owned.
func (t *Tally) CountVote(owned committee.ShardSet, vote Vote) { t.submitVote(owned, vote, 0) }

// GetNodeTime requires the votes of f + 1 shards, and returns a time that is not before every honest clock among
// them. With 2f + 1 votes, it is not after every honest clock either.
func (t *Tally) GetNodeTime() time.Time {
	return t.selectClock(func(reading ClockReading) time.Time { return reading.nodeTime }).nodeTime
}

// GetNodeClock is GetNodeTime for a later instant. It advances each vote's clock by the vote's age.
func (t *Tally) GetNodeClock() ClockReading {
	now := time.Now()
	return t.selectClock(func(reading ClockReading) time.Time { return reading.GetTimeAt(now) })
}

func (t *Tally) selectClock(getTime func(ClockReading) time.Time) ClockReading {
	readings := slices.SortedFunc(maps.Values(t.clocks), func(a, b ClockReading) int { return getTime(a).Compare(getTime(b)) })
	return readings[t.Committee.Params.GetDecodeThreshold()-1]
}

// ClockReading is a Vote.Clock, and its arrival by the monotonic clock.
type ClockReading struct{ nodeTime, arrivalTime time.Time }

// GetTimeAt returns the node's time at instant, which is a result of time.Now.
func (r ClockReading) GetTimeAt(instant time.Time) time.Time {
	return r.nodeTime.Add(instant.Sub(r.arrivalTime))
}

// HasQuorum reports whether 2f + 1 authoritative shards have voted. Record then equals or
// supersedes every record of the reference that was certified before the lookup began.
func (t *Tally) HasQuorum() bool {
	return t.getVotedShards().Count() >= t.Committee.Params.GetQuorum()
}

func (t *Tally) getVotedShards() committee.ShardSet {
	return t.Absent.Union(t.Live).Union(t.abstaining)
}

// SplitByPrecondition returns the authoritative shards by their Vote.HasPreconditionEnded, including those whose votes are deferred.
func (t *Tally) SplitByPrecondition() (withPrecondition, withoutPrecondition committee.ShardSet) {
	addShards := func(shards committee.ShardSet, vote *Vote) {
		if shards = shards.Intersect(vote.Authoritative); vote.HasPreconditionEnded {
			withoutPrecondition = withoutPrecondition.Union(shards)
		} else {
			withPrecondition = withPrecondition.Union(shards)
		}
	}
	for _, ballot := range t.Ballots {
		addShards(ballot.Shards, &ballot.Vote)
	}
	for shards, waiting := range t.deferred {
		if waiting.vote.Epoch == t.Committee.Epoch {
			addShards(shards, &waiting.vote)
		}
	}
	return withPrecondition, withoutPrecondition
}

// IsAbsent reports whether the votes prove that the reference is not live.
func (t *Tally) IsAbsent() bool {
	return t.Absent.Count() >= t.Committee.Params.GetQuorum()
}

// IsLive reports whether the votes prove that no tombstone of the reference was certified above LiveRecord.
func (t *Tally) IsLive() bool { return t.Live.Count() >= t.Committee.Params.GetQuorum() }

// isDeniedToAudience reports whether a quorum's latest votes have no record that the lookup's audience can read.
func (t *Tally) isDeniedToAudience() bool {
	count := 0
	for _, ballot := range t.Ballots {
		if t.request.Audience != nil && ballot.GetVisibleRecord(t.request.GetAudience()) == nil {
			count += ballot.Authoritative.Count()
		}
	}
	return count >= t.Committee.Params.GetQuorum()
}

// GetID returns the blob that the lookup names.
func (t *Tally) GetID() blob.ID { return t.request.ID }

// GetReference returns the reference that the lookup names.
func (t *Tally) GetReference() blob.Reference { return t.request.Reference }

// HasOwnRecord reports whether Record is a record of that reference.
func (t *Tally) HasOwnRecord() bool {
	return t.Record != nil && t.Record.Reference == t.request.Reference
}

// IsAuthentic reports whether record has a valid signature.
func (t *Tally) IsAuthentic(record *blob.Record) bool {
	isValid, isKnown := t.validity[*record]
	if !isKnown {
		if t.validity == nil {
			t.validity = map[blob.Record]bool{}
		}
		isValid = t.Committee.VerifyRecord(*record) == nil
		t.validity[*record] = isValid
	}
	return isValid
}

func (t *Tally) isRecordOfReference(record *blob.Record) bool {
	isRelated := record.Reference == t.request.Reference || record.Reference == blob.AllReferences
	return record.ID == t.request.ID && isRelated && !record.IsReservation && t.IsAuthentic(record)
}

// AddRecord counts a record that claims to be the reference's, and reports whether it is.
func (t *Tally) AddRecord(record *blob.Record) bool {
	if !t.isRecordOfReference(record) {
		return false
	}
	if t.Committee.IsOld(record) {
		t.addOldRecord(record)
	} else {
		t.raiseRecords(record)
	}
	return true
}

// raiseRecords counts a verified record, which may be nil.
func (t *Tally) raiseRecords(record *blob.Record) {
	if record != nil {
		t.Record, t.LiveRecord = t.selectHighestRecords(t.Record, t.LiveRecord, record)
		t.MinRank, t.TrustedMinRank = max(t.MinRank, record.GetRank()), max(t.TrustedMinRank, record.GetRank())
	}
}

// selectHighestRecords returns highest and highestLive, either of which may be nil, after added has joined them.
func (t *Tally) selectHighestRecords(highest, highestLive, added *blob.Record) (_, _ *blob.Record) {
	losses := t.Committee.Losses
	if highest != nil && losses.Invalidates(highest, added) {
		return highest, highestLive
	}
	if highest != nil && losses.Invalidates(added, highest) {
		highest = nil
	}
	if highestLive != nil && losses.Invalidates(added, highestLive) {
		highestLive = nil
	}
	// A tombstone of blob.AllReferences replaces the reference's own at the same rank, as it does in an index.
	if highest == nil || added.Obsoletes(*highest) || added.Supersedes(*highest) && !highest.Obsoletes(*added) {
		highest = added
	}
	if !added.IsTombstone() && (highestLive == nil || added.Supersedes(*highestLive)) {
		highestLive = added
	}
	return highest, highestLive
}

// addVote counts the vote of the owner of the shards in owned, which was requested when voteCount was requestedAt.
func (t *Tally) addVote(owned committee.ShardSet, vote Vote, requestedAt int) {
	isAbandoned, isVisible := vote.IsAbandoned, false
	if isAbandoned {
		isVisible = t.request.Audience != nil && vote.GetVisibleRecord(t.request.GetAudience()) != nil
		vote.IsAbandoned = false
		t.addVote(owned.Intersect(vote.Held), vote, requestedAt)
		vote.IsLive, vote.Visible, owned = false, nil, owned.Subtract(vote.Held)
	}
	if owned.IsEmpty() || vote.Record != nil && !t.AddRecord(vote.Record) {
		return
	}
	if vote.Bound != nil {
		bound := GetBound(t.Committee, vote.Bound, t.request.ID, t.request.Reference)
		if bound > t.TrustedMinRank && bound >= t.Committee.Era.GetFloor() && t.IsAuthentic(vote.Bound) {
			if t.MinRank = max(t.MinRank, bound); !t.Committee.IsWriterKeyRetired(vote.Bound.WriterKey) {
				t.TrustedMinRank = bound
			}
		}
	}
	t.addClock(owned, vote.Clock)
	vote.IsLive = vote.IsLive && vote.Record != nil && !vote.Record.IsTombstone()
	vote.Authoritative = vote.Authoritative.Intersect(owned)
	if vote.Epoch != t.Committee.Epoch {
		vote.Authoritative, vote.Held = committee.ShardSet{}, committee.ShardSet{}
	}
	if vote.Record != nil {
		t.addHolders(vote.Authoritative)
	}
	switch {
	case vote.IsLive:
		t.Live = t.Live.Union(vote.Authoritative)
	case vote.OpenIntent != nil:
		t.abstaining = t.abstaining.Union(vote.Authoritative)
	default:
		t.Absent = t.Absent.Union(vote.Authoritative)
	}
	if isAbandoned {
		t.Abandoned = t.Abandoned.Union(vote.Authoritative)
	}
	if isVisible {
		t.AbandonedVisible = t.AbandonedVisible.Union(vote.Authoritative)
	}
	t.Held = t.Held.Union(vote.Held.Intersect(owned))
	t.updateBallot(owned, vote, requestedAt)
}

func (t *Tally) addClock(owned committee.ShardSet, clock int64) {
	if t.clocks == nil {
		t.clocks = map[int]ClockReading{}
	}
	reading := ClockReading{time.UnixMilli(clock), time.Now()}
	for shard := range owned.All() {
		t.clocks[shard] = reading
	}
}

func (t *Tally) updateBallot(owned committee.ShardSet, vote Vote, requestedAt int) {
	t.voteCount++
	t.compareRemovals(&vote)
	ballot := &Ballot{Vote: vote, Shards: owned, UnchangedFrom: t.voteCount, digests: map[RecordDigest]bool{vote.Digest: true}}
	index := slices.IndexFunc(t.Ballots, func(other *Ballot) bool { return other.Shards == owned })
	if index < 0 {
		isReplaced := func(other *Ballot) bool { return !other.Shards.Intersect(owned).IsEmpty() }
		t.Ballots = append(slices.DeleteFunc(t.Ballots, isReplaced), ballot)
		return
	}
	// A record that expires changes the answer and not the digest.
	if previous := t.Ballots[index]; vote.hasSameRecords(&previous.Vote) && previous.Authoritative == vote.Authoritative &&
		previous.UnlistedDigest == vote.UnlistedDigest && previous.listsRemovals() == vote.listsRemovals() &&
		previous.IsLive == vote.IsLive && (previous.Visible == nil) == (vote.Visible == nil) && (previous.OpenIntent == nil) == (vote.OpenIntent == nil) {
		ballot.UnchangedFrom, ballot.UnchangedUntil = previous.UnchangedFrom, requestedAt
		ballot.inheritDigests(previous)
	}
	t.Ballots[index] = ballot
}
