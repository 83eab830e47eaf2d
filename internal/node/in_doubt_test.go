package node

import (
	"encoding/binary"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// storeExpiringBlob stores a blob that expires in 10 s, and returns the request for the lock of its extension.
func (f *handlerFixture) storeExpiringBlob(t *testing.T) *wire.LookupRequest {
	f.record.ExpiresAt = time.Now().Add(10 * time.Second).UnixMilli()
	f.record = f.SignRecord(f.record)
	f.requests[1].Header = codec.Marshal(wire.CommitRequest{Epoch: f.Committee.Epoch, Record: f.record})
	f.storeBlob(t)
	return &wire.LookupRequest{
		ID: f.record.ID, Precondition: &f.record, MinExpiresAt: blob.NoExpiry, Lock: &wire.CommitLock{ID: 1 << 32, Rank: f.record.GetRank()},
	}
}

func TestNodeThatStallsInALockGrantsNoneAfterAnsweringAbsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startNode(t)
		request, s := f.storeExpiringBlob(t), f.node.service.Load()
		synctest.Wait()
		f.clockStall.Store(int64(12 * time.Second))
		var lockVote wire.Vote
		var lockError error
		var locking sync.WaitGroup
		locking.Go(func() { lockError = s.acquireCommitLock(request, &lockVote) })
		time.Sleep(11 * time.Second)
		readVote, err := s.buildVote(&wire.LookupRequest{ID: request.ID, Audience: new("")})
		locking.Wait()
		require.NoError(t, err)
		require.False(t, readVote.Authoritative.IsEmpty())
		require.Nil(t, readVote.GetVisibleRecord(blob.Audience{}))
		require.NoError(t, lockError)
		require.True(t, lockVote.HasPreconditionEnded)
	})
}

func TestNodeAtTheInDoubtLimitGrantsOnlyARecordedLock(t *testing.T) {
	for name, hasRecords := range map[string]bool{"commits in doubt": false, "commits whose records have arrived": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startNode(t)
				request, s := f.storeExpiringBlob(t), f.node.service.Load()
				for index := range uint64(maxInDoubtCount) {
					var id blob.ID
					binary.BigEndian.PutUint64(id[:], index)
					lock := &commitLock{CommitLock: wire.CommitLock{ID: index, Rank: request.Lock.Rank}, precondition: request.Precondition}
					commit := &inDoubtCommit{commitLock: lock, minExpiresAt: blob.NoExpiry}
					if hasRecords {
						commit.minExpiresAt = f.record.ExpiresAt
					}
					s.inDoubt.addCommit(id, commit)
				}
				_, err := s.buildVote(request)
				require.Equal(t, hasRecords, err == nil, "err=%v", err)
				require.Equal(t, hasRecords, s.commitLocks.isGranted(request.ID, request.Lock.ID))
				require.Equal(t, hasRecords, len(s.listInDoubtCommits(request.ID)) == 1)
			})
		})
	}
}
