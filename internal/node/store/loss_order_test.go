package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// Bug 7112.
func TestRecordAfterALossReplacesAHigherOneFromBeforeInEitherOrder(t *testing.T) {
	const lossEpoch, lossEra = 10, blob.Era(2)
	own, base := blob.Reference{Owner: "alice"}, lossEra.GetBase()
	newRecord := func(reference blob.Reference, epoch uint64, rank blob.Rank) blob.Record {
		return blob.Record{Reference: reference, Epoch: epoch, ExpiresAt: blob.NoExpiry, Signature: [64]byte{byte(epoch)}}.WithRank(rank)
	}
	for name, test := range map[string]struct{ replaced, expected blob.Record }{
		"deletion":                   {newRecord(own, 9, base+5), newRecord(own, 10, base)},
		"public record":              {newRecord(own, 9, base+3), newRecord(own, 11, base+1)},
		"earlier deletion of all":    {newRecord(blob.AllReferences, 9, base+5), newRecord(own, 10, base)},
		"later deletion of all":      {newRecord(own, 9, base+3), newRecord(blob.AllReferences, 10, base+2)},
		"slow upload after the loss": {newRecord(own, 11, base), newRecord(own, 10, base+2)},
		"slow upload across it":      {newRecord(own, 10, base-3), newRecord(own, 9, base-1)},
	} {
		for _, isReversed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/isReversed=", isReversed), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					f.getLosses = func() blob.Losses {
						return blob.Losses{{Epoch: lossEpoch, Era: lossEra}, {Epoch: 20, Era: lossEra + 1}}
					}
					records := []blob.Record{test.replaced, test.expected}
					if isReversed {
						records = []blob.Record{test.expected, test.replaced}
					}
					_, err := f.MergeRecords(records...)
					require.NoError(t, err)
					state, err := f.GetReference(blob.ID{}, own)
					require.NoError(t, err)
					require.Equal(t, 1, state.Entry.GetRecordCount())
					require.Equal(t, test.expected, *state.Record)
					require.Equal(t, test.expected, *state.Bound)
				})
			})
		}
	}
}
