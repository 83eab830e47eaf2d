package simulation

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/wire"
)

// delaySegmentReads makes d serve one read of a segment at a time, each in latency.
func (d *disk) delaySegmentReads(latency time.Duration) {
	semaphore := make(chan struct{}, 1)
	d.onRead.Store(new(func(path string) {
		if strings.HasSuffix(path, ".segment") {
			semaphore <- struct{}{}
			time.Sleep(latency)
			<-semaphore
		}
	}))
}

func TestReadsSucceedDuringAHandoverOnSlowDisks(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		blobs := s.storeBlobs(60)
		for _, n := range s.nodes {
			n.disk.delaySegmentReads(50 * time.Millisecond)
		}
		// Without copies from the source, the receiver's repairs load every disk.
		s.refuseMessages(func(m message) bool { return m.isTransfer() && m.isTo("A") })
		s.moveSlots("A", "E")
		readCount, deadline := 0, time.Now().Add(2*time.Minute)
		for ; s.getNodeState('E') != control.NodeActive; readCount++ {
			require.Equal(t, http.StatusOK, s.reader.readBlob(blobs[readCount%len(blobs)]))
			require.Less(t, time.Now(), deadline, "the handover has not ended")
			s.advanceTime(100 * time.Millisecond)
		}
		require.Greater(t, readCount, 10)
		s.finishScript(blobs...)
	})
}

// Every node is a source of the others, and its queue makes it look slow to each of them.
func TestReshuffleOnSlowDisksIsNotReplacedByRepairs(t *testing.T) {
	t.Parallel()
	config := worldConfig{params: blob.Params{ShardCount: 28, PartitionCount: 1, StripeSize: blob.MinStripeSize}, nodeCount: 7}
	runWorld(t, config, func(w *world) {
		const blobCount, readLatency = 100, 200 * time.Millisecond
		s := newScript(w)
		blobs := s.storeBlobs(blobCount)
		for _, n := range s.nodes {
			n.disk.delaySegmentReads(readLatency)
		}
		var repairCallCount atomic.Int64
		s.refuseMessages(func(m message) bool {
			pairCount := int64(blobCount * s.params.ShardCount)
			if m.isTransfer() && m.method != wire.MethodGetGroups && repairCallCount.Add(1) > 10*pairCount {
				s.reportViolation("the copy of %d pairs has caused %d repair calls", pairCount, repairCallCount.Load())
			}
			return false
		})
		_, err := s.controller.Rotate(s.t.Context(), control.RotateRequest{RequestID: 1, Mode: planner.ModeReshuffle, Fraction: 1})
		require.NoError(s.t, err)
		// A node reads the pairs of at most four slots.
		s.waitUntil(3*4*blobCount*readLatency, s.checkSettled)
		s.finishScript(blobs[0])
	})
}
