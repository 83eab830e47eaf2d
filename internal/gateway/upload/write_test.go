package upload

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"lukechampine.com/blake3"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestPutReachesEveryShardAtEverySizeBoundary(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		stripe, group := testParams.StripeSize, testParams.GetGroupSize()
		for _, size := range []int{0, 1, stripe, stripe + 1, group, group + 1, (transferWindow + 1) * group} {
			content := getRandomBytes()[:size]
			record := h.requireCertified(h.putBlob(content, blob.NoTTL))
			require.Equal(t, blob.ID(blake3.Sum256(content)), record.ID)
			require.EqualValues(t, size, record.Size)
			require.Equal(t, blob.NoExpiry, record.ExpiresAt)
			time.Sleep(time.Second)
			require.Equal(t, []int{0, 1, 2, 3}, h.getHolders(record))
		}
	})
}

func TestStragglerDelaysNothingAndIsCompletedLater(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, delayBy(2*time.Second), 3)
		for _, size := range []int{1000, 2 * transferWindow * testParams.GetGroupSize()} {
			startTime := time.Now()
			record := h.requireCertified(h.putBlob(getRandomBytes()[:size], blob.NoTTL))
			require.Less(t, time.Since(startTime), 2*time.Second)
			require.Equal(t, []int{0, 1, 2}, h.getHolders(record))
			time.Sleep(minBackgroundTime)
			require.Equal(t, []int{0, 1, 2, 3}, h.getHolders(record))
		}
	})
}

func TestStalledNodeCannotHoldTheMemoryOfConcurrentUploads(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, delayBy(time.Hour), 3)
		startTime := time.Now()
		var uploads errgroup.Group
		// Together, the stalled node's pairs exceed the encoding budget.
		for index := range 20 {
			uploads.Go(func() error {
				_, err := h.putBlob(getRandomBytes()[index:][:2*testParams.GetGroupSize()], blob.NoTTL)
				return err
			})
		}
		require.NoError(t, uploads.Wait())
		require.Less(t, time.Since(startTime), stallTimeout)
		require.Positive(t, testutil.ToFloat64(h.uploader.metrics.abandonedTransfers))
	})
}

func TestBacklogOfCertifiedWritesEndsTheOldest(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodCommit, delayBy(time.Hour), 3)
		id := h.requireCertified(h.putBlob(nil, blob.NoTTL)).ID
		for range maxBackgroundCount {
			_, err := h.uploader.Certify(t.Context(), Target{ID: id})
			require.NoError(t, err)
		}
		h.interceptCalls(wire.MethodStore, delayBy(time.Second), 3)
		record := h.requireCertified(h.putBlob([]byte("content"), blob.NoTTL))
		time.Sleep(2 * time.Second)
		require.Equal(t, []int{0, 1, 2, 3}, h.getHolders(record))
		require.Less(t, int(testutil.ToFloat64(h.uploader.metrics.backgroundWrites)), maxBackgroundCount)
	})
}

func TestFailedStoreStillGetsTheRecord(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, failCall, 0)
		record := h.requireCertified(h.putBlob([]byte("content"), blob.NoTTL))
		time.Sleep(time.Second)
		h.editState(func() { require.Equal(t, record, h.nodes[0].records[record.ID]) })
	})
}

func TestFailingNodeCausesNoSecondEncoding(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, failCall, 0)
		h.interceptCalls(wire.MethodStore, delayBy(300*time.Millisecond), 1, 2, 3)
		h.requireCertified(h.putBlob([]byte("content"), blob.NoTTL))
		require.EqualValues(t, 1, testutil.ToFloat64(h.uploader.metrics.encodedGroups))
	})
}

func TestWriteWithoutAQuorumCommitsNothingAndWaitsForRecovery(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, failCall, 0, 1)
		_, err := h.putBlob([]byte("content"), blob.NoTTL)
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorContains(t, err, "injected failure")
		h.editState(func() { require.Empty(t, h.nodes[2].records) })

		time.AfterFunc(3*time.Second, func() { h.interceptCalls(wire.MethodStore, delayBy(time.Millisecond), 1) })
		h.requireCertified(h.putBlob([]byte("content"), blob.NoTTL))
	})
}

func TestWriteFinishesInTheNewEpoch(t *testing.T) {
	for _, method := range []uint8{wire.MethodStore, wire.MethodCommit} {
		for _, newOwner := range []int{2, 4} {
			runInBubble(t, func(t *testing.T, h *harness) {
				h.interceptCalls(method, delayBy(time.Hour), 0, 1)
				next := h.MoveOwner(h.nodes[newOwner].id, 0)
				time.AfterFunc(time.Second, func() { _ = h.agent.InstallCommittee(next.Bytes()) })
				certificate, err := h.putBlob(getRandomBytes()[:5<<20], blob.NoTTL)
				require.Contains(t, h.getHolders(h.requireCertified(certificate, err)), newOwner)
				require.Equal(t, next.Epoch, certificate.Epoch)
			})
		}
	}
}

func TestPairsThatACommitFindsMissingAreSentAgain(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		for _, index := range []int{0, 1} {
			losePairs := sync.OnceFunc(func() { h.editState(func() { clear(h.nodes[index].pairs) }) })
			h.interceptCalls(wire.MethodCommit, func(context.Context) error { losePairs(); return nil }, index)
		}
		h.interceptCalls(wire.MethodStore, failCall, 3)
		record := h.requireCertified(h.putBlob([]byte("content"), blob.NoTTL))
		require.Equal(t, []int{0, 1, 2}, h.getHolders(record))
	})
}

func TestCancelledPutEndsItsWrite(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, delayBy(2*time.Second), 0, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := h.uploader.Put(ctx, PutRequest{Body: bytes.NewReader(getRandomBytes()[:5<<20])})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(time.Minute)
		h.editState(func() { require.Empty(t, h.nodes[2].records) })
	})
}
