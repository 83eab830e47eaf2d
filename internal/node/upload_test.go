package node

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// buildStoreRequests returns the requests that upload groupCount groups for all shards.
func buildStoreRequests(t *testing.T, groupCount int) (requests []rpc.Request) {
	coder, err := erasure.NewCodec(handlerParams)
	require.NoError(t, err)
	metadata, pairGroups, err := coder.EncodeBlob(make([]byte, groupCount*handlerParams.GetGroupSize()))
	require.NoError(t, err)
	for group := range groupCount {
		header, payload := wire.StoreRequest{Shards: committee.NewFullSet(handlerParams.ShardCount), Group: group}, [][]byte{}
		if group == 0 {
			header.MetadataSize, payload = len(metadata.Bytes()), append(payload, slices.Clone(metadata.Bytes()))
		}
		for shard := range handlerParams.ShardCount {
			payload = append(payload, pairGroups[group][handlerParams.GetSliverIndex(metadata.GetID(), shard)])
		}
		requests = append(requests, rpc.Request{Method: wire.MethodStore, Header: codec.Marshal(header), Payload: payload})
	}
	return requests
}

func (f *handlerFixture) sendGatewayRequests(t *testing.T, requests ...rpc.Request) {
	for _, request := range requests {
		_, err := f.sendRequest(identity.RoleGateway, request)
		require.NoError(t, err)
	}
}

func TestLargeUploadIsSyncedBeforeItsLastGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncCount atomic.Int32
		f := startNodeOnFS(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".segment") {
				syncCount.Add(1)
			}
			return nil
		})))
		requests := buildStoreRequests(t, 4)
		f.sendGatewayRequests(t, requests[:3]...) // about 40 MiB of pairs
		require.Positive(t, syncCount.Load())
		f.sendGatewayRequests(t, requests[3])
	})
}

func TestKeepaliveKeepsAnIdleUploadOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, requests := startNode(t), buildStoreRequests(t, 2)
		f.sendGatewayRequests(t, requests[0])
		for range 30 {
			time.Sleep(wire.UploadIdleTimeout / 2)
			f.sendGatewayRequests(t, rpc.Request{Method: wire.MethodKeepUpload, Header: codec.Marshal(wire.KeepUploadRequest{})})
		}
		f.sendGatewayRequests(t, requests[1])
	})
}

type fixedSpaceFS struct {
	vfs.FS
	freeBytes uint64
}

func (f fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes, TotalBytes: f.freeBytes}, nil
}

func TestOnlyADisconnectedUploadYieldsItsSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, first := startNodeOnFS(t, fixedSpaceFS{vfs.NewMem(), 40 << 20}), buildStoreRequests(t, 2)[0] // about 27 MiB of pairs
		other := rpc.NewEndpoint(rpc.Config{Network: f.network.NewHost(identity.Peer{Role: identity.RoleGateway, ID: "other"})})
		defer other.Close()
		receiver := &replyReceiver{done: make(chan error, 1)}
		other.Start(wire.GetTarget(committeetest.NewMember("n0")), first, receiver)
		require.NoError(t, <-receiver.done)
		sendTwice := func() (err error) {
			for range 2 {
				time.Sleep(2 * time.Second)
				_, err = f.sendRequest(identity.RoleGateway, first)
			}
			return err
		}
		require.ErrorContains(t, sendTwice(), "bytes needed")
		other.Close()
		require.NoError(t, sendTwice())
	})
}

func TestAbortedUploadReleasesItsSpaceAndTableEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, requests := startNodeOnFS(t, fixedSpaceFS{vfs.NewMem(), 40 << 20}), buildStoreRequests(t, 2) // about 27 MiB of pairs
		f.sendGatewayRequests(t, requests[0], rpc.Request{Method: wire.MethodAbortUpload, Header: codec.Marshal(wire.KeepUploadRequest{})})
		time.Sleep(2 * time.Second)
		f.sendGatewayRequests(t, requests...)
	})
}
