package node

import (
	"context"

	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// handleVerifyPairs drops the pairs that it finds damaged.
func (s *service) handleVerifyPairs(ctx context.Context, call *rpc.Call, request *wire.VerifyRequest) error {
	reply := wire.VerifyReply{Stamp: s.getStamp()}
	for shard := range request.Shards.All() {
		if err := ctx.Err(); err != nil {
			return err
		}
		reader, err := s.openGroup(request.ID, shard, request.FirstGroup)
		if err == nil {
			err = reader.VerifyGroups(request.FirstGroup, request.EndGroup)
			reader.Close()
		}
		if err == nil {
			reply.Intact = reply.Intact.With(shard)
		} else if !isMissing(err) {
			return err
		}
	}
	return sendReply(call, reply)
}
