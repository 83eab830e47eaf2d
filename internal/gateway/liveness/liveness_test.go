package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/wire"
)

// testParams has f = 1, and node i owns shard i.
var testParams = blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}

func runCheck(t *testing.T, cluster *committeetest.Cluster, audience string, statuses ...wire.ReadStatus) Check {
	check := NewCheck(blob.ID{}, blob.Audience{Owner: audience}, nil, nil)
	for shard, status := range statuses {
		status.Epoch += cluster.Committee.Epoch
		require.NoError(t, check.AddStatus(cluster.Committee, Status{
			ReadStatus: &status, Sender: committeetest.GetNodeID(shard), Shards: committee.NewShardSet(shard),
		}))
	}
	return check
}

func TestReadNeedsFreshShardsThatSupportTheRecord(t *testing.T) {
	cluster := committeetest.New(t, testParams, 4)
	newStatus := func(state wire.State, liveUntil int64, record *blob.Record) wire.ReadStatus {
		return wire.ReadStatus{IsFresh: true, State: state, LiveUntil: liveUntil, Record: record}
	}
	public := new(cluster.SignRecord(blob.Record{Reference: blob.Reference{Owner: "a"}, ExpiresAt: 100}))
	private := new(cluster.SignRecord(blob.Record{Reference: blob.Reference{Owner: "a"}, Generation: 1, ExpiresAt: 100}))
	first := newStatus(wire.StatePublic, 100, public)
	for name, test := range map[string]struct {
		statuses []wire.ReadStatus
		expected *Result
	}{
		"one shard":           {[]wire.ReadStatus{first}, nil},
		"no record":           {[]wire.ReadStatus{newStatus(wire.StatePublic, 100, nil), newStatus(wire.StatePublic, 100, nil)}, nil},
		"stale shard":         {[]wire.ReadStatus{first, {State: wire.StatePublic, LiveUntil: 100}}, nil},
		"unreported state":    {[]wire.ReadStatus{first, {IsFresh: true}}, nil},
		"narrower visibility": {[]wire.ReadStatus{first, newStatus(wire.StatePrivate, 100, nil)}, nil},
		"another reference":   {[]wire.ReadStatus{first, newStatus(wire.StatePublic, 200, nil)}, &Result{*public, 100, false}},
		"false early expiry": {
			[]wire.ReadStatus{newStatus(wire.StatePublic, 1, nil), first, first}, &Result{*public, 100, false},
		},
		"private on one shard": {
			[]wire.ReadStatus{newStatus(wire.StatePrivate, 100, private), newStatus(wire.StatePublic, 100, nil)},
			&Result{*private, 100, true},
		},
	} {
		check := runCheck(t, cluster, "a", test.statuses...)
		result, isAllowed := check.GetResult()
		if require.Equal(t, test.expected != nil, isAllowed, name); isAllowed {
			require.Equal(t, *test.expected, result, name)
		}
	}
	check := NewCheck(blob.ID{}, blob.Audience{Owner: "b"}, private, nil)
	require.Nil(t, check.GetRecord())
	require.Error(t, check.AddStatus(cluster.Committee, Status{ReadStatus: new(newStatus(wire.StatePublic, 100, private))}))
}

func TestStatusesProveAbsenceOnlyWithOneEpochAndDigest(t *testing.T) {
	cluster, none := committeetest.New(t, testParams, 4), wire.ReadStatus{State: wire.StateNone}
	for third, isAbsent := range map[*wire.ReadStatus]bool{
		&none:                      true,
		{State: wire.StateUnknown}: false,
		{State: wire.StateNone, Digest: wire.RecordDigest{1}}: false,
		{State: wire.StateNone, Stamp: wire.Stamp{Epoch: 1}}:  false,
	} {
		check := runCheck(t, cluster, "", none, none, *third)
		require.Equal(t, isAbsent, check.IsAbsent(testParams), "%+v", *third)
	}
}

func TestVotesWithDifferentDigestsMustOverlapInTime(t *testing.T) {
	for intervals, isAbsent := range map[[3][2]int]bool{
		{{1, 3}, {2, 3}, {3, 3}}: true,
		{{1, 0}, {2, 0}, {3, 0}}: false,
		{{1, 2}, {2, 3}, {3, 3}}: false,
		{{1, 3}, {2, 3}, {4, 0}}: false,
	} {
		var ballots []*wire.Ballot
		for shard, interval := range intervals {
			vote := wire.Vote{Authoritative: committee.NewShardSet(shard), Digest: wire.RecordDigest{byte(shard)}}
			ballots = append(ballots, &wire.Ballot{Vote: vote, UnchangedFrom: interval[0], UnchangedUntil: interval[1]})
		}
		require.Equal(t, isAbsent, provesAbsence(testParams, ballots), intervals)
	}
}

func TestVoteWithAnUnreadableVisibleRecordProvesNoAbsence(t *testing.T) {
	c := committeetest.New(t, testParams, 4).Committee
	for visible, expected := range map[*blob.Record]error{nil: ErrNotFound, {Generation: 1}: wire.ErrUndecided} {
		tally := wire.NewTally(c, wire.LookupRequest{})
		for shard := range testParams.ShardCount {
			owned := committee.NewShardSet(shard)
			tally.CountVote(owned, wire.Vote{Stamp: wire.Stamp{Epoch: c.Epoch}, Authoritative: owned, Visible: visible})
		}
		_, err := DecideVotes(tally, blob.ID{}, "")
		require.ErrorIs(t, err, expected)
	}
}

func TestAbandonedVoteDeniesTheBlobOnceForEachShardWithoutAPair(t *testing.T) {
	cluster := committeetest.New(t, testParams, 1)
	tally, owned := wire.NewTally(cluster.Committee, wire.LookupRequest{}), committee.NewFullSet(testParams.ShardCount)
	decideVote := func(heldShards ...int) error {
		tally.CountVote(owned, wire.Vote{
			Stamp: wire.Stamp{Epoch: cluster.Committee.Epoch}, Authoritative: owned,
			Record: new(cluster.SignRecord(blob.Record{ExpiresAt: blob.NoExpiry})), IsLive: true,
			Held: committee.NewShardSet(heldShards...), IsAbandoned: true,
		})
		_, err := DecideVotes(tally, blob.ID{}, "")
		return err
	}
	require.ErrorIs(t, decideVote(0, 1), wire.ErrUndecided)
	require.ErrorIs(t, decideVote(0, 2), wire.ErrUndecided)
	require.ErrorIs(t, decideVote(0), ErrNotFound)
}

// Shard 0 has missed the deletion of the reference outside S3.
func TestStaleRecordOutsideS3GetsNoSupportFromAReferenceOfS3(t *testing.T) {
	cluster := committeetest.New(t, testParams, 4)
	newRecord := func(name string) *blob.Record {
		return new(cluster.SignRecord(blob.Record{Reference: blob.Reference{Owner: "a", Name: name}, Generation: 1, ExpiresAt: 100}))
	}
	deleted, live := newRecord(""), newRecord("s3/key")
	records := []*blob.Record{deleted, live, live, live}
	tally := &wire.Tally{Committee: cluster.Committee}
	var statuses []wire.ReadStatus
	for shard, record := range records {
		statuses = append(statuses, wire.ReadStatus{IsFresh: true, State: wire.GetLiveState(record, committee.AccessFormat), LiveUntil: 100, Record: record})
		tally.Ballots = append(tally.Ballots, &wire.Ballot{Vote: wire.Vote{IsFresh: true, Visible: record}, Shards: committee.NewShardSet(shard)})
	}
	check := runCheck(t, cluster, "a", statuses...)
	require.True(t, check.NeedsLookup(true, false))
	result, err := DecideVotes(tally, blob.ID{}, "a")
	require.NoError(t, err)
	require.Equal(t, live.Reference, result.Record.Reference)
}
