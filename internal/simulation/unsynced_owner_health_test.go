package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/health"
)

// C owns two of seven shards, and gains that of A. It rebuilds its pairs with D, but lacks the quorum to finish its index sync.
func TestHealthCountsTheRebuiltSlotOfAnUnsyncedOwnerAsReadable(t *testing.T) {
	knownbug.ExpectFailure(t, 8642)
	config := worldConfig{params: blob.Params{ShardCount: 7, PartitionCount: 1, StripeSize: blob.MinStripeSize}, nodeCount: 4, evictsNodes: true}
	runWorld(t, config, func(w *world) {
		t, s := w.t, newScript(w)
		s.advanceTime(15 * time.Second)
		b := s.storeBlob(0)
		s.requireConverged(time.Minute)
		for _, g := range s.gateways {
			s.network.Partition("D", g.peer.ID)
		}
		for _, name := range "AB" {
			s.getNode(name).pause()
			defer s.getNode(name).resume()
		}
		s.advanceTime(time.Minute + verdictDelay)
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
		status, err := s.controller.GetStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, health.WritesUnavailable, status.Health)
	})
}
