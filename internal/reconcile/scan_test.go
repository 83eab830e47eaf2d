package reconcile

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/store"
)

func TestScanThatFailsHalfwayDoesNotCompleteASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		var readCount atomic.Int64
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && isFailing.Load() && readCount.Add(1) > 200 {
				return syscall.EIO
			}
			return nil
		}))
		index, err := store.Open(store.Config{FS: fs, Directory: "/store", Params: testParams})
		require.NoError(t, err)
		defer index.Close()
		// Tombstones need no pairs. So many of them reach a table file, which no cache holds yet.
		for number := range 40_000 {
			_, err := index.MergeRecords(blob.Record{ID: blob.ID{byte(number >> 8), byte(number)}, Generation: 1})
			require.NoError(t, err)
		}
		time.Sleep(time.Second)

		cluster := committeetest.New(t, testParams, 4)
		agent, err := membership.NewAgent(membership.Config{
			FS: fs, Directory: "/agent", ClusterKey: cluster.ClusterPublicKey, Self: identity.Peer{Role: identity.RoleNode, ID: "n0"},
		})
		require.NoError(t, err)
		require.NoError(t, agent.InstallCommittee(cluster.AdvanceEpoch().Bytes()))
		r := New(Config{Self: "n0", Store: index, Agent: agent, Now: time.Now, Logger: slog.New(slog.DiscardHandler)})
		r.partitions[0].syncedAt.Store(new(time.Now()))

		isFailing.Store(true)
		r.scanPartitions(t.Context(), r.getRoles())
		require.NotEmpty(t, r.GetReport().IncompleteSlots)
		require.Empty(t, r.GetSettledSlots(committee.NewFullSet(1)).Settled)

		isFailing.Store(false)
		time.Sleep(scanRetryDelay)
		r.scanPartitions(t.Context(), r.getRoles())
		require.Empty(t, r.GetReport().IncompleteSlots)
	})
}
