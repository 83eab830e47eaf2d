package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// Each stage has files of its own, because only a miss sends content before the nodes have decided.
	stageCount, stageFileCount = 3, 160
	staleRoundCount            = 3
	staleReadPeriod            = 25 * time.Millisecond
	// The stale nodes are the nearest and the fastest, so that the gateways ask them first.
	currentNodeDelay, staleSpeedFactor = 3 * time.Millisecond, 4
	// briefPause lets the parts of a reply arrive together, as CPU throttling does.
	briefPause = 50 * time.Millisecond
	// Gateways fill their caches from each other only while the nodes' uplinks are full, and delegate only while their own are.
	limitedNodeMbit, limitedGatewayMbit = 10, 40
	// Each burst fills the uplinks with ranges of blobs that together exceed the gateways' caches.
	burstBlobCount, burstReadCount, burstRangeSize = 4, 32, 512 << 10
	burstPeriod                                    = 3 * time.Second
)

// staleKind cuts a node off from the other nodes. So it never learns of a write that it has missed, and still answers the gateways.
var staleKind = newPartitionKind("stale", identity.RoleNode, func(other testbed.Process) bool {
	return other.Peer.Role == identity.RoleNode
})

// staleScenario deletes one of two references of each file while f shards miss that. So their records admit readers whom
// the remaining reference does not.
type staleScenario struct {
	fixture
	deletions  []request
	burstBlobs []request
	// forbiddenReads has, for each file, a read that only its deleted reference would allow.
	forbiddenReads []history.Operation
}

// newStalePhase returns a phase in which, besides the stale nodes, every process has a fault of each of kindNames.
func newStalePhase(name string, kindNames ...string) phase {
	scenario := &staleScenario{}
	chooseFaults := func(s *scheduler) []*fault {
		return slices.Concat(chooseEveryProcess(kindNames...)(s), chooseMaxOwnerFaults(staleKind)(s))
	}
	return phase{
		name: name, chooseFaults: chooseFaults, isServing: true, isSettled: true,
		prepare: func(s *scheduler, ctx context.Context, _ []*fault) error { return scenario.storeFiles(ctx, s) },
		verify:  func(s *scheduler, ctx context.Context) error { return scenario.deleteAndRead(ctx, s) },
	}
}

func (c *staleScenario) storeFiles(ctx context.Context, s *scheduler) (err error) {
	*c = staleScenario{}
	if c.fixture, err = s.createFixture(ctx, stageCount*stageFileCount); err != nil {
		return err
	}
	public, private := c.newWrite(history.Put, "public", false), c.newWrite(history.Put, "", true)
	siteFile := c.newWrite(history.Put, c.getSiteReference(), true)
	object, retained := c.newWrite(history.Put, history.S3Prefix+"object", true), c.newWrite(history.Put, history.RetainedPrefix+"object", true)
	anonymous := history.Operation{Kind: history.Get}
	pairs := []struct{ deleted, kept, forbiddenRead history.Operation }{
		{public, private, anonymous}, {public, object, anonymous}, {public, siteFile, anonymous}, {public, retained, anonymous},
		{public, object, c.newRead(history.ClaimsNoBlob)},
		{private, object, c.newRead(history.ClaimsNoBlob)}, {siteFile, private, c.newRead(history.ClaimsSite)}, {object, retained, c.newRead(history.ClaimsBlob)},
	}
	var uploads, additions []request
	for index, content := range c.files {
		pair := pairs[index%len(pairs)]
		pair.kept.Kind = history.AddReference
		uploads, additions = append(uploads, request{pair.deleted, content}), append(additions, request{pair.kept, content})
		c.deletions = append(c.deletions, request{c.newWrite(history.Delete, pair.deleted.Reference, false), content})
		c.forbiddenReads = append(c.forbiddenReads, pair.forbiddenRead)
	}
	for range burstBlobCount {
		content := s.newProbeContent(maxBlobSize)
		upload := public
		upload.BlobID = blob.ID(blob.Sum(content)).String()
		c.burstBlobs = append(c.burstBlobs, request{upload, content})
	}
	if err := s.workload.sendWrites(ctx, slices.Concat(c.burstBlobs, uploads)); err != nil {
		return err
	}
	if err := s.workload.sendWrites(ctx, additions); err != nil {
		return err
	}
	wait.Sleep(ctx, statusDelay) // The gateways would avoid a node that is cut off while it lacks a pair.
	return nil
}

// deleteAndRead deletes through the first gateway, which is cut off from the stale nodes. That gateway is then drained and
// paused: the nodes would miss its uploads too, and reads avoid a node that lacks many blobs.
func (c *staleScenario) deleteAndRead(ctx context.Context, s *scheduler) (err error) {
	gateway, service := s.lab.GetGateways()[0], &s.workload.gateways[0].service
	staleNodes := slices.DeleteFunc(s.lab.GetNodes(), func(p testbed.Process) bool { return !s.isFaulty(p.Peer.ID) })
	if err := s.setFirewall(gateway.Peer.ID, []testbed.Process{gateway}, staleNodes); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.setFirewall(gateway.Peer.ID, nil, nil), resumeProcess(s, gateway)) }()
	if err := s.workload.sendWrites(ctx, c.deletions); err != nil {
		return err
	}
	service.Lock()
	defer service.Unlock()
	if err := pauseProcess(s, gateway); err != nil {
		return err
	}
	return c.readDeletedFiles(ctx, s)
}

// readDeletedFiles reads once the deletions must be in effect: first from the nodes, then with fills, and then with delegation.
func (c *staleScenario) readDeletedFiles(ctx context.Context, s *scheduler) (err error) {
	defer s.lab.Network.RemoveDelayLines()
	for _, node := range s.getHealthyProcesses(identity.RoleNode) {
		source, destination := s.lab.Network.Config.GetRouterPrefix(), netip.PrefixFrom(node.Host.Address, 32)
		if err := s.lab.Network.AddDelayLine(network.Path{Source: source, Destination: destination, Delay: currentNodeDelay}); err != nil {
			return err
		}
	}
	wait.Sleep(ctx, history.DeletionDelay)
	c.readFiles(ctx, s, 0)

	limitUplinks := func(mbit float64) (err error) {
		for _, node := range s.lab.GetNodes() {
			nodeMbit := mbit
			if s.isFaulty(node.Peer.ID) {
				nodeMbit *= staleSpeedFactor
			}
			err = errors.Join(err, node.Host.SetUplinkRate(nodeMbit))
		}
		return err
	}
	defer func() { err = errors.Join(err, limitUplinks(0)) }()
	if err := limitUplinks(limitedNodeMbit); err != nil {
		return err
	}
	c.readFiles(ctx, s, 1)

	var fillPorts []uint16
	for _, gateway := range s.lab.GetGateways() {
		fillPorts = append(fillPorts, getFillAddress(gateway.Peer).Port())
	}
	removeLimit, err := s.lab.Network.LimitPorts(fillPorts, limitedGatewayMbit)
	if err != nil {
		return err
	}
	c.readFiles(ctx, s, 2)
	return removeLimit()
}

// readFiles reads the files of a stage, and counts the fills meanwhile. The first read of each is the forbidden one.
func (c *staleScenario) readFiles(ctx context.Context, s *scheduler, stage int) {
	before := s.countFills(ctx)
	stageContext, cancel := context.WithCancel(ctx)
	var disturbances, readers sync.WaitGroup
	if stage > 0 {
		random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
		disturbances.Go(func() { c.sendBursts(ctx, stageContext, random, s.workload) })
		disturbances.Go(func() { s.pauseRepeatedly(stageContext, s.lab.GetGateways()[stage]) })
		wait.Sleep(ctx, burstPeriod)
	}
	reads := c.listReads()
	for index := 0; index < staleRoundCount*stageFileCount && wait.Sleep(ctx, staleReadPeriod); index++ {
		file := stage*stageFileCount + index%stageFileCount
		read, content := c.forbiddenReads[file], c.files[file]
		if index >= stageFileCount && s.random.IntN(2) == 0 {
			read = reads[s.random.IntN(len(reads))]
		}
		if read.Gateway = drawRunningGateway(s.random, s.workload); s.random.IntN(4) > 0 {
			read.Range = fmt.Sprintf("bytes=0-%d", len(content)-1)
		}
		readers.Go(func() { s.workload.sendRequest(ctx, read, content, content) })
	}
	readers.Wait()
	cancel()
	disturbances.Wait()
	counts := s.countFills(ctx)
	for name := range counts {
		counts[name] -= before[name]
		s.result.StaleFillCounts[name] += counts[name]
	}
	s.Logger.Info("read beside stale nodes", "stage", stage, "counts", counts)
}

// sendBursts starts bursts until stageContext ends, and waits for their reads.
func (c *staleScenario) sendBursts(ctx, stageContext context.Context, random *rand.Rand, w *workload) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for isDue := true; isDue; isDue = wait.Sleep(stageContext, burstPeriod) {
		for range burstReadCount {
			upload, start := c.burstBlobs[random.IntN(burstBlobCount)], random.IntN(maxBlobSize-burstRangeSize)
			read := history.Operation{Kind: history.Get, BlobID: upload.operation.BlobID, Gateway: drawRunningGateway(random, w)}
			read.Range = fmt.Sprintf("bytes=%d-%d", start, start+burstRangeSize-1)
			readers.Go(func() { w.sendRequest(ctx, read, upload.content, upload.content[start:][:burstRangeSize]) })
		}
	}
}

// pauseRepeatedly pauses p for briefPause, two thirds of the time, until ctx ends.
func (s *scheduler) pauseRepeatedly(ctx context.Context, p testbed.Process) {
	for wait.Sleep(ctx, briefPause/2) {
		err := pauseProcess(s, p)
		time.Sleep(briefPause)
		if err = errors.Join(err, resumeProcess(s, p)); err != nil {
			s.workload.recordError(err)
			return
		}
	}
}

// countFills sums the running gateways' counters. They show whether a phase has reached its state, and no rule depends on them.
func (s *scheduler) countFills(ctx context.Context) map[string]int {
	counts := map[string]int{}
	for _, target := range s.lab.ListTargets() {
		for _, name := range []string{"fills", "failed_fills", "delegated_fills"} {
			if target.Role == identity.RoleGateway.String() && target.ID != getGatewayID(0) {
				counts[name] += int(target.FetchCounter(ctx, "gimbal_gateway_"+name+"_total"))
			}
		}
	}
	return counts
}

func drawRunningGateway(random *rand.Rand, w *workload) int {
	return 1 + random.IntN(len(w.gateways)-1)
}
