package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// fault is one kind of event of a random run.
type fault struct {
	weight int
	inject func(*chaos)
}

var faults = []fault{
	{6, (*chaos).rotateEpoch},
	{1, (*chaos).changeMembers},
	{4, (*chaos).crashNode},
	{1, (*chaos).crashAllNodes},
	{1, (*chaos).crashGateway},
	{2, (*chaos).pauseHost},
	{1, (*chaos).throttleUplink},
	{3, (*chaos).partitionNetwork},
	{2, (*chaos).cutControllerLink},
	{2, (*chaos).disturbMessages},
	{2, (*chaos).hideCommit},
	{2, (*chaos).wipeDisk},
	{2, (*chaos).rollBackDisk},
	{1, (*chaos).failEveryMount},
	{2, (*chaos).corruptDisk},
	{2, (*chaos).failDisk},
	{2, (*chaos).startLying},
	{1, (*chaos).skewClock},
	{2, (*chaos).failController},
	{1, (*chaos).endPreconditionOfFailedWrite},
}

func pickElement[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func (c *chaos) pickNode() *nodeHost { return pickElement(c.random, c.targets...) }

func (c *chaos) pickHost() *host {
	if c.random.IntN(4) == 0 && !c.isTolerated() {
		return pickElement(c.random, c.gateways...).host
	}
	return c.pickNode().host
}

func (c *chaos) rotateEpoch() {
	request := control.RotateRequest{
		RequestID: c.random.Uint64() | 1, Mode: pickElement(c.random, planner.ModeReplace, planner.ModeReshuffle),
		Fraction: pickElement(c.random, 0.1, 0.3, 0.5, 1), Notice: pickElement(c.random, 0, 0, 2*time.Second),
	}
	c.callController(fmt.Sprintf("%s %.1f after %s", request.Mode, request.Fraction, request.Notice), func(ctx context.Context, controller *control.Controller) error {
		_, err := controller.Rotate(ctx, request)
		return err
	})
}

func (c *chaos) changeMembers() {
	id := c.pickNode().id
	change := pickElement(c.random,
		control.Change{Drain: []committee.NodeID{id}},
		control.Change{Activate: []committee.NodeID{id}},
		control.Change{Weights: map[committee.NodeID]int{id: 1 + c.random.IntN(2)}})
	c.callController(fmt.Sprintf("drain %v, activate %v, weigh %v", change.Drain, change.Activate, change.Weights), func(ctx context.Context, controller *control.Controller) error {
		_, err := controller.ApplyChange(ctx, change)
		return err
	})
}

// crashNode cuts the power now or in the middle of later writes.
func (c *chaos) crashNode() { c.schedulePowerLoss(c.pickNode(), pickElement(c.random, 0, 30)) }

func (c *chaos) crashAllNodes() {
	for _, n := range c.nodes {
		c.schedulePowerLoss(n, 0)
	}
}

func (c *chaos) schedulePowerLoss(n *nodeHost, maxWriteCount int) {
	config, writeCount := newCrashConfig(c.random), c.random.IntN(maxWriteCount+1)
	c.undoLater(func() { c.restartDeadNode(n) })
	p := n.process.Load()
	if p == nil {
		return
	}
	losePower := func() {
		c.logf("%s loses power and keeps %d%% of its unsynced data", n.id, config.UnsyncedDataPercent)
		p.losePower(config)
	}
	if writeCount > 0 {
		p.disk.schedulePowerLoss(writeCount, losePower)
		return
	}
	losePower()
	n.stop()
}

func (w *world) restartDeadNode(n *nodeHost) {
	if p := n.process.Load(); p != nil && p.isDead.Load() {
		n.stop()
	}
	if !n.isRunning() {
		w.logf("%s starts", n.id)
		n.start()
	}
}

func (c *chaos) crashGateway() {
	g, losesDisk := pickElement(c.random, c.gateways...), c.random.IntN(2) == 0
	c.logf("%s crashes; loses its disk: %t", g.peer.ID, losesDisk)
	if g.stop(); losesDisk {
		g.disk = newDisk(vfs.NewCrashableMem())
	}
	c.undoLater(g.start)
}

func (c *chaos) pauseHost() {
	h := c.pickHost()
	c.logf("%s is paused", h.peer.ID)
	h.pause()
	c.undoLater(func() { c.logf("%s resumes", h.peer.ID); h.resume() })
}

func (c *chaos) throttleUplink() {
	id, bytesPerSecond := c.pickHost().peer.ID, pickElement(c.random, 2000, 20000)
	if c.params.StripeSize == blob.MinStripeSize { // a backlog of large blobs would outlast the round
		c.logf("the uplink of %s carries %d bytes/s", id, bytesPerSecond)
		c.network.SetUplinkRate(id, bytesPerSecond)
		c.undoLater(func() { c.network.SetUplinkRate(id, 0) })
	}
}

// partitionNetwork separates a random set of hosts from the others, in one or both directions.
func (c *chaos) partitionNetwork() {
	side, isOneWay, cutsController := map[string]bool{}, c.random.IntN(3) == 0, c.random.IntN(2) == 0
	for range 1 + c.random.IntN(len(c.hosts)/2) {
		side[c.pickHost().peer.ID] = true
	}
	c.logf("partition of %v; one-way: %t, from the controller: %t", side, isOneWay, cutsController)
	for inside := range side {
		c.hosts[inside].isControllerUnreachable.Store(cutsController)
		for outside := range c.hosts {
			if !side[outside] && isOneWay {
				c.network.PartitionOneWay(inside, outside)
			} else if !side[outside] {
				c.network.Partition(inside, outside)
			}
			if !side[outside] {
				c.cutLinks.Store([2]string{inside, outside}, true)
				c.cutLinks.Store([2]string{outside, inside}, true)
			}
		}
	}
	c.undoLater(c.healNetwork)
}

func (w *world) healNetwork() {
	w.logf("the network heals")
	w.network.Heal()
	w.cutLinks.Clear()
	for _, h := range w.hosts {
		h.isControllerUnreachable.Store(false)
	}
}

func (c *chaos) cutControllerLink() {
	h := c.pickHost()
	c.logf("%s cannot reach the controller", h.peer.ID)
	h.isControllerUnreachable.Store(true)
	c.undoLater(func() { h.isControllerUnreachable.Store(false) })
}

func (c *chaos) disturbMessages() {
	switch method := uint8(1 + c.random.IntN(11)); c.random.IntN(3) {
	case 0:
		id := c.pickHost().peer.ID
		c.logf("the connections of %s are reset", id)
		c.network.ResetConnections(id)
	case 1:
		id := c.pickNode().peer.ID
		c.logf("method %d fails, except on %s", method, id)
		c.refuseMessages(func(m message) bool { return m.method == method && m.to != id })
	default:
		percent, maxDelay := pickElement(c.random, 10, 50), pickElement(c.random, 100*time.Millisecond, time.Second, 5*time.Second)
		c.logf("%d%% of the requests are delayed by up to %s", percent, maxDelay)
		c.delayRandomMessages(percent, maxDelay)
	}
	c.undoLater(c.clearFilter)
}

// hideCommit makes a write or deletion fail after its record has reached one node, which then crashes.
// Another write of that blob follows before the record can spread.
func (c *chaos) hideCommit() {
	if len(c.testBlobs) == 0 {
		return
	}
	n, b, g := c.pickNode(), pickElement(c.random, c.testBlobs...), pickElement(c.random, c.gateways...)
	c.logf("commits of %s reach only %s", b.name, n.id)
	c.refuseMessages(func(m message) bool {
		request, isCommit := decodeIf[wire.CommitRequest](m.method == wire.MethodCommit, m.header)
		return isCommit && request.Record.ID == b.id && m.to != n.peer.ID || m.to == n.peer.ID && m.method == wire.MethodListRecords
	})
	g.sendOperation(b, c.drawWrite(g))
	c.schedulePowerLoss(n, 0)
	c.clearFilter()
	g.sendOperation(b, c.drawWrite(g))
}

// endPreconditionOfFailedWrite makes an extension or an addition of a new blob fail after its record has reached at most one
// node, which then crashes. The blob's first reference expires or is deleted, and reads start a resolution.
func (c *chaos) endPreconditionOfFailedWrite() {
	n, g, b, holderCount := c.pickNode(), pickElement(c.random, c.gateways...), c.newBlob(3000), c.random.IntN(2)
	put, write := c.drawWriteOfKind(g, history.Put), c.drawWriteOfKind(g, pickElement(c.random, history.Extend, history.AddReference))
	if write.Kind == history.Extend {
		write.Owner, write.Reference = put.Owner, put.Reference
	}
	if !c.isExpiryUnused {
		put.TTL = 8 * time.Second
	}
	c.testBlobs = append(c.testBlobs, b)
	if g.sendOperation(b, put) != put.GetSuccessStatus() {
		return
	}
	c.logf("commits of %s reach %d nodes", b.name, holderCount)
	c.refuseMessages(func(m message) bool {
		request, isCommit := decodeIf[wire.CommitRequest](m.method == wire.MethodCommit, m.header)
		return isCommit && request.Record.ID == b.id && (m.to != n.peer.ID || holderCount == 0) || m.to == n.peer.ID && m.method == wire.MethodListRecords
	})
	g.sendOperation(b, write)
	c.schedulePowerLoss(n, 0)
	c.clearFilter()
	if write.Kind != history.Extend && (c.isExpiryUnused || c.random.IntN(2) == 0) {
		g.sendOperation(b, history.Operation{Kind: history.Delete, Owner: put.Owner, Reference: put.Reference})
	}
	c.tasks.Go(func() {
		for index := range 6 {
			c.gateways[index%2].readBlobAs(write.Owner, b)
			time.Sleep(2 * time.Second)
		}
	})
}

func (c *chaos) wipeDisk() {
	if n := c.pickNode(); n.chargeDisk() {
		c.logf("%s is wiped", n.id)
		n.replaceDisk(vfs.NewCrashableMem())
		c.undoLater(func() { c.restartDeadNode(n) })
	}
}

// failEveryMount runs all nodes on empty disks under load, and then on their real ones. No shard has
// failed afterwards, since an empty store must neither vote nor make the real one look old (I9).
func (c *chaos) failEveryMount() {
	// A controller that has lost its state too could not tell this from a new cluster.
	if c.controller == nil || c.stateStore.isBehind() {
		return
	}
	c.logf("every node restarts on an empty disk")
	c.forbidsLossReports.Store(false) // No node can know that the real disks will return.
	defer c.forbidsLossReports.Store(true)
	var realDisks []*disk
	for _, n := range c.nodes {
		n.stop()
		realDisks = append(realDisks, n.disk)
		n.replaceDisk(vfs.NewCrashableMem())
	}
	for _, n := range c.nodes {
		n.start()
	}
	for range c.random.IntN(8) {
		c.startRequest()
		c.advanceTime(time.Duration(c.random.Int64N(int64(4 * time.Second))))
	}
	c.logf("the real disks return")
	c.areAllNodesBehind = true
	for index, n := range c.nodes {
		n.replaceDisk(realDisks[index].memory)
		n.disk.writeError.Store(realDisks[index].writeError.Load())
		c.undoLater(func() { c.restartDeadNode(n) })
	}
}

// rollBackDisk restores a node's earlier disk image, or else takes one.
func (c *chaos) rollBackDisk() {
	n := c.pickNode()
	if n.oldImage == nil {
		n.oldImage = n.disk.cloneSynced()
	} else if n.chargeDisk() {
		c.logf("%s is rolled back", n.id)
		n.replaceDisk(n.oldImage)
		n.oldImage = nil
		c.undoLater(func() { c.restartDeadNode(n) })
	}
}

// corruptDisk damages a segment under the running node, or any file of a stopped one.
func (c *chaos) corruptDisk() {
	n, pattern := c.pickNode(), pickElement(c.random, "/segments/", "/segments/", "/index/", "/membership/")
	if !n.chargeDisk() {
		return
	}
	if pattern != "/segments/" {
		n.stop()
		n.fencedEpoch.Store(0)
		c.undoLater(func() { c.restartDeadNode(n) })
	}
	c.logf("%s has a corrupt file %s", n.id, n.disk.damageFile(c.t, c.random, pattern))
	c.needsScrub = true
}

func (c *chaos) failDisk() {
	n, errno := c.pickNode(), pickElement(c.random, syscall.ENOSPC, syscall.EIO)
	c.logf("writes on %s fail: %v", n.id, errno)
	n.disk.writeError.Store(uintptr(errno))
	c.undoLater(func() { c.logf("writes on %s succeed", n.id); n.disk.writeError.Store(0) })
}

// startLying makes a node lie until the end of the round.
func (c *chaos) startLying() {
	n, lies := c.pickNode(), c.random.Uint32N(lieCombinationCount)&c.random.Uint32()
	if c.tombstoneRetention != 0 && c.random.IntN(2) == 0 {
		lies |= lieDroppedRecords | lieReplay
	}
	if c.chargeNode(n.id, nil) {
		c.logf("%s lies: %08b", n.id, lies)
		n.hasLied = true
		n.lies.Store(lies)
	}
}

func (c *chaos) skewClock() {
	offset := pickElement(c.random, -72*time.Hour, -time.Minute, time.Minute, 72*time.Hour)
	name, target := controllerID, &c.controllerClock
	switch n, g := c.pickNode(), pickElement(c.random, c.gateways...); c.random.IntN(4) {
	case 0:
	case 1:
		g.wasSkewed.Store(true)
		name, target = g.peer.ID, &g.clock
	default:
		if !c.isExpiryUnused && !c.chargeNode(n.id, nil) {
			return
		}
		name, target = n.peer.ID, &n.clock
	}
	c.logf("the clock of %s is off by %s", name, offset)
	target.offset.Store(int64(offset))
	c.undoLater(target.correctOffset)
}

// failController restarts the controller with its state intact, lost or old, or lets a second
// leader run beside it.
func (c *chaos) failController() {
	previous, kind := c.controller, pickElement(c.random, "restarts", "is wiped", "is rolled back", "gets a second leader")
	if previous == nil {
		return
	}
	if c.areAllNodesBehind && kind != "gets a second leader" {
		kind = "restarts" // Only its state has what it signed while the nodes ran on other disks.
	}
	c.logf("the controller %s", kind)
	if kind == "gets a second leader" {
		c.startController()
		for range len(c.nodes) / 2 {
			c.pickHost().controller.Store(previous.Controller)
		}
		c.undoLater(func() {
			previous.stop()
			for _, h := range c.hosts {
				if c.controller != nil {
					h.controller.Store(c.controller.Controller)
				}
			}
		})
		return
	}
	c.stopController()
	current := c.stateStore.Clone()
	switch kind {
	case "is wiped":
		c.stateStore = &observedStore{&controltest.MemoryStore{}, c.world}
	case "is rolled back":
		c.stateStore = &observedStore{c.oldControllerState, c.world}
	}
	c.oldControllerState = current
	c.undoLater(c.startController)
}

// suppressHealing keeps writes on a bare quorum and handovers unfinished for a whole round. Without
// it, replication is complete within seconds and hides a weak quorum rule.
func (c *chaos) suppressHealing() {
	pickNodes := func(maxCount int) (names string) {
		for range 1 + c.random.IntN(maxCount) {
			names += c.pickNode().peer.ID
		}
		return names
	}
	lagging, stalled := pickNodes(c.params.GetMaxFaulty()), pickNodes(3)
	c.logf("%s miss writes and cannot list records; %s cannot copy pairs", lagging, stalled)
	c.roundFilter.Store(new(func(m message) bool {
		return m.isTo(lagging) && m.isWrite() || m.isFrom(lagging) && m.method == wire.MethodListRecords || m.isFrom(stalled) && m.isTransfer()
	}))
}
