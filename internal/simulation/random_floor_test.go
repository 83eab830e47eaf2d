package simulation

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
)

// TestRandomFaultsWithFloor is TestRandomFaults with the shortest retention, which passes before and during each round.
func TestRandomFaultsWithFloor(t *testing.T) {
	first, last := getSeedRange(t, min(2*runtime.GOMAXPROCS(0), 30))
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := drawConfig(uint64(seed))
			config.tombstoneRetention, config.isShort = control.MinTombstoneRetention, false
			runWorld(t, config, runChaos)
		})
	}
}

// prepareFloor stores and deletes blobs, and makes their records old. The faults then roll disks back to before the deletions.
func (c *chaos) prepareFloor() {
	c.faults = append(c.faults, fault{inject: (*chaos).startLying}, fault{inject: (*chaos).rollBackDisk}, fault{inject: (*chaos).rotateEpoch})
	for range 2 {
		for _, n := range c.nodes {
			n.oldImage = n.disk.cloneSynced()
		}
		for range 25 {
			c.startRequest()
			c.advanceTime(100 * time.Millisecond)
		}
		c.tasks.Wait()
	}
	c.isActivationHeld.Store(false)
	c.waitForEras(blob.RetainedEraCount + 1 + c.random.IntN(3))
	c.requireConverged(settlingDuration)
}

// outlastRetention ends the temporary faults, and lets the retention pass while the liars still lie. One node may be
// down meanwhile, and return with a marker below the floor.
func (c *chaos) outlastRetention() {
	if c.random.IntN(2) == 0 {
		return
	}
	c.runUndoActions(true)
	c.tasks.Wait()
	for _, n := range c.nodes {
		n.disk.schedulePowerLoss(0, nil)
		c.restartDeadNode(n)
		n.isEraUnawaited.Store(n.lies.Load() != 0)
		defer n.isEraUnawaited.Store(false)
	}
	if n := c.pickNode(); n.chargeDisk() {
		n.isEraUnawaited.Store(true)
		c.advanceTime(5 * time.Second)
		c.logf("%s is down for the retention", n.id)
		n.stop()
	}
	era := c.getLatestCommittee().Era + blob.RetainedEraCount + 2
	for deadline := time.Now().Add(5 * time.Minute); c.getLatestCommittee().Era < era && time.Now().Before(deadline); {
		c.startRequest()
		c.advanceTime(time.Duration(c.random.Int64N(int64(30 * time.Second))))
	}
}

// waitForEras returns shortly after the start of the eraCount-th next era.
func (w *world) waitForEras(eraCount int) {
	for range eraCount {
		era := w.getLatestCommittee().Era + 1
		w.waitUntil(3*time.Minute, func() error {
			if current := w.getLatestCommittee().Era; current < era {
				return fmt.Errorf("the era is %d, expected %d", current, era)
			}
			return nil
		})
	}
	w.advanceTime(time.Second)
}
