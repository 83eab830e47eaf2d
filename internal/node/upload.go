package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

var errAbandoned = errors.New("the blob has a live record, but no pair")

// handleStore writes one group of an upload, and makes the pairs durable after the last.
func (s *service) handleStore(ctx context.Context, call *rpc.Call, request *wire.StoreRequest) error {
	if err := checkIndex("metadata size", request.MetadataSize, len(call.Payload)+1); err != nil {
		return err
	}
	key := uploadKey{call.Peer.ID, request.UploadID}
	if request.MetadataSize > 0 {
		call.JoinBatch()
		if err := s.openUpload(key, request, call.Payload[:request.MetadataSize]); errors.Is(err, errAbandoned) {
			return sendReply(call, wire.StoreReply{Stamp: s.getStamp(), IsAbandoned: true})
		} else if err != nil {
			// The uploads of a crashed gateway may hold the space or the table entry that the caller's retry needs.
			s.uploads.removeDisconnectedUploads()
			return err
		}
	}
	open, err := s.uploads.getUpload(key, call)
	if err != nil {
		return err
	}
	isComplete, err := s.writeGroup(open, request, call.Payload[request.MetadataSize:])
	if err == nil && !isComplete && request.MetadataSize > 0 {
		err = ctx.Err() // The abort that follows a cancellation may have preceded openUpload.
	}
	if err != nil || isComplete {
		s.uploads.removeUpload(key)
	}
	reply := wire.StoreReply{Stamp: s.getStamp(), IsComplete: isComplete}
	if err == nil && isComplete && request.WithVote {
		reply.Vote, err = s.buildFirstVote(&wire.LookupRequest{
			ID: open.metadata.GetID(), Reference: open.reference, Reservation: request.Reservation, Lock: request.Lock,
		})
	}
	// A vote for any shard has synced its reservation, and with it the pairs, which were indexed earlier. Deferring their sync
	// is safe: their bytes were durable before they became visible, and this reply and every acknowledgement follow a sync.
	if err == nil && isComplete && defersIndexSync(request) && reply.Vote.Authoritative.IsEmpty() {
		err = s.store.RunForeground(s.store.Sync)
	}
	if err != nil {
		return err
	}
	return sendReply(call, reply)
}

// defersIndexSync reports whether the pairs of request share one fsync of the index with its reservation.
func defersIndexSync(request *wire.StoreRequest) bool {
	return request.WithVote && request.Reservation != nil
}

// handleKeepUpload ignores an upload that is not open, since it may have been completed meanwhile.
func (s *service) handleKeepUpload(_ context.Context, call *rpc.Call, request *wire.KeepUploadRequest) error {
	if open, err := s.uploads.getUpload(uploadKey{call.Peer.ID, request.UploadID}, call); err == nil {
		for _, writer := range open.writers {
			writer.ResetIdleTime()
		}
	}
	return sendReply(call, s.getStamp())
}

func (s *service) handleAbortUpload(_ context.Context, call *rpc.Call, request *wire.KeepUploadRequest) error {
	key := uploadKey{call.Peer.ID, request.UploadID}
	if open, err := s.uploads.getUpload(key, call); err == nil && !open.isCommitting.Load() {
		s.uploads.removeUpload(key)
	}
	return sendReply(call, s.getStamp())
}

func (s *service) openUpload(key uploadKey, request *wire.StoreRequest, encodedMetadata []byte) error {
	metadata, err := blob.ParseMetadata(slices.Clone(encodedMetadata))
	if err != nil {
		return err
	}
	metadata = metadata.WithLean(request.IsLean)
	if request.Shards.IsEmpty() || !request.Shards.Subtract(committee.NewFullSet(s.params.ShardCount)).IsEmpty() {
		return fmt.Errorf("shards must be a non-empty subset of [0, %d)", s.params.ShardCount)
	}
	if err := request.Reference.Validate(); err != nil {
		return err
	}
	if request.UnlessAbandoned {
		if entry, err := s.store.GetEntry(metadata.GetID()); err == nil && s.reconciler.IsDenied(entry) {
			return errAbandoned
		}
	}
	rank := blob.Record{Reference: request.Reference, Generation: request.Generation}.GetRank()
	opened := &upload{metadata: metadata, shards: request.Shards, reference: request.Reference, rank: rank}
	for shard := range request.Shards.All() {
		writer, err := s.store.CreatePair(metadata, shard, request.Generation)
		if err != nil {
			opened.abort()
			return err
		}
		opened.writers = append(opened.writers, writer)
	}
	if err := s.uploads.addUpload(key, opened); err != nil {
		opened.abort()
		return err
	}
	return nil
}

func (s *service) writeGroup(open *upload, request *wire.StoreRequest, pairGroups []byte) (isComplete bool, err error) {
	layout := open.metadata.GetLayout()
	if err := checkIndex("group", request.Group, layout.GetGroupCount()); err != nil {
		return false, err
	}
	size := layout.GetPairGroupSize(request.Group)
	if request.Shards != open.shards {
		return false, errors.New("shards differ from those that opened the upload")
	}
	if len(pairGroups) != size*len(open.writers) {
		return false, fmt.Errorf("group %d has %d bytes, expected %d", request.Group, len(pairGroups), size*len(open.writers))
	}
	for index, writer := range open.writers {
		if err := writer.WriteGroup(request.Group, pairGroups[index*size:][:size]); err != nil {
			return false, err
		}
	}
	// Writers are filled in order, so the last one completes last.
	if !open.writers[len(open.writers)-1].IsComplete() {
		if s.uploads.addUnsyncedSize(open, len(pairGroups)) {
			return false, open.runOnWriters((*store.PairWriter).SyncGroups)
		}
		return false, nil
	}
	if open.isCommitting.Swap(true) {
		return false, nil
	}
	return true, s.commitUpload(open, defersIndexSync(request))
}

func (s *service) commitUpload(open *upload, isSyncDeferred bool) error {
	id := open.metadata.GetID()
	lock := s.reconciler.GetPartitionReadLock(s.params.GetPartition(id))
	lock.Lock()
	defer lock.Unlock()
	if !open.isImport {
		if err := s.reconciler.Collector.MarkUploadPending(id, open.reference, open.rank); err != nil {
			return err
		}
	}
	// The blob may have been deleted while this upload was in transit.
	defer s.reconciler.CheckBlob(id)
	if isSyncDeferred {
		return s.store.IndexUpload(open.writers)
	}
	return s.store.CommitUpload(open.writers)
}
