package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
)

func TestTrieFollowsMergesDeletionsAndDrops(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		random, sharedID := rand.New(rand.NewPCG(1, 0)), blob.ID{0, 7}
		for step := range uint32(40) {
			for range random.IntN(100) {
				record := blob.Record{
					ID:         blob.ID{0, byte(random.Uint32())},
					Generation: 3 * step,
					ExpiresAt:  random.Int64N(9),
				}
				if random.IntN(2) == 0 {
					record.ID, record.Reference = sharedID, blob.Reference{
						Owner: "a",
						Name:  fmt.Sprint(random.IntN(500)),
					}
				}
				_, err := f.MergeRecords(record)
				require.NoError(t, err)
			}
			switch step % 20 {
			case 9:
				_, err := f.MergeRecords(
					blob.Record{ID: sharedID, Reference: blob.AllReferences, Generation: 3*step - 1},
				)
				require.NoError(t, err)
			case 19:
				require.NoError(t, f.DropIndex(0))
			}
			var expected merkle.MemoryIndex
			require.NoError(t, f.ScanEntries(0, func(entry Entry) bool {
				_, err := f.ScanBlobRecords(entry, nil, func(record blob.Record) bool {
					if random.IntN(50) == 0 {
						require.NoError(t, f.DeleteRecord(record))
					} else {
						expected.MergeRecord(record)
					}
					return true
				})
				return err == nil
			}))
			for _, prefix := range []string{fmt.Sprintf("%s%x", sharedID, step%16), "000", "", "f"} {
				expectedNode, _ := expected.GetNode(0, merkle.Prefix(prefix))
				node, err := f.GetNode(0, merkle.Prefix(prefix))
				require.NoError(t, err)
				require.Equal(t, expectedNode, node, "step %d, prefix %q", step, prefix)
			}
		}
	})
}
