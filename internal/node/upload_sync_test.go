package node

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestFirstWriteIsDurableAfterOneSyncOfTheIndex(t *testing.T) {
	for name, hasRecord := range map[string]bool{"with its reservation": false, "without, because of a record": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var syncCount atomic.Int32
				memory := vfs.NewCrashableMem()
				f := startNodeOnFS(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".log") {
						syncCount.Add(1)
					}
					return nil
				})))
				f.sendGatewayRequests(t, buildStoreRequests(t, 1)...) // It creates the segments.
				if hasRecord {
					_, err := f.node.service.Load().store.MergeRecords(f.record)
					require.NoError(t, err)
				}
				request := f.requests[0]
				var header wire.StoreRequest
				require.NoError(t, codec.Unmarshal(request.Header, &header))
				header.WithVote, header.Reservation = true, new(f.SignRecord(blob.NewReservation(f.record.ID, blob.Reference{}, 0)))
				request.Header = codec.Marshal(header)
				syncCount.Store(0)
				f.sendGatewayRequests(t, request)
				require.EqualValues(t, 1, syncCount.Load())

				survivor, err := store.Open(store.Config{FS: memory.CrashClone(vfs.CrashCloneCfg{}), Directory: "/store", Params: handlerParams})
				require.NoError(t, err)
				defer survivor.Close()
				state, err := survivor.GetReference(f.record.ID, blob.Reference{})
				require.NoError(t, err)
				require.Equal(t, header.Shards, state.Entry.GetShards())
				require.NotNil(t, state.Bound)
			})
		})
	}
}
