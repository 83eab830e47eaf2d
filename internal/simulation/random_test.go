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

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/lab/history"
)

const (
	roundCount = 2
	// scrubDuration covers one pause between scrub passes.
	scrubDuration = 6 * time.Minute
	// faultReportLifetime is how long the controller keeps a fault report. The liar's shards count as
	// failed until then.
	faultReportLifetime = 30 * time.Second
)

// TestRandomFaults runs the seeds in GIMBAL_SIMULATION_SEEDS, which is "N" or "FIRST-LAST". By
// default it runs 25 seeds per core, at most 300.
func TestRandomFaults(t *testing.T) {
	first, last := getSeedRange(t, min(25*runtime.GOMAXPROCS(0), 300))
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

// getSeedRange returns the seeds in GIMBAL_SIMULATION_SEEDS, or else 1 to defaultCount.
func getSeedRange(t *testing.T, defaultCount int) (first, last int) {
	first, last = 1, defaultCount
	if seeds := os.Getenv("GIMBAL_SIMULATION_SEEDS"); seeds != "" {
		count, _ := fmt.Sscanf(seeds, "%d-%d", &first, &last)
		require.Positive(t, count, "GIMBAL_SIMULATION_SEEDS is %q, expected N or FIRST-LAST", seeds)
		if count == 1 {
			last = first
		}
	}
	return first, last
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
		usesFills: random.IntN(3) > 0, startsInFormat1: random.IntN(4) == 0, usesCopies: seed%2 == 1, isShort: seed <= 10,
	}
}

// chaos is a random run: rounds of faults under load, each of which ends in convergence.
type chaos struct {
	*world
	faults             []fault     // the kinds that this seed uses, repeated by weight
	targets            []*nodeHost // the nodes that faults may hit
	undoQueue          []undoAction
	testBlobs          []*blobHistory
	clients            history.Clients
	oldControllerState *controltest.MemoryStore
	needsScrub         bool
	// areAllNodesBehind is set from the end of failEveryMount until the cluster converges.
	areAllNodesBehind bool
}

type undoAction struct {
	dueAt time.Time
	run   func()
}

func runChaos(w *world) {
	c := &chaos{world: w, targets: w.nodes, oldControllerState: w.stateStore.Clone()}
	defer c.runUndoActions(true)
	w.forbidsLossReports.Store(true)
	// With few references, writes conflict more often.
	c.clients = history.Clients{
		Owners: []string{admin, alice, bob}[:1+w.random.IntN(3)], ReferenceNames: []string{"", "x"}[:1+w.random.IntN(2)],
		PrivatePercent: pickElement(w.random, 0, 30, 70),
	}
	// Each seed omits some kinds of fault, so that the others happen often enough to interact.
	for i, kind := range faults {
		if i == 0 || w.random.IntN(2) == 0 {
			c.faults = append(c.faults, slices.Repeat([]fault{kind}, kind.weight)...)
		}
	}
	if w.usesLayouts && w.random.IntN(4) > 0 {
		c.faults = append(c.faults, slices.Repeat([]fault{{inject: (*chaos).changeLayout}}, 4)...)
	}
	for _, n := range w.nodes {
		n.oldImage = n.disk.cloneSynced()
	}
	if w.tombstoneRetention != 0 {
		c.prepareFloor()
	}
	for range roundCount {
		if c.random.IntN(6) == 0 {
			c.runLastingFaults()
		}
		if c.random.IntN(4) == 0 {
			c.runToleratedFaults()
		} else {
			c.runFaults()
		}
		if w.tombstoneRetention != 0 {
			c.outlastRetention()
		}
		c.requireAvailable()
		c.healCluster()
		c.requireIntentsResolved()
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
		if c.random.IntN(30) == 0 && c.isActivationHeld.Swap(false) {
			c.logf("every process reports the latest format")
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
			owner := w.chooseReader(b)
			status := w.gateways[i%len(w.gateways)].readBlobAs(owner, b)
			w.mutex.Lock()
			defer w.mutex.Unlock()
			if status != http.StatusOK && b.isSavedFor(owner, time.Now()) {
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

// chooseReader returns the owner of a saved reference of b, or "" if it is saved in public or not at all.
func (w *world) chooseReader(b *blobHistory) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	record := b.findSavedRecord(time.Now(), func(blob.Record) bool { return true })
	if record == nil || b.isSavedFor("", time.Now()) {
		return ""
	}
	return record.Reference.Owner
}

func (c *chaos) healCluster() {
	c.logf("all faults end")
	hasReporter := false
	for _, n := range c.nodes {
		hasReporter = hasReporter || n.hasLied
		n.lies.Store(0)
		c.restartDeadNode(n)
	}
	if hasReporter {
		c.advanceTime(faultReportLifetime)
	}
	timeout := settlingDuration
	if c.needsScrub {
		timeout += scrubDuration
	}
	flushTime := time.Now().Add(time.Minute)
	c.waitUntil(timeout, func() error {
		// A real file system persists a removal in the end, even if the sync of its directory failed.
		for _, n := range c.nodes {
			if time.Now().After(flushTime) {
				_ = durable.SyncDirectory(n.disk.getFS(), storeDirectory+"/segments") // It may not exist.
			}
		}
		c.deleteLostFormat1References()
		return c.checkConverged()
	})
	c.requireConverged(timeout)
	c.needsScrub, c.areAllNodesBehind = false, false
}

// deleteLostFormat1References does what the operator must if the status reports a blob as lost whose
// upload failed in format 1, where nodes keep no evidence that it lacks a certificate.
func (c *chaos) deleteLostFormat1References() {
	status, err := c.controller.GetStatus(c.t.Context())
	if err != nil || status.LostBlobCount == 0 {
		return
	}
	contents := c.auditDisks()
	for _, b := range c.testBlobs {
		var held committee.ShardSet
		for _, content := range contents {
			held = held.Union(content.entries[b.id].shards)
		}
		c.mutex.Lock()
		isLost := held.Count() < c.params.GetDecodeThreshold() && !b.isSaved(time.Now()) && b.hasFailedFormat1Write()
		c.mutex.Unlock()
		if isLost {
			c.logf("operator: %s is lost", b.name)
			c.deleteAllReferences(b)
		}
	}
}

func (c *chaos) deleteAllReferences(b *blobHistory) int {
	deletion := history.Operation{Kind: history.Delete, Owner: admin}
	if c.gateways[0].getConfirmedFormat() > 1 {
		deletion.Kind = history.DeleteAll
	} else if c.getLatestCommittee().GetFormat() > 1 {
		// Other owners may already have references, and the gateway cannot yet delete those.
		return http.StatusServiceUnavailable
	}
	return c.gateways[0].sendOperation(b, deletion)
}

// requireSpaceReturned deletes every blob, and waits until no segment file remains.
func (c *chaos) requireSpaceReturned() {
	for _, b := range c.testBlobs {
		c.waitUntil(30*time.Second, func() error {
			if status := c.deleteAllReferences(b); status == http.StatusServiceUnavailable {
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
