package blob

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordsWithAPurposeSurviveTheirEncoding(t *testing.T) {
	for _, reference := range []Reference{{}, {Owner: "a", Name: "b"}} {
		record := Record{ID: ID{1}, Reference: reference, ExpiresAt: 5}.WithRank(3)
		intent := NewIntent(record, 7, false)
		for _, expected := range []Record{intent, NewWithdrawal(intent), NewSettlement(record)} {
			var decoded Record
			require.NoError(t, decoded.UnmarshalBinary(expected.Bytes()))
			require.Equal(t, expected, decoded)
			require.Len(t, expected.Bytes(), expected.GetEncodedSize())
			require.Zero(t, expected.GetBound(record.ID, reference))
			require.NotEqual(t, record.GetKey(), expected.GetKey())
		}
	}
}

func TestOnlyAWithdrawalOrASettlementEndsAnIntent(t *testing.T) {
	newRecord := func(rank Rank, expiresAt int64) Record {
		return Record{Reference: Reference{Owner: "a"}, ExpiresAt: expiresAt}.WithRank(rank)
	}
	intent, deletion := NewIntent(newRecord(3, 5), 7, false), Record{Reference: AllReferences, Generation: 5, ExpiresAt: NoExpiry}
	otherReference := newRecord(5, NoExpiry)
	otherReference.Reference.Name = "other"
	for name, test := range map[string]struct {
		record     Record
		isIncluded bool
	}{
		"own record":                      {newRecord(3, 5), false},
		"tombstone":                       {newRecord(5, NoExpiry), false},
		"tombstone of all references":     {deletion, false},
		"withdrawal":                      {NewWithdrawal(intent), true},
		"withdrawal of another lock":      {NewWithdrawal(NewIntent(newRecord(3, 5), 8, false)), false},
		"own settlement":                  {NewSettlement(newRecord(3, 5)), true},
		"settlement of a lower rank":      {NewSettlement(newRecord(2, NoExpiry)), false},
		"settlement of an earlier expiry": {NewSettlement(newRecord(6, 4)), false},
		"private settlement":              {NewSettlement(newRecord(4, NoExpiry)), false},
		"settlement of another reference": {NewSettlement(otherReference), false},
		"settlement of all references":    {NewSettlement(deletion), true},
	} {
		require.Equal(t, test.isIncluded, test.record.Includes(intent), name)
		require.False(t, intent.Includes(test.record), name)
	}
}
