package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/wire"
)

// A node of d74b435e votes with the owner's record that expires last, and with that of the named reference.
func TestVotesThatIgnoreTheScopeAllowNoMoreAndProveNoAbsence(t *testing.T) {
	cluster := committeetest.New(t, testParams, 4)
	newRecord := func(name string) *blob.Record {
		return new(cluster.SignRecord(blob.Record{Reference: blob.Reference{Owner: "a", Name: name}, Generation: uint32(blob.KindPrivate), ExpiresAt: 100}))
	}
	site := blob.Audience{Owner: "a", Scope: blob.ScopeReference, ReferenceName: "site/1"}
	for name, test := range map[string]struct {
		audience      blob.Audience
		vote          wire.Vote
		expectedError error
	}{
		"site's reference":  {site, wire.Vote{Visible: newRecord("plain"), Record: newRecord("site/1"), IsLive: true}, nil},
		"another reference": {site, wire.Vote{Visible: newRecord("plain")}, wire.ErrUndecided},
		"no reference":      {site, wire.Vote{}, ErrNotFound},
		"S3 object":         {blob.Audience{Owner: "a", Scope: blob.ScopeOutsideS3}, wire.Vote{Visible: newRecord("s3/key")}, wire.ErrUndecided},
		"named S3 object":   {blob.Audience{Owner: "a", Scope: blob.ScopeUnretained}, wire.Vote{Visible: newRecord("s3/key")}, nil},
		"retained":          {blob.Audience{Owner: "a", Scope: blob.ScopeUnretained}, wire.Vote{Visible: newRecord(blob.RetainedPrefix)}, wire.ErrUndecided},
	} {
		tally := wire.NewTally(cluster.Committee, wire.LookupRequest{Reference: blob.Reference{Owner: "a", Name: "site/1"}})
		for shard := range testParams.ShardCount {
			test.vote.Epoch, test.vote.IsFresh, test.vote.Authoritative = cluster.Committee.Epoch, true, committee.NewShardSet(shard)
			tally.CountVote(test.vote.Authoritative, test.vote)
		}
		_, err := decideVotes(tally, blob.ID{}, test.audience, nil)
		require.ErrorIs(t, err, test.expectedError, name)
	}
}
