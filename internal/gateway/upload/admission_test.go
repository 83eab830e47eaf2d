package upload

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 7261.
func TestWritesWithoutContentAreLimitedPerOwner(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		record := h.requireCertified(h.putReference("name", Terms{TTL: time.Hour}))
		h.interceptCalls(wire.MethodLookup, delayBy(2*time.Second), 0, 1, 2, 3)
		ctx, cancel := context.WithCancel(t.Context())
		var deletions sync.WaitGroup
		defer deletions.Wait()
		defer cancel()
		target := Target{ID: record.ID, Reference: blob.Reference{Owner: "busy"}}
		for index := range maxUploadCount {
			deletions.Go(func() {
				_, _ = h.uploader.Delete(ctx, Target{Reference: blob.Reference{Owner: "busy", Name: strconv.Itoa(index)}})
			})
		}
		synctest.Wait()
		var checks sync.WaitGroup
		errs := make([]error, 5)
		checks.Go(func() { _, errs[0] = h.uploader.Delete(ctx, target) })
		checks.Go(func() { _, errs[1] = h.uploader.Certify(ctx, target) })
		checks.Go(func() { _, errs[2] = h.uploader.Extend(ctx, target, time.Hour) })
		checks.Go(func() { _, errs[3] = h.uploader.Publish(ctx, target) })
		checks.Go(func() { _, errs[4] = h.uploader.AddReference(ctx, target, Terms{TTL: time.Hour}) })
		h.requireCertified(h.uploader.Certify(ctx, Target{ID: record.ID, Reference: record.Reference}))
		checks.Wait()
		for _, err := range errs {
			require.ErrorIs(t, err, ErrOverloaded)
		}
	})
}
