package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 8060: during a conversion to the layout full, the pairs behind a slow link were decoded.
func TestSlowLinkIsBypassedOnlyWithSymbols(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	const linkRate, blobCount, blobSize = 1_000_000, 40, 400_000
	for _, initialLayout := range []membership.StorageLayout{membership.LayoutFull, membership.LayoutLean} {
		t.Run(string(initialLayout), func(t *testing.T) {
			t.Parallel()
			config := newScriptConfig(8 << 10)
			config.params.ShardCount, config.params.PartitionCount, config.nodeCount = 7, 8, 7
			config.layout, config.usesLayouts = initialLayout, true
			runWorld(t, config, func(w *world) {
				s := newScript(w)
				blobs := s.storeLargeBlobs(blobCount, blobSize)
				require.True(s.t, blob.Layout{Params: s.params, Size: blobSize}.CanBeLean())
				s.network.SetUplinkRate("A", linkRate/10)
				s.network.SetUplinkRate("B", linkRate)
				// Only node H may transfer, so no other node converts a pair.
				var symbolRequestCount, primaryRequestCount atomic.Int64
				s.refuseMessages(func(m message) bool {
					if m.isFrom("H") && m.isPrimaryRequest() {
						primaryRequestCount.Add(1)
					} else if m.isFrom("H") && m.method == wire.MethodGetSymbols {
						symbolRequestCount.Add(1)
					}
					return m.isTransfer() && !m.isFrom("H")
				})
				s.setLayout(membership.LayoutFull)
				s.applyChange(control.Change{Drain: getNodeIDs("AB"), Activate: getNodeIDs("H")})
				s.advanceTime(time.Minute)
				require.Zero(s.t, primaryRequestCount.Load(), "a pair was decoded instead of copied")
				if initialLayout == membership.LayoutFull {
					require.Positive(s.t, symbolRequestCount.Load(), "no pair was rebuilt from symbols")
				}
				s.clearFilter()
				s.network.SetUplinkRate("A", 0)
				s.network.SetUplinkRate("B", 0)
				s.finishScript(blobs...)
			})
		})
	}
}
