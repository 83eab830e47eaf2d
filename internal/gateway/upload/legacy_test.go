package upload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestTargetCanExcludeTheLegacyReference(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		legacy := h.requireCertified(h.putBlob([]byte("content"), time.Hour))
		require.True(t, legacy.Reference.IsLegacy())
		time.Sleep(time.Second)
		expectedHolderCount := len(h.getHolders(legacy))
		require.NotZero(t, expectedHolderCount)
		target := Target{ID: legacy.ID, Reference: blob.Reference{Owner: "alice"}, ExcludesLegacy: true}
		_, err := h.uploader.Certify(t.Context(), target)
		require.ErrorIs(t, err, ErrNotFound)
		_, err = h.uploader.Extend(t.Context(), target, blob.NoTTL)
		require.ErrorIs(t, err, ErrNotFound)
		require.Equal(t, legacy, h.requireCertified(h.uploader.Certify(t.Context(), Target{ID: legacy.ID, Reference: target.Reference})))
		_, err = h.uploader.Delete(t.Context(), target)
		require.ErrorIs(t, err, ErrNotFound)
		time.Sleep(time.Second)
		holderCount := 0
		h.editState(func() {
			for _, node := range h.nodes {
				if node.records[legacy.ID] == legacy {
					holderCount++
				}
			}
		})
		require.Equal(t, expectedHolderCount, holderCount)
	})
}
