package upload

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestDeletionOfAnUnconfirmedCallerCommitsNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		record := h.requireCertified(h.putReference("a", Terms{}))
		target := Target{ID: record.ID, Reference: record.Reference}
		abandoned := target
		abandoned.ConfirmCaller = func(context.Context) error { return io.ErrClosedPipe }
		_, err := h.uploader.Delete(t.Context(), abandoned)
		require.ErrorIs(t, err, ErrUnavailable)
		h.requireCertified(h.uploader.Certify(t.Context(), target))
	})
}

func TestDelayedDeletionDoesNotRemoveALaterUpload(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		record := h.requireCertified(h.putReference("a", Terms{}))
		named := Reservation{Rank: blob.Rank(blob.KindTombstone)}
		target := Target{ID: record.ID, Reference: record.Reference}
		target.IsReservationNamed = func(reservation Reservation) bool { return reservation == named }
		h.requireCertified(h.uploader.Delete(t.Context(), target))
		h.requireCertified(h.putReference("a", Terms{}))
		_, err := h.uploader.Delete(t.Context(), target)
		require.ErrorAs(t, err, new(*ReservationError))
		h.requireCertified(h.uploader.Certify(t.Context(), target))
	})
}

func TestCancelledWriteReportsTheRecordThatItSent(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		record := h.requireCertified(h.putReference("a", Terms{}))
		time.Sleep(time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		h.interceptCalls(wire.MethodCommit, func(context.Context) error { cancel(); return delayBy(time.Second)(t.Context()) }, 0, 1, 2, 3)
		var signed blob.Record
		_, err := h.uploader.Delete(ctx, Target{ID: record.ID, Reference: record.Reference, OnSigned: func(r blob.Record) { signed = r }})
		require.Error(t, err)
		require.True(t, signed.IsTombstone())
	})
}

// The confirmation writes to the connection of the response.
func TestCancelledWriteWaitsForItsConfirmation(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		record := h.requireCertified(h.putReference("a", Terms{}))
		ctx, cancel := context.WithCancel(t.Context())
		var isFinished atomic.Bool
		_, err := h.uploader.Delete(ctx, Target{ID: record.ID, Reference: record.Reference, ConfirmCaller: func(context.Context) error {
			cancel()
			time.Sleep(time.Second)
			isFinished.Store(true)
			return nil
		}})
		require.Error(t, err)
		require.True(t, isFinished.Load())
	})
}

// Higher records reach the nodes after the reservation, so the first attempt fails to get its lock.
func TestContendedDeletionConfirmsItsClientOnce(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		record := h.requireCertified(h.putReference("a", Terms{}))
		time.Sleep(time.Second)
		h.editState(func() {
			for _, node := range h.nodes {
				node.beforeCall = func(ctx context.Context, _ uint8) error { return delayBy(100 * time.Millisecond)(ctx) }
			}
		})
		time.AfterFunc(250*time.Millisecond, func() {
			h.editState(func() {
				for _, node := range h.nodes {
					node.records[getRecordKey(record.ID, record.Reference)] = record.WithRank(3).Sign(h.WriterKey)
				}
			})
		})
		confirmationCount := 0
		tombstone := h.requireCertified(h.uploader.Delete(t.Context(), Target{
			ID: record.ID, Reference: record.Reference, ConfirmCaller: func(context.Context) error { confirmationCount++; return nil },
		}))
		require.Equal(t, blob.Rank(5), tombstone.GetRank())
		require.Equal(t, 1, confirmationCount)
	})
}

// A PING can be queued behind the data of the client's other requests.
func TestSlowConfirmationIsNoStall(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		record := h.requireCertified(h.putReference("a", Terms{}))
		h.requireCertified(h.uploader.Delete(t.Context(), Target{ID: record.ID, Reference: record.Reference, ConfirmCaller: delayBy(2 * stallTimeout)}))
	})
}
