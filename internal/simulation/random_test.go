package simulation

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/controltest"
)

const (
	roundCount = 2
	// scrubDuration covers one pause between scrub passes.
	scrubDuration = 6 * time.Minute
	// accusationLifetime is how long the controller keeps an accusation. The liar's shards count as
	// failed until then.
	accusationLifetime = 30 * time.Second
)

// TestRandomFaults runs the seeds in GIMBAL_SIMULATION_SEEDS, which is "N" or "FIRST-LAST". By
// default it runs 25 seeds per core, at most 300.
func TestRandomFaults(t *testing.T) {
	first, last := 1, min(25*runtime.GOMAXPROCS(0), 300)
	if seeds := os.Getenv("GIMBAL_SIMULATION_SEEDS"); seeds != "" {
		count, _ := fmt.Sscanf(seeds, "%d-%d", &first, &last)
		require.Positive(t, count, "GIMBAL_SIMULATION_SEEDS is %q, expected N or FIRST-LAST", seeds)
		if count == 1 {
			last = first
		}
	}
	if os.Getenv("GOGC") == "" { // a run allocates much and keeps little
		gcPercent := debug.SetGCPercent(400)
		t.Cleanup(func() { debug.SetGCPercent(gcPercent) })
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runWorld(t, drawConfig(uint64(seed)), runChaos)
		})
	}
}

func drawConfig(seed uint64) worldConfig {
	random := rand.New(rand.NewPCG(seed, 0))
	shardCount := pickElement(random, 4, 4, 4, 4, 4, 7, 7, 7, 10)
	stripeSize := blob.MinStripeSize
	if random.IntN(50) == 0 {
		stripeSize = blob.DefaultStripeSize
	}
	return worldConfig{
		seed:   seed,
		params: blob.Params{ShardCount: shardCount, PartitionCount: pickElement(random, 1, 1, 2, 3), StripeSize: stripeSize},
		// With fewer nodes than shards, a node owns several shards of a partition.
		nodeCount: pickElement(random, 4, 5, min(shardCount, 7)), standbyCount: random.IntN(3),
		cacheBytes: pickElement[int64](random, 0, 0, 1<<20), evictsNodes: random.IntN(2) == 0, isExpiryUnused: random.IntN(4) == 0,
		usesFills: random.IntN(3) > 0,
	}
}

// chaos is a random run: rounds of faults under load, each of which ends in convergence.
type chaos struct {
	*world
	faults             []fault     // the kinds that this seed uses, repeated by weight
	targets            []*nodeHost // the nodes that faults may hit
	undoQueue          []undoAction
	testBlobs          []*blobHistory
	oldControllerState *controltest.MemoryStore
	needsScrub         bool
}

type undoAction struct {
	dueAt time.Time
	run   func()
}

func runChaos(w *world) {
	c := &chaos{world: w, targets: w.nodes, oldControllerState: w.stateStore.Clone()}
	defer c.runUndoActions(true)
	// Each seed omits some kinds of fault, so that the others happen often enough to interact.
	for i, kind := range faults {
		if i == 0 || w.random.IntN(2) == 0 {
			c.faults = append(c.faults, slices.Repeat([]fault{kind}, kind.weight)...)
		}
	}
	for _, n := range w.nodes {
		n.oldImage = n.disk.cloneSynced()
	}
	for range roundCount {
		if c.random.IntN(4) == 0 {
			c.runToleratedFaults()
		} else {
			c.runFaults()
		}
		c.requireAvailable()
		c.healCluster()
	}
	if w.random.IntN(8) == 0 {
		c.requireSpaceReturned()
	}
}

func (c *chaos) runFaults() {
	c.network.SetDelay(time.Millisecond, pickElement(c.random, 2*time.Millisecond, 20*time.Millisecond, 80*time.Millisecond))
	if c.random.IntN(2) == 0 {
		c.suppressHealing()
		defer c.roundFilter.Store(nil)
	}
	c.runSteps(c.faults)
}

// runSteps mixes client requests, faults of the given kinds, and audits.
func (c *chaos) runSteps(kinds []fault) {
	for range 30 + c.random.IntN(40) {
		if c.random.IntN(4) == 0 {
			pickElement(c.random, kinds...).inject(c)
		} else {
			c.startRequest()
		}
		// Short steps put faults in the middle of requests and epoch changes.
		c.advanceTime(time.Duration(c.random.Int64N(int64(pickElement(c.random, 5*time.Millisecond, 50*time.Millisecond, 1500*time.Millisecond)))))
		c.runUndoActions(false)
		if c.random.IntN(150) == 0 {
			// The faults stay while grace periods, freshness and cached records run out.
			c.advanceTime(staleReadLimit + 5*time.Second)
		}
		if c.random.IntN(25) == 0 {
			c.auditDisks()
		}
	}
	c.auditDisks()
}

// undoLater schedules the end of a fault.
func (c *chaos) undoLater(run func()) {
	maxDuration := pickElement(c.random, 200*time.Millisecond, 3*time.Second, 10*time.Second, 30*time.Second)
	c.undoQueue = append(c.undoQueue, undoAction{time.Now().Add(time.Duration(c.random.Int64N(int64(maxDuration)))), run})
}

func (c *chaos) runUndoActions(includeFuture bool) {
	c.undoQueue = slices.DeleteFunc(c.undoQueue, func(action undoAction) bool {
		isDue := includeFuture || !action.dueAt.After(time.Now())
		if isDue {
			action.run()
		}
		return isDue
	})
}

func (c *chaos) drawTTL() time.Duration {
	if c.isExpiryUnused {
		return 0
	}
	return pickElement(c.random, 0, 0, 2*time.Second, 15*time.Second, time.Minute, time.Hour)
}

// startRequest starts one client request in the background.
func (c *chaos) startRequest() {
	g, other, ttl, choice := pickElement(c.random, c.gateways...), pickElement(c.random, c.gateways...), c.drawTTL(), c.random.IntN(100)
	if choice < 25 || len(c.testBlobs) == 0 {
		size := pickElement(c.random, 0, 1+c.random.IntN(1024), 1024, c.random.IntN(6000), c.random.IntN(6000))
		if len(c.testBlobs) == 0 && c.params.StripeSize == blob.DefaultStripeSize {
			size += c.params.GetGroupSize() // two groups
		}
		b := c.newBlob(size)
		c.testBlobs = append(c.testBlobs, b)
		c.tasks.Go(func() { g.putBlob(b, ttl); other.readBlob(b) })
		return
	}
	b := pickElement(c.random, c.testBlobs...)
	start := c.random.IntN(len(b.content) + 1)
	end := start + c.random.IntN(len(b.content)-start+1)
	c.tasks.Go(func() {
		switch {
		case choice < 38:
			g.putBlob(b, ttl)
		case choice < 46 && ttl > 0:
			g.extendBlob(b, ttl)
		case choice >= 46 && choice < 56:
			g.deleteBlob(b)
		case choice < 75 && start < end:
			g.readRange(b, start, end)
		default:
			g.readBlob(b)
		}
	})
}

// requireAvailable ends the temporary faults, and checks promise 1 while the liars still lie and
// as many nodes are down as f allows.
func (c *chaos) requireAvailable() {
	c.logf("the temporary faults end")
	c.runUndoActions(true)
	for _, n := range c.nodes {
		n.disk.schedulePowerLoss(0, nil)
		c.restartDeadNode(n)
	}
	c.tasks.Wait()
	for range c.params.GetMaxFaulty() {
		if n := c.pickNode(); c.chargeNode(n.id, nil) {
			c.logf("%s stays down", n.id)
			n.stop()
		}
	}
	c.requireReadable(c.testBlobs...)
}

// requireReadable waits until each of blobs that is saved has been read.
func (w *world) requireReadable(blobs ...*blobHistory) {
	for i, b := range blobs {
		check := func() error {
			status := w.gateways[i%len(w.gateways)].readBlob(b)
			w.mutex.Lock()
			defer w.mutex.Unlock()
			if status != http.StatusOK && b.isSaved(time.Now()) {
				return fmt.Errorf("promise 1: the saved blob %s cannot be read: status %d", b.name, status)
			}
			return nil
		}
		if check() != nil {
			w.waitUntil(30*time.Second, check)
		}
	}
	w.advanceTime(0)
}

func (c *chaos) healCluster() {
	c.logf("all faults end")
	hasAccuser := false
	for _, n := range c.nodes {
		hasAccuser = hasAccuser || n.hasLied
		n.lies.Store(0)
		c.restartDeadNode(n)
	}
	if hasAccuser {
		c.advanceTime(accusationLifetime)
	}
	timeout := settlingDuration
	if c.needsScrub {
		timeout += scrubDuration
	}
	c.waitUntil(timeout, func() error {
		c.deleteLostBlobs()
		return c.checkConverged()
	})
	c.requireConverged(timeout)
	c.needsScrub = false
}

// deleteLostBlobs does what the operator must if the status reports lost blobs: it deletes those
// that have a record, too few pairs and no valid certificate. A saved blob is never among them.
func (c *chaos) deleteLostBlobs() {
	status, err := c.controller.GetStatus(c.t.Context())
	if err != nil || !slices.ContainsFunc(status.Nodes, func(node control.NodeStatus) bool { return node.LostSlotCount > 0 }) {
		return
	}
	contents := c.auditDisks()
	for _, b := range c.testBlobs {
		var held committee.ShardSet
		hasLiveRecord := false
		for _, content := range contents {
			entry := content.entries[b.id]
			held, hasLiveRecord = held.Union(entry.shards), hasLiveRecord || entry.record != nil && !entry.record.IsTombstone()
		}
		c.mutex.Lock()
		isLost := held.Count() < c.params.GetDecodeThreshold() && hasLiveRecord && !b.isSaved(time.Now())
		c.mutex.Unlock()
		if isLost {
			c.logf("operator: %s is lost", b.name)
			c.gateways[0].deleteBlob(b)
		}
	}
}

// requireSpaceReturned deletes every blob, and waits until no segment file remains.
func (c *chaos) requireSpaceReturned() {
	for _, b := range c.testBlobs {
		c.waitUntil(30*time.Second, func() error {
			if status := c.gateways[0].deleteBlob(b); status == http.StatusServiceUnavailable {
				return fmt.Errorf("deleting %s failed with status %d", b.name, status)
			}
			return nil
		})
	}
	c.waitUntil(3*pendingTimeout+settlingDuration, func() error {
		for _, n := range c.nodes {
			if paths := listFiles(n.disk.memory, storeDirectory+"/segments"); len(paths) > 0 {
				return fmt.Errorf("node %s still has %v", n.id, paths)
			}
		}
		return nil
	})
	c.advanceTime(staleReadLimit)
	for _, b := range c.testBlobs {
		require.Equal(c.t, http.StatusNotFound, c.gateways[1].readBlob(b), b.name)
	}
}
