package download

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/wire"
)

var (
	modelDuration     = flag.Duration("model.duration", time.Second, "virtual time for which TestModel generates reads")
	modelNodeCount    = flag.Int("model.nodes", 100, "number of nodes")
	modelGatewayCount = flag.Int("model.gateways", 2, "number of gateways")
	modelLinkMbit     = flag.Int("model.mbit", 50, "uplink rate of each node")
	modelLoad         = flag.Float64("model.load", 0.5, "demand as a share of the uplinks' capacity")
	modelStripeSize   = flag.Int("model.stripe", blob.DefaultStripeSize, "stripe size in bytes")
	modelFault        = flag.String("model.fault", "link", "fault of a changing 5% of the nodes: none, link or stop")
	modelCrowdLoad    = flag.Float64("model.crowd", 0, "initial load of a crowd's cache misses, which decays in 0.8 s; their latency is not reported")
	modelMedianSize   = flag.Float64("model.median", 600_000, "median blob size in bytes")
	modelIsSharing    = flag.Bool("model.share", true, "whether gateways report late nodes to each other")
	modelSizeSigma    = flag.Float64("model.sigma", 0.8, "deviation of the logarithm of blob sizes")
	modelHasCopies    = flag.Bool("model.copies", false, "whether reads may take a whole copy, for blobs of one stripe")
	modelJitter       = flag.Duration("model.jitter", 0, "largest random addition to the delay of a packet")
	modelMedianJitter = flag.Duration("model.lognormal", 0, "median of a further, log-normal addition")
	modelSeed         = flag.Uint64("model.seed", 1, "seed of the corpus, the requests and the faults")
)

// model runs the real downloader and transport over rate-limited links in virtual time. It shows what the policy
// achieves where CPU time, disks and TCP cost nothing, and its results do not depend on the machine's load.
type model struct {
	*committeetest.Cluster
	t       *testing.T
	random  *rand.Rand
	network *rpctest.Network
	// blobs holds one mock per blob, which answers for all nodes.
	blobs       map[blob.ID]*mockNode
	records     []blob.Record
	meanSize    float64
	downloaders []*Downloader
	endpoints   []*rpc.Endpoint // of the nodes
	copyModel
}

// TestModel requires slow nodes to cost no read and few spare slivers. With -v and other flags, it measures
// a policy: see journal/design/read-policy.md.
func TestModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		params := blob.GetDefaultParams()
		params.StripeSize = *modelStripeSize
		m := newModel(t, params, *modelNodeCount)
		if *modelIsSharing {
			connectGateways(t, m.network, m.downloaders)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var faults sync.WaitGroup
		m.generateReads(time.Second * time.Duration(1+*modelGatewayCount/20))
		faults.Go(func() { m.injectFaults(ctx) })
		m.countTraffic()
		m.copyCount.Store(0)
		faults.Go(m.generateCrowd)
		latencies, contentBytes := m.generateReads(*modelDuration)
		cancel()
		faults.Wait()
		readCount, sliverBytes := m.countTraffic()
		slices.Sort(latencies)
		getMilliseconds := func(quantile float64) float64 { return 1000 * latencies[int(quantile*float64(len(latencies)))] }
		t.Logf("p50 %.1f, p99 %.1f, p99.9 %.1f ms; %.1f requests per read; %.3f sliver bytes per byte; %.1f%% copies",
			getMilliseconds(0.5), getMilliseconds(0.99), getMilliseconds(0.999),
			float64(readCount)/float64(len(latencies)), float64(sliverBytes)/float64(contentBytes),
			100*float64(m.copyCount.Load())/float64(len(latencies)))
		require.False(t, math.IsInf(slices.Max(latencies), 1), "a read failed")
		require.Less(t, float64(sliverBytes), 1.2*float64(contentBytes))
	})
}

func newModel(t *testing.T, params blob.Params, nodeCount int) *model {
	m := newEmptyModel(t, params, nodeCount)
	m.storeCorpus()
	return m
}

func newEmptyModel(t *testing.T, params blob.Params, nodeCount int) *model {
	plan, err := planner.Plan(planner.PlanInput{Epoch: 1, Params: params, Members: committeetest.NewMembers(nodeCount)})
	require.NoError(t, err)
	m := &model{
		Cluster: committeetest.New(t, params, nodeCount, func(draft *committee.Draft) { draft.Slots = plan.Draft.Slots }),
		t:       t, random: rand.New(rand.NewPCG(*modelSeed, 0)), network: rpctest.NewNetwork(*modelSeed), blobs: map[blob.ID]*mockNode{},
	}
	m.network.SetDelay(250*time.Microsecond, 250*time.Microsecond+*modelJitter)
	m.network.SetJitter(*modelMedianJitter)
	for _, member := range m.Committee.Members {
		m.setLinkShare(member.ID, 1)
		var endpoint *rpc.Endpoint
		endpoint = startEndpoint(t, m.network, identity.Peer{Role: identity.RoleNode, ID: string(member.ID)}, func(ctx context.Context, call *rpc.Call) error {
			if call.Method == wire.MethodReadCopy {
				return m.sendCopy(endpoint, call)
			}
			return m.handleCall(ctx, call)
		})
		m.endpoints = append(m.endpoints, endpoint)
	}
	for index := range *modelGatewayCount {
		m.downloaders = append(m.downloaders, startDownloader(t, m.Cluster, m.network, fmt.Sprint("g", index)))
	}
	return m
}

// storeCorpus stores the quantiles of a log-normal distribution from a third of its median up.
func (m *model) storeCorpus() {
	blobCount := max(150, *modelNodeCount*3/2)
	for index := range blobCount {
		deviation := math.Sqrt2 * math.Erfinv((2*float64(index)+1)/float64(blobCount)-1)
		size := int(*modelMedianSize*max(1.0/3, math.Exp(*modelSizeSigma*deviation))) + m.random.IntN(1000)
		m.records, m.meanSize = append(m.records, m.storeBlob(size).record), m.meanSize+float64(size)/float64(blobCount)
	}
}

func (m *model) storeBlob(size int) *storedBlob {
	stored := newStoredBlob(m.t, m.Cluster, size)
	stored.content = nil
	m.blobs[stored.record.ID] = &mockNode{
		blob: stored, behavior: behavior{committee: m.Committee, record: &stored.record, held: committee.NewFullSet(m.Params.ShardCount)},
	}
	return stored
}

func (m *model) handleCall(ctx context.Context, call *rpc.Call) error {
	var request wire.ReadRequest
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return err
	}
	return m.blobs[request.ID].handleCall(ctx, call)
}

func (m *model) countTraffic() (readCount, sliverBytes int) {
	for _, mock := range m.blobs {
		mock.mutex.Lock()
		readCount, sliverBytes = readCount+mock.readCount, sliverBytes+mock.sliverBytes
		mock.readCount, mock.sliverBytes = 0, 0
		mock.mutex.Unlock()
	}
	return readCount, sliverBytes
}

// setLinkShare leaves 5% of the link for the headers of TCP, IP and Ethernet.
func (m *model) setLinkShare(node committee.NodeID, share float64) {
	m.network.SetUplinkRate(string(node), int(0.95*share*float64(*modelLinkMbit)*1e6/8))
}

// generateReads sends Poisson arrivals and returns their latencies in seconds, infinite for a failure.
func (m *model) generateReads(duration time.Duration) (latencies []float64, contentBytes int64) {
	rate := m.getReadRate(*modelLoad)
	latencies = make([]float64, int(rate*duration.Seconds()))
	var reads sync.WaitGroup
	for index := range latencies {
		time.Sleep(time.Duration(m.random.ExpFloat64() / rate * float64(time.Second)))
		record, downloader := m.drawRead(m.random)
		contentBytes += record.Size
		reads.Go(func() { latencies[index] = m.measureRead(record, downloader) })
	}
	reads.Wait()
	return latencies, contentBytes
}

// generateCrowd sends the reads that fill the gateways' caches at the start of a launch.
func (m *model) generateCrowd() {
	const decaySeconds = 0.8
	random := rand.New(rand.NewPCG(*modelSeed, 2))
	var reads sync.WaitGroup
	for range int(m.getReadRate(*modelCrowdLoad) * decaySeconds) {
		record, downloader := m.drawRead(random)
		delay := time.Duration(random.ExpFloat64() * decaySeconds * float64(time.Second))
		reads.Go(func() {
			time.Sleep(delay)
			m.measureRead(record, downloader)
		})
	}
	reads.Wait()
}

func (m *model) getReadRate(load float64) float64 {
	return load * float64(*modelNodeCount**modelLinkMbit) * 1e6 / 8 / m.meanSize
}

func (m *model) drawRead(random *rand.Rand) (blob.Record, *Downloader) {
	return m.records[random.IntN(len(m.records))], m.downloaders[random.IntN(len(m.downloaders))]
}

func (m *model) measureRead(record blob.Record, downloader *Downloader) (seconds float64) {
	request := Request{ID: record.ID, StripeCount: wire.MaxReadStripes, Class: rpc.ClassRead, StartTime: time.Now()}
	ctx, cancel := context.WithTimeout(m.t.Context(), 2*time.Second)
	defer cancel()
	if !*modelHasCopies || !m.readCopy(ctx, downloader, request) {
		startTime := time.Now()
		if _, err := downloader.Fetch(ctx, request, recyclingSink{}); err != nil {
			return math.Inf(1)
		}
		m.sliverTime.AddSample(time.Since(startTime))
	}
	return time.Since(request.StartTime).Seconds()
}

type recyclingSink struct{ discardSink }

func (recyclingSink) OnStripe(_ int, data []byte, _ *blob.RangeProof) { bufferpool.Put(data) }

// injectFaults picks other nodes every 10 s. A stopped node runs for 50 ms of every 500.
func (m *model) injectFaults(ctx context.Context) {
	random := rand.New(rand.NewPCG(*modelSeed, 1))
	for ctx.Err() == nil {
		indexes := random.Perm(*modelNodeCount)[:max(1, *modelNodeCount/20)]
		applyAndWait := func(fault string, duration time.Duration) {
			for _, index := range indexes {
				node := committeetest.GetNodeID(index)
				m.setLinkShare(node, 1)
				m.network.Resume(string(node))
				switch fault {
				case "link":
					m.setLinkShare(node, 0.1)
				case "stop":
					m.network.Pause(string(node))
				}
			}
			wait.Sleep(ctx, duration)
		}
		for range 20 {
			applyAndWait(*modelFault, 450*time.Millisecond)
			applyAndWait(map[string]string{"link": "link"}[*modelFault], 50*time.Millisecond)
		}
		applyAndWait("none", time.Nanosecond)
	}
}
