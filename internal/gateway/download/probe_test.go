package download

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedProbeMarksItsNodeAsStalled(t *testing.T) {
	for name, fault := range map[string]func(*behavior){
		"error":   func(b *behavior) { b.isFailing = true },
		"timeout": func(b *behavior) { b.isSilent = true },
	} {
		runWithCluster(t, name, func(t *testing.T, c *testCluster) {
			c.editNodes(0, 1, fault)
			f := newFetch(t.Context(), c.downloader, Request{ID: c.record.ID, StripeCount: 1}, discardSink{})
			defer f.close()
			for _, target := range f.placement.holders[:2] {
				f.startProbe(target, f.fullSliverSize)
			}
			time.Sleep(2 * probeTimeout)
			for shard, target := range f.placement.holders[:2] {
				require.Equal(t, shard == 0, target.node.getEstimate(time.Now(), f.Class, &initialStats).isStalled)
			}
		})
	}
}
