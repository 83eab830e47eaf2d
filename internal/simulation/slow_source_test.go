package simulation

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/wire"
)

// The source answers one call in 3 s, and needs over 30 s for its pairs.
func TestSlowSourceIsBypassedOnlyIfItWouldBeLate(t *testing.T) {
	for name, test := range map[string]struct {
		timeout    time.Duration
		isBypassed bool
	}{"deadline": {0, false}, "long timeout": {5 * time.Minute, false}, "short timeout": {30 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newScriptConfig(blob.DefaultStripeSize)
			config.slowSourceTimeout = test.timeout
			runWorld(t, config, func(w *world) {
				s := newScript(w)
				var blobs []*blobHistory
				for range 15 {
					blobs = append(blobs, s.newBlob(100_000))
					require.Equal(s.t, http.StatusCreated, s.writer.putBlob(blobs[len(blobs)-1], 0))
				}
				s.requireConverged(time.Minute)
				var isBypassed atomic.Bool
				s.setFilter(func(m message, _ <-chan struct{}) bool {
					if m.method == wire.MethodGetGroups {
						time.Sleep(3 * time.Second)
					}
					if m.method == wire.MethodGetSymbols {
						isBypassed.Store(true)
					}
					return true
				})
				startTime := time.Now()
				s.moveSlots("A", "E")
				for s.getNodeState('E') != control.NodeActive {
					require.Less(s.t, time.Since(startTime), 2*time.Minute)
					s.advanceTime(time.Second)
				}
				require.Equal(s.t, test.isBypassed, isBypassed.Load())
				require.Equal(s.t, test.isBypassed, time.Since(startTime) < 30*time.Second)
				s.finishScript(blobs...)
			})
		})
	}
}

// The replies share the receiver's link, so none is complete until nearly all are.
func TestRepairBehindASlowDownlinkAsksNoSpareHelpers(t *testing.T) {
	t.Parallel()
	params := blob.Params{ShardCount: 16, PartitionCount: 1, StripeSize: blob.DefaultStripeSize}
	runWorld(t, worldConfig{params: params, nodeCount: 16}, func(w *world) {
		s := newScript(w)
		b := s.newBlob(3 << 20)
		require.Equal(s.t, http.StatusCreated, s.writer.putBlob(b, 0))
		s.requireConverged(time.Minute)
		var callCount atomic.Int64
		s.refuseMessages(func(m message) bool {
			if m.method == wire.MethodGetSymbols {
				callCount.Add(1)
			}
			return false
		})
		s.network.SetDownlinkRate("A", 200_000)
		s.wipeNode('A')
		s.requireConverged(time.Minute)
		require.EqualValues(s.t, params.GetQuorum(), callCount.Load())
	})
}
