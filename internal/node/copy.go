package node

import (
	"context"
	"errors"
	"slices"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/copystore"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	copyDirectoryName = "copies"
	// Copies yield their space to pairs. New ones need free space of 1/copyFreeDivisor of the stored bytes, and
	// all are removed below 1/copyEvictionDivisor.
	copyFreeDivisor     = 2
	copyEvictionDivisor = 3
)

// ownsCopy reports whether the whole copy of blob id belongs on this node.
func (s *service) ownsCopy(id blob.ID) bool {
	current := s.config.Agent.GetView().Committee
	return current.GetSlot(s.params.GetPartition(id), wire.GetCopyShard(s.params, id)).Owner == s.config.ID
}

func (s *service) hasFreeSpace(storedDivisor int64) bool {
	usage := s.store.GetUsage()
	return usage.Writable && usage.FreeBytes >= usage.StoredBytes/storedDivisor
}

// handleReadCopy serves stripes of a whole copy. The gateway relies on the lease and not on the status, which only
// makes an honest node stop at once.
func (s *service) handleReadCopy(_ context.Context, call *rpc.Call, request *wire.CopyRequest) error {
	if err := errors.Join(
		checkIndex("first stripe", request.FirstStripe, wire.MaxReadStripes),
		checkIndex("stripe count", request.StripeCount, wire.MaxReadStripes+1),
	); err != nil {
		return err
	}
	request.WithState, request.WithRecord = true, false
	status, entry, err := s.getReadStatus(&request.ReadRequest)
	if err != nil {
		return err
	}
	if !status.State.IsLive() || len(entry.Pairs) == 0 {
		return sendReply(call, status)
	}
	layout := blob.Layout{Params: s.params, Size: entry.Pairs[0].BlobSize}
	stripeCount := layout.ClampStripeCount(request.FirstStripe, request.StripeCount)
	offset := layout.GetStripeOffset(request.FirstStripe)
	length := min(layout.GetStripeOffset(request.FirstStripe+stripeCount), layout.Size) - offset
	if layout.Size > wire.GetMaxCopySize(s.params) || length <= 0 || length > int64(request.MaxSize) {
		return sendReply(call, status)
	}
	var found copystore.Copy
	if s.store.RunForeground(func() (err error) {
		found, err = s.copies.ReadCopy(request.ID, offset, int(length))
		return err
	}) != nil {
		if s.ownsCopy(request.ID) && s.hasFreeSpace(copyFreeDivisor) {
			status.Missing = []int{wire.GetCopyShard(s.params, request.ID)}
		}
		return sendReply(call, status)
	}
	prefix := wire.CopyPrefix{Lease: found.Lease}
	if layout.GetStripeCount() > 1 {
		if prefix.Proof, err = s.readProof(entry, &request.ReadRequest); err != nil {
			bufferpool.Put(found.Buffer)
			return err
		}
	}
	parts := append(make([]rpc.Reply, 0, 1+typicalGroupLength), rpc.Reply{Header: codec.Marshal(status), Payload: prefix.Bytes()})
	for stripe := range slices.Chunk(found.Content, s.params.StripeSize) {
		parts = append(parts, rpc.Reply{Payload: stripe})
	}
	return call.QueueParts(found.Buffer, parts...)
}

// handleStoreCopy keeps a copy if there is room. It does not wait for the blob's record, which may arrive later.
func (s *service) handleStoreCopy(ctx context.Context, call *rpc.Call, request *wire.StoreCopyRequest) error {
	if err := checkIndex("copy size", len(call.Payload), int(wire.GetMaxCopySize(s.params))+1); err != nil {
		return err
	}
	isActivated := s.config.Agent.GetView().Committee.GetFormat() >= committee.ReferenceFormat
	if isActivated && s.ownsCopy(request.ID) && s.hasFreeSpace(copyFreeDivisor) {
		if err := s.store.RunBackground(ctx, len(call.Payload), func() error {
			defer s.removeCopyIfEnded(request.ID)
			return s.copies.WriteCopy(request.ID, request.Lease, call.Payload)
		}); err != nil {
			return err
		}
	}
	return sendReply(call, s.getStamp())
}
