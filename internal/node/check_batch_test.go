package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestBatchedChecksAreValidatedAndAnsweredByIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startNode(t)
		for _, request := range f.requests[:2] { // These store and commit f.record.
			_, err := f.sendRequest(identity.RoleGateway, request)
			require.NoError(t, err)
		}
		held := wire.CheckRequest{Records: []blob.Record{f.record}, NeedsAcknowledgement: true}
		lacking := wire.CheckRequest{Records: []blob.Record{{ID: blob.ID{1}, ExpiresAt: blob.NoExpiry}}, NeedsAcknowledgement: true}
		sendBatch := func(batched ...wire.CheckRequest) (reply wire.CheckReply, err error) {
			request := held
			request.BatchedRequests = batched
			header, err := f.sendRequest(identity.RoleNode, rpc.Request{Method: wire.MethodCheckRecords, Class: rpc.ClassRepair, Header: codec.Marshal(request)})
			if err == nil {
				err = codec.Unmarshal(header, &reply)
			}
			return reply, err
		}
		reply, err := sendBatch(lacking, held)
		require.NoError(t, err)
		require.Equal(t, []bool{false}, reply.IsLacking)
		require.Len(t, reply.BatchedReplies, 2)
		require.Equal(t, []bool{true}, reply.BatchedReplies[0].IsLacking)
		require.Equal(t, []bool{false}, reply.BatchedReplies[1].IsLacking)
		_, err = sendBatch(wire.CheckRequest{Partition: handlerParams.PartitionCount})
		require.ErrorContains(t, err, "partition")
		_, err = sendBatch(make([]wire.CheckRequest, wire.MaxPageRecords)...)
		require.ErrorContains(t, err, "record count")
	})
}
