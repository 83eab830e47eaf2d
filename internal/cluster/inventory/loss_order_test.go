package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 8132.
func TestListingPrefersARecordAfterALossToAHigherEarlierOne(t *testing.T) {
	cluster := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}, 4)
	cluster.Committee.Losses = blob.Losses{{Epoch: 1}}
	own := blob.Reference{Owner: "alice"}
	newRecord := func(reference blob.Reference, epoch uint64, rank blob.Rank) blob.Record {
		return cluster.SignRecord(blob.Record{Reference: reference, Epoch: epoch, ExpiresAt: blob.NoExpiry}.WithRank(rank))
	}
	newPage := func(record blob.Record) wire.RecordPage {
		return wire.RecordPage{Records: []blob.Record{record}, AnswerCount: 1}
	}
	for name, test := range map[string]struct{ lost, expected blob.Record }{
		"public record":           {newRecord(own, 0, 3), newRecord(own, 1, 1)},
		"deletion":                {newRecord(own, 0, 5), newRecord(own, 1, 0)},
		"earlier deletion of all": {newRecord(blob.AllReferences, 0, 5), newRecord(own, 1, 0)},
		"later deletion of all":   {newRecord(own, 0, 3), newRecord(blob.AllReferences, 1, 2)},
	} {
		t.Run(name, func(t *testing.T) {
			for lostIndex := range 3 {
				pages := []wire.RecordPage{newPage(test.expected), newPage(test.expected), newPage(test.expected)}
				pages[lostIndex] = newPage(test.lost)
				records, err := listRecords(t, cluster, pages...)
				require.NoError(t, err)
				require.Contains(t, records, test.expected)
				if test.lost.Reference == own {
					require.NotContains(t, records, test.lost)
				}
			}
		})
	}
}
