package simulation

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 7260.
func TestUploadThatOutlastsErasIsSentOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("stores 160 MiB")
	}
	runFloorScript(t, func(t *testing.T, s script) {
		layout := blob.Layout{Params: s.getLatestCommittee().Params}
		for layout.GetGroupCount() < 40 {
			layout.Size += blob.MinStripeSize
		}
		var callCount atomic.Int64
		s.setFilter(func(m message, replaced <-chan struct{}) bool {
			if m.method == wire.MethodStore || m.method == wire.MethodVerifyPairs {
				callCount.Add(1)
				select {
				case <-time.After(4 * time.Second):
				case <-replaced:
				}
			}
			return true
		})
		b, firstEra := s.newBlob(int(layout.Size)), s.getLatestCommittee().Era.GetBase().GetEra()
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 0))
		require.GreaterOrEqual(t, getLastCertified(b).GetRank().GetEra(), firstEra+2)
		s.clearFilter()
		require.Less(t, int(callCount.Load()), (layout.ShardCount+2)*layout.GetGroupCount())
		s.finishScript(b)
	})
}
