package simulation

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
)

const (
	token           = "simulation"
	pendingTimeout  = 40 * time.Second
	evictionTimeout = 20 * time.Second
)

// worldConfig describes a cluster. Its nodes are named A, B, C and so on, the standby nodes last.
type worldConfig struct {
	slowSourceTimeout       time.Duration
	seed                    uint64
	params                  blob.Params
	nodeCount, standbyCount int
	cacheBytes              int64
	usesFills               bool // if there is a cache
	usesCopies              bool
	evictsNodes             bool
	epochDuration           time.Duration
	tombstoneRetention      time.Duration
	// isExpiryUnused means that no blob expires, so a wrong clock is not a failure.
	isExpiryUnused bool
	// startsInFormat1 creates a cluster that activates the latest format only once isActivationHeld is cleared.
	startsInFormat1 bool
	// layout is the first storage layout. usesLayouts makes a random run store blobs that can be lean, and change it.
	layout      membership.StorageLayout
	usesLayouts bool
	// hasExternalClients disables the checkers, since requests bypass the history.
	hasExternalClients bool
	// isShort marks the few worlds that -short runs.
	isShort bool
	// prepare, if set, runs before any process starts.
	prepare func(*world)
}

// world is a cluster and its checkers. One goroutine drives it: only that one may start and stop
// processes, or use random.
type world struct {
	worldConfig
	t         *testing.T
	random    *rand.Rand
	startTime time.Time
	network   *rpctest.Network
	genesis   control.Genesis
	nodes     []*nodeHost
	gateways  []*gatewayHost
	hosts     map[string]*host
	tasks     sync.WaitGroup // client requests and operator calls

	stateStore      *observedStore
	controller      *controllerProcess // nil while it is down
	controllerClock clock

	filter        atomic.Pointer[messageFilter]
	roundFilter   atomic.Pointer[func(message) bool] // if set, refuses requests in addition to filter
	hasFailed     atomic.Bool
	fillCount     atomic.Int64
	edgeReadCount atomic.Int64
	// cutLinks has each pair of host IDs, in both orders, between which partitionNetwork drops packets.
	cutLinks sync.Map
	// isActivationHeld makes every heartbeat report format 2, which keeps the latest format from activating.
	isActivationHeld atomic.Bool
	// isEraHeld keeps the next era from starting.
	isEraHeld atomic.Bool
	// forbidsLossReports means that no node may report a blob as lost, even briefly. See checkLossReport.
	forbidsLossReports atomic.Bool

	mutex      sync.Mutex // guards the fields below
	trace      strings.Builder
	timestamp  time.Time // the last result of getTimestamp
	committees map[uint64]*committee.Committee
	latest     *committee.Committee
	blobs      map[blob.ID]*blobHistory
	// failedShards is, by partition, the shards that have failed since the cluster last converged.
	failedShards []committee.ShardSet
	tolerance    *tolerance // set in a round whose faults must not fail any request
}

var (
	clusterKey = committeetest.GetSigningKey("cluster")
	// isDebugging prints the trace of passing runs too, with debug messages.
	isDebugging = os.Getenv("GIMBAL_SIMULATION_DEBUG") != ""
)

func getPublicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

// runWorld starts a cluster, waits for its first epoch and calls test.
func runWorld(t *testing.T, config worldConfig, test func(*world)) {
	if testing.Short() && !config.isShort {
		t.Skip("-short simulates only the fixtures and the first random seeds")
	}
	synctest.Test(t, func(t *testing.T) {
		w := &world{
			worldConfig: config, t: t, random: rand.New(rand.NewPCG(config.seed, 1)), startTime: time.Now(),
			network: rpctest.NewNetwork(config.seed), hosts: map[string]*host{}, committees: map[uint64]*committee.Committee{},
			blobs: map[blob.ID]*blobHistory{}, failedShards: make([]committee.ShardSet, config.params.PartitionCount),
		}
		w.stateStore = &observedStore{&controltest.MemoryStore{}, w}
		w.network.SetDelay(time.Millisecond, 3*time.Millisecond)
		w.createHosts()
		if config.prepare != nil {
			config.prepare(w)
		}
		defer w.stopProcesses()
		w.startController()
		for _, n := range w.nodes {
			n.start()
		}
		for _, g := range w.gateways {
			g.start()
		}
		w.requireSettled()
		test(w)
	})
}

func (w *world) createHosts() {
	w.genesis = control.Genesis{
		Params: w.params,
		Tokens: map[blob.Hash]membership.Token{},
		Format: committee.LatestFormat,
		Layout: w.layout,
	}
	for owner, secret := range tokens {
		w.genesis.Tokens[membership.HashToken(secret)] = membership.Token{Name: owner, CanDelete: true}
	}
	if w.startsInFormat1 {
		w.genesis.Format = 1
		w.isActivationHeld.Store(true)
	}
	for i := range w.nodeCount + w.standbyCount {
		id := committee.NodeID(rune('A' + i))
		w.genesis.Members = append(w.genesis.Members, committeetest.NewMember(id))
		if i >= w.nodeCount {
			w.genesis.Standby = append(w.genesis.Standby, id)
		}
		w.nodes = append(w.nodes, newNodeHost(w, id))
	}
	for _, id := range []string{"g0", "g1"} {
		g := newGatewayHost(w, id)
		w.genesis.WriterKeys = append(w.genesis.WriterKeys, committee.WriterKey{PublicKey: getPublicKey(g.writerKey), Gateway: id})
		w.gateways = append(w.gateways, g)
	}
}

func (w *world) stopProcesses() {
	w.clearFilter()
	for _, h := range w.hosts {
		h.resume()
	}
	w.tasks.Wait()
	for _, h := range w.hosts {
		h.stop()
	}
	w.stopController()
	// Lets delayed messages and timers expire, since a bubble must end without goroutines.
	time.Sleep(2 * time.Minute)
	if w.t.Failed() || isDebugging {
		w.t.Logf("seed %d, %+v\n%s", w.seed, w.worldConfig, w.trace.String())
	}
}

// logf adds a line to the trace, which is printed if the test fails.
func (w *world) logf(format string, arguments ...any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.logfLocked(format, arguments...)
}

func (w *world) logfLocked(format string, arguments ...any) {
	fmt.Fprintf(&w.trace, "%8.3f %s\n", time.Since(w.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func (w *world) getTrace() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.trace.String()
}

// reportViolation fails the test. Any goroutine may call it, also with w.mutex held.
func (w *world) reportViolation(format string, arguments ...any) {
	if !w.hasFailed.Swap(true) {
		w.t.Errorf("VIOLATION at %.3f s: %s", time.Since(w.startTime).Seconds(), fmt.Sprintf(format, arguments...))
	}
}

type traceWriter struct {
	world *world
	id    string
}

func (t traceWriter) Write(line []byte) (int, error) {
	_, text, _ := strings.Cut(strings.TrimSpace(string(line)), "msg=")
	t.world.logf("  [%s] %s", t.id, text)
	if strings.Contains(text, "cannot be rebuilt") && t.world.forbidsLossReports.Load() {
		t.world.checkLossReport(t.id, text)
	}
	return len(line), nil
}

// checkLossReport allows only the reports that format 1 causes, in which nodes keep no evidence against a certificate.
func (w *world) checkLossReport(node, text string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isAllowed := w.latest.GetFormat() == 1
	for id, b := range w.blobs {
		isAllowed = isAllowed || strings.Contains(text, id.String()) && b.hasFailedFormat1Write()
	}
	if !w.startsInFormat1 || !isAllowed {
		w.reportViolation("%s reports a loss within the fault model: %s", node, text)
	}
}

// newLogger returns a logger that writes to the trace.
func (w *world) newLogger(id string) *slog.Logger {
	options := &slog.HandlerOptions{}
	if isDebugging {
		options.Level = slog.LevelDebug
	}
	return slog.New(slog.NewTextHandler(traceWriter{w, id}, options))
}

// advanceTime sleeps, waits until every process is blocked, and ends the test after a violation.
func (w *world) advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
	if w.hasFailed.Load() {
		w.t.FailNow()
	}
}

// waitUntil polls check until it returns nil, and fails the test with its last error after timeout.
func (w *world) waitUntil(timeout time.Duration, check func() error) {
	deadline := time.Now().Add(timeout)
	for delay := 50 * time.Millisecond; ; delay = min(delay*3/2, 4*time.Second) {
		w.advanceTime(delay)
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			require.NoError(w.t, err, "VIOLATION: no progress within %s", timeout)
		}
	}
}

func (w *world) getNode(name rune) *nodeHost { return w.nodes[name-'A'] }

func (w *world) getLatestCommittee() *committee.Committee {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.latest
}

// clock is a wall clock with an adjustable offset.
type clock struct {
	offset      atomic.Int64
	correctedAt atomic.Pointer[time.Time]
}

func (c *clock) correctOffset() {
	c.correctedAt.Store(new(time.Now()))
	c.offset.Store(0)
}

func (c *clock) wasSkewedSince(startTime time.Time) bool {
	if c.offset.Load() != 0 {
		return true
	}
	correctedAt := c.correctedAt.Load()
	return correctedAt != nil && !correctedAt.Before(startTime)
}

func (c *clock) getTime() time.Time { return time.Now().Add(time.Duration(c.offset.Load())) }

// startGoroutine runs task until the returned function is called, which waits for it.
func startGoroutine(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() { defer close(done); task(ctx) }()
	return func() { cancel(); <-done }
}
