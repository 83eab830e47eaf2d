package simulation

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/membership"
)

// leanBlobSize is the size of the smallest blob that can be lean with blob.MinStripeSize.
const leanBlobSize = 16*blob.MinStripeSize + 1

// TestRandomFaultsWithLayouts is TestRandomFaults with blobs that can be lean, and with changes of the layout among the faults.
func TestRandomFaultsWithLayouts(t *testing.T) {
	first, last := getSeedRange(t, min(6*runtime.GOMAXPROCS(0), 80))
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := drawConfig(uint64(seed))
			if config.usesLayouts, config.isShort = true, seed <= 2; !config.startsInFormat1 && seed%3 > 0 {
				config.layout = membership.LayoutLean
			}
			runWorld(t, config, runChaos)
		})
	}
}

func (c *chaos) changeLayout() {
	change := control.LayoutChange{Layout: pickElement(c.random, membership.LayoutFull, membership.LayoutLean), IgnoresRoom: true}
	c.callController("layout "+string(change.Layout), func(ctx context.Context, controller *control.Controller) error {
		_, err := controller.ChangeLayout(ctx, change)
		return err
	})
}

// checkLayoutApplied returns nil if the status says so, and the disks of all nodes agree for every saved blob.
func (w *world) checkLayoutApplied() error {
	status, err := w.controller.GetStatus(w.t.Context())
	if err != nil {
		return err
	}
	if !status.IsLayoutApplied {
		return fmt.Errorf("the layout is not applied: %+v", status.LayoutStatus)
	}
	contents := w.auditDisks()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for id, history := range w.blobs {
		isLean := blob.Layout{Params: w.params, Size: int64(len(history.content))}.WithLean(status.Layout.IsLean()).IsLean
		for node, content := range contents {
			entry := content.entries[id]
			if history.isSaved(time.Now()) && (isLean && entry.leanShards != entry.shards || !isLean && !entry.leanShards.IsEmpty()) {
				return fmt.Errorf("node %s has a pair of %s that is not in the layout %s", node, history.name, status.Layout)
			}
		}
	}
	return nil
}
