package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

var stateOutcomes = map[wire.PairState]Outcome{
	wire.PairHeld: Present, wire.PairDeleted: Deleted, wire.PairUnknown: Unknown, wire.PairInvalid: Damaged, wire.PairNeeded: Damaged,
}

// offerPair sends pair to the owner of its slot, if that needs it. file is nil if the pair is damaged.
func (m *importer) offerPair(ctx context.Context, path string, pair store.FilePair, file io.ReaderAt) Result {
	result := Result{Path: path, Pair: &pair}
	var owner committee.NodeID
	err := m.cluster.retryOperation(ctx, func(current *committee.Committee) (err error) {
		owner = current.GetSlot(m.params.GetPartition(pair.ID), pair.Shard).Owner
		if cause, hasFailed := m.cluster.failedNodes.Load(owner); hasFailed {
			result.Outcome, result.Err = Failed, cause.(error)
			return nil
		}
		result.Outcome, err = m.sendPair(ctx, current, owner, pair, file)
		if _, isReadError := errors.AsType[readError](err); isReadError {
			result.Outcome, result.Err, err = Failed, err, nil
		}
		return err
	})
	if err != nil {
		result.Outcome, result.Err = Failed, err
		m.cluster.failedNodes.Store(owner, err)
	}
	return result
}

// readError is an error of the input, which no retry of a node ends.
type readError struct{ error }

func (m *importer) sendPair(
	ctx context.Context, current *committee.Committee, owner committee.NodeID, pair store.FilePair, file io.ReaderAt,
) (Outcome, error) {
	request := wire.ImportPairRequest{ID: pair.ID, Shard: pair.Shard, UploadID: rand.Uint64(), IsLean: pair.Layout.IsLean}
	var reply wire.ImportPairReply
	callOwner := func(payload ...[]byte) error {
		call := rpc.Request{Method: wire.MethodImportPair, Header: codec.Marshal(request), Payload: payload}
		return m.cluster.callNode(ctx, current, owner, call, pair.Layout.GetPairSize(), &reply)
	}
	if err := callOwner(); err != nil {
		return Failed, err
	}
	for ; reply.State == wire.PairNeeded && file != nil && request.Group < pair.Layout.GetGroupCount(); request.Group++ {
		content, err := pair.ReadTransfer(file, request.Group)
		if err != nil {
			return Failed, readError{err}
		}
		if err := callOwner(content); err != nil {
			return Failed, err
		}
		if reply.State == wire.PairHeld {
			return Stored, nil
		}
	}
	if reply.State == wire.PairDeleted && reply.MayLackReferences && !m.indexedIDs[pair.ID] {
		return Unknown, nil
	}
	outcome, isKnown := stateOutcomes[reply.State]
	if !isKnown {
		return Failed, fmt.Errorf("node %s has answered with the unknown state %d", owner, reply.State)
	}
	return outcome, nil
}
