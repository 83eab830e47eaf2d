package release

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
)

func TestUnreadablePairIsHeldUntilItsOwnerConfirmsIt(t *testing.T) {
	for _, test := range []struct{ isRestarted, isConfirmed bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem, isReadable := assignmenttest.NewUnreadableFS()
				source := assignmenttest.OpenStoreOnFS(t, testParams, fileSystem)
				ids := assignmenttest.StorePairs(t, source, testParams, 0, 1)
				_, err := source.MergeRecords(blob.Record{ID: ids[0], ExpiresAt: blob.NoExpiry})
				require.NoError(t, err)
				stopStore := assignmenttest.StartStore(t, source)
				time.Sleep(11 * time.Minute)
				require.Zero(t, source.GetUsage().PairCount, "the scrub has dropped the pair")
				if test.isRestarted {
					stopStore()
					require.NoError(t, source.Close())
					source = assignmenttest.OpenStoreOnFS(t, testParams, fileSystem)
				}

				refusedIDs := ids
				if test.isConfirmed {
					refusedIDs = nil
				}
				r := newTestReleaser(t, source, func() bool { return false }, refusedIDs...)
				require.NoError(t, r.releaseToOwner(t.Context(), r.GetRoles(), "n4", []assignment.Slot{{Shard: 0}, {Shard: 1}}))
				require.Equal(t, !test.isConfirmed, r.getUnreleasedShards(r.GetRoles(), 0).Has(0))
				require.Equal(t, !test.isConfirmed, r.hasIndex(0))

				time.Sleep(time.Minute)
				isReadable.Store(true)
				if test.isRestarted {
					require.NoError(t, source.Close())
					source = assignmenttest.OpenStoreOnFS(t, testParams, fileSystem)
				}
				time.Sleep(time.Minute)
				if !test.isConfirmed {
					require.EqualValues(t, 1, source.GetUsage().PairCount)
				} else if !test.isRestarted {
					require.Zero(t, source.GetUsage().StoredBytes)
				}
			})
		})
	}
}
