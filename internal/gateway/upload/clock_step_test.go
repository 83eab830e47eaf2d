package upload

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTTLSurvivesAClockStepAfterTheLookup(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		var offset atomic.Int64
		h.uploader.config.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		record := h.requireCertified(h.putReference("a", Terms{TTL: time.Minute}))
		stepClock := func(context.Context) error {
			offset.Store(int64(-2 * time.Hour))
			time.Sleep(4 * time.Second)
			return nil
		}
		record = h.requireCertified(h.uploader.Extend(t.Context(), Target{ID: record.ID, Reference: record.Reference, ConfirmCaller: stepClock}, time.Hour))
		require.WithinDuration(t, time.Now().Add(time.Hour), *record.GetExpiryTime(), time.Second)
	})
}
