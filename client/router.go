package client

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/route"
)

// journal/design/client-routing.md has the reasons for these values.
const (
	// A running gateway answers a probe within answerRoundTripCount round trips, which include a new TLS connection, plus a
	// margin. Without routing the margin is larger, since the client then stays with the fallback.
	answerRoundTripCount                     = 4
	routedAnswerMargin, fallbackAnswerMargin = 25 * time.Millisecond, 200 * time.Millisecond
	initialRoundTrip                         = 25 * time.Millisecond
	// An avoided gateway is probed at most once per probeInterval, and only while the client reads.
	probeInterval, probeTimeout = 250 * time.Millisecond, 2 * time.Second
	// Once one in avoidedDivisor gateways is avoided, the client may be the cause. To avoid a further one then costs a hedge.
	avoidedDivisor = 8
	// discoveryTimeout is how long the first read waits for the first answer to a probe.
	discoveryTimeout = time.Second

	// A sample is slow above slowMargin plus slowFactor times the mean of its kind at all gateways.
	slowMargin, slowFactor = 20 * time.Millisecond, 4
	meanWeight             = 1.0 / 64
	// A gateway is suspended if the slow share of its recent samples reaches slowShareMargin plus slowShareFactor times
	// the mean share of the others. Each sample has slowShareWeight in that share.
	slowShareMargin, slowShareFactor, slowShareWeight = 0.4, 2, 1.0 / 8
	// suspectShareMargin is the same for isSuspect. One slow sample exceeds it until six fast ones have followed.
	suspectShareMargin = 0.06
)

// router holds what a client with several URLs knows of their gateways.
type router struct {
	httpClient *http.Client
	isRouted   bool
	gateways   []*gateway
	routes     []*route.Gateway // of each of gateways
	selector   route.Selector

	discoveryOnce sync.Once
	// discovered is closed once the gateways that answer promptly have stated their IDs.
	discovered chan struct{}
	// nextRecoveryTime is the time.Duration from creationTime to the next probes of avoided gateways.
	nextRecoveryTime atomic.Int64
	creationTime     time.Time
	// avoidedCount counts the gateways with isAvoided.
	avoidedCount atomic.Int64
	// The means are of the time until a response, of its part outside the gateway, and of the time per sampleSize bytes of a
	// buffered or a streamed body.
	responseTime, linkTime, bufferedTime, streamedTime geometricMean

	// mutex guards totalSlowShare, and its terms in gateways.
	mutex          sync.Mutex
	totalSlowShare float64
}

// gateway is one of the client's URLs.
type gateway struct {
	*router
	index   int
	baseURL string
	route   *route.Gateway
	// activityCount counts responses and reads of their bodies, so it shows whether the gateway runs.
	activityCount        atomic.Int64
	roundTrip            atomic.Int64
	isProbing, isAvoided atomic.Bool
	// isSuspect means that a recent sample was slow, and few of the other gateways' were.
	isSuspect atomic.Bool
	// nextProbeTime is like nextRecoveryTime, for the probes of GetURL.
	nextProbeTime atomic.Int64
	slowShare     float64
}

func newRouter(baseURLs []string, config Config) *router {
	r := &router{httpClient: config.HTTPClient, isRouted: config.Route, discovered: make(chan struct{}), creationTime: time.Now()}
	for index, baseURL := range baseURLs {
		g := &gateway{router: r, index: index, baseURL: baseURL, route: route.NewGateway(baseURL)}
		if g.roundTrip.Store(int64(initialRoundTrip)); r.isRouted {
			g.setState(route.StateUnreachable) // Its ID is unknown until it answers.
		}
		r.gateways, r.routes = append(r.gateways, g), append(r.routes, g.route)
	}
	return r
}

// GetURL returns the URL of a blob for a plain HTTP client, such as an img element. With Config.Route it names the
// owner of the blob's first 16 MiB, or its substitute while that gateway does not answer.
func (c *Client) GetURL(ctx context.Context, id ID) (string, error) {
	baseURL := c.baseURLs[c.urlIndex.Load()%uint32(len(c.baseURLs))]
	if c.isRouted() {
		if err := c.router.refreshGateways(ctx); err != nil {
			return "", err
		}
		owner, _ := c.router.selectGateway(route.NewKey(id, 0), 0, nil)
		if baseURL = owner.baseURL; c.router.claimProbe(&owner.nextProbeTime) {
			owner.startProbe(nil) // No read would show its failure.
		}
	}
	return baseURL + getBlobPath(id), nil
}

func (c *Client) isRouted() bool { return c.router != nil && c.router.isRouted }

// refreshGateways waits until the IDs of the gateways are known, and starts the probes of avoided ones that are due.
func (r *router) refreshGateways(ctx context.Context) error {
	if r.isRouted {
		r.discoveryOnce.Do(func() { go r.discoverGateways() })
		select {
		case <-r.discovered:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	r.probeAvoidedGateways()
	return nil
}

// probeAvoidedGateways has an effect once per probeInterval.
func (r *router) probeAvoidedGateways() {
	if r.claimProbe(&r.nextRecoveryTime) {
		for _, g := range r.gateways {
			if g.isAvoided.Load() {
				g.startProbe(nil)
			}
		}
	}
}

// claimProbe reports whether nextTime has passed, and if so postpones it by probeInterval.
func (r *router) claimProbe(nextTime *atomic.Int64) bool {
	now, dueTime := time.Since(r.creationTime), nextTime.Load()
	return int64(now) >= dueTime && nextTime.CompareAndSwap(dueTime, int64(now+probeInterval))
}

// discoverGateways probes every gateway. It waits for the others as long as the first answer suggests.
func (r *router) discoverGateways() {
	defer close(r.discovered)
	results, timer, hasAnswer := make(chan *gateway, len(r.gateways)), time.NewTimer(discoveryTimeout), false
	defer timer.Stop()
	for _, g := range r.gateways {
		g.startProbe(results)
	}
	for range r.gateways {
		select {
		case <-timer.C:
			return
		case g := <-results:
			if !hasAnswer && g.activityCount.Load() > 0 {
				hasAnswer = true
				timer.Reset(g.getAnswerTimeout() + fallbackAnswerMargin)
			}
		}
	}
}

// selectGateway returns the best gateway apart from tried, or nil. With routing that depends on key. Otherwise it is the
// first from firstIndex on that answers.
func (r *router) selectGateway(key route.Key, firstIndex int, tried []*route.Gateway) (best *gateway, state route.State) {
	if r.isRouted {
		index, state := r.selector.SelectGateway(key, r.routes, tried)
		if index < 0 {
			return nil, route.StateUnreachable
		}
		return r.gateways[index], state
	}
	for offset := range r.gateways {
		switch g := r.gateways[(firstIndex+offset)%len(r.gateways)]; {
		case slices.Contains(tried, g.route):
		case g.getState() != route.StateUnreachable:
			return g, route.StateHealthy
		default:
			best = cmp.Or(best, g)
		}
	}
	return best, route.StateUnreachable
}

// skipSilentGateways probes the gateways from firstIndex on, and returns the index of the first that answers, or else firstIndex.
// A write has no hedge, so each silent one would cost it a stall timeout. It omits the gateway before firstIndex, which has just timed out.
func (r *router) skipSilentGateways(ctx context.Context, firstIndex uint32) uint32 {
	if len(r.gateways) <= 2 {
		return firstIndex
	}
	states := make([]chan route.State, len(r.gateways)-1)
	for offset := range states {
		states[offset] = make(chan route.State, 1)
		go func() { states[offset] <- r.gateways[(int(firstIndex)+offset)%len(r.gateways)].sendProbe() }()
	}
	for offset := range states {
		select {
		case state := <-states[offset]:
			if state != route.StateUnreachable {
				return firstIndex + uint32(offset)
			}
		case <-ctx.Done():
		}
	}
	return firstIndex
}

func (g *gateway) getState() route.State { return g.selector.GetState(g.route) }

// setState applies until a probe is answered.
func (g *gateway) setState(state route.State) {
	g.selector.SetBaseState(g.route, state)
	if isAvoided := state != route.StateHealthy; g.isAvoided.Swap(isAvoided) != isAvoided {
		if isAvoided {
			g.avoidedCount.Add(1)
		} else {
			g.avoidedCount.Add(-1)
		}
	}
}

// getAnswerTimeout follows all gateways if reads are routed, so a congested one does not lengthen it, and a busy client does.
func (g *gateway) getAnswerTimeout() time.Duration {
	roundTrip := time.Duration(g.roundTrip.Load())
	if !g.isRouted {
		return fallbackAnswerMargin + answerRoundTripCount*roundTrip
	}
	if g.linkTime.logarithmBits.Load() != 0 {
		roundTrip = g.linkTime.getMean()
	}
	return routedAnswerMargin + answerRoundTripCount*roundTrip
}

// getHedgeDelay returns how long a read waits for something that usually takes mean. Unless g is suspect that is well above a
// slow sample, since it may wait for the nodes, whose load a hedge raises.
func (g *gateway) getHedgeDelay(mean *geometricMean) time.Duration {
	if g.isSuspect.Load() {
		return mean.getSlowLimit()
	}
	return slowFactor * mean.getSlowLimit()
}

// startProbe does nothing while a probe is open. Unless done is nil, it receives g after the probe.
func (g *gateway) startProbe(done chan<- *gateway) {
	if g.isProbing.Swap(true) {
		return
	}
	go func() {
		g.setState(g.sendProbe())
		if g.isProbing.Store(false); done != nil {
			done <- g
		}
	}()
}

// sendProbe learns the ID, the round trip and the state of the gateway. One that states no ID is named by its URL.
func (g *gateway) sendProbe() route.State {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, g.baseURL+"/readyz", nil)
	if err != nil {
		return route.StateUnreachable
	}
	startTime := time.Now()
	response, err := g.httpClient.Do(request)
	if err != nil {
		return route.StateUnreachable
	}
	defer response.Body.Close()
	// The round trip falls at once and rises slowly, since a sample may include a pause.
	sample, previous := time.Since(startTime), time.Duration(g.roundTrip.Load())
	g.roundTrip.Store(int64(min(sample, 2*previous+time.Millisecond)))
	g.activityCount.Add(1)
	if id := response.Header.Get(route.IDHeader); id != "" {
		g.selector.RenameGateway(g.route, id)
	}
	if response.StatusCode >= http.StatusInternalServerError || g.isRouted && g.isAvoided.Load() && sample > g.getAnswerTimeout() {
		return route.StateSuspended
	}
	return route.StateHealthy
}

// addSample compares duration with mean and adds it. It reports whether that has suspended the gateway.
func (g *gateway) addSample(mean *geometricMean, duration time.Duration) (isSuspended bool) {
	isSlow := duration > mean.getSlowLimit()
	mean.addSample(duration)
	return g.addOutcome(isSlow)
}

// addOutcome suspends a gateway that is slow more often than the others. Neither a single slow read nor a slow client
// then diverts any reads.
func (g *gateway) addOutcome(isSlow bool) (isSuspended bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	otherShares := g.totalSlowShare - g.slowShare
	if g.slowShare *= 1 - slowShareWeight; isSlow {
		g.slowShare += slowShareWeight
	}
	g.totalSlowShare = otherShares + g.slowShare
	excess := g.slowShare - slowShareFactor*otherShares/float64(len(g.gateways)-1)
	g.isSuspect.Store(excess >= suspectShareMargin)
	g.selector.SetProbation(g.route, excess >= slowShareMargin)
	if isSuspended = isSlow && excess >= slowShareMargin; isSuspended {
		g.selector.SuspendGateway(g.route)
	}
	return isSuspended
}

// silenceCheck tells a silent gateway from one that waits for the nodes.
type silenceCheck struct {
	seenCount   int64
	hasProbeRun bool
}

// checkSilence is called once per getAnswerTimeout. It reports whether g has sent nothing for two such intervals, although
// it was probed after the first.
func (s *silenceCheck) checkSilence(g *gateway) (isSilent bool) {
	switch count := g.activityCount.Load(); {
	case count != s.seenCount:
		*s = silenceCheck{seenCount: count}
	case !s.hasProbeRun:
		s.hasProbeRun = true
		g.startProbe(nil)
	case g.isRouted && !g.isAvoided.Load() && g.avoidedCount.Load()*avoidedDivisor >= int64(len(g.gateways)) && !g.selector.ClaimHedge():
		// The read waits, and is checked again.
	default:
		g.setState(route.StateUnreachable)
		g.probeAvoidedGateways() // This read may be the only one, and need one of them as its substitute.
		return true
	}
	return false
}

// geometricMean is a moving average that an outlier barely moves. Concurrent samples may replace each other.
type geometricMean struct{ logarithmBits atomic.Uint64 }

// unknownMean stands for a mean without samples.
const unknownMean = 50 * time.Millisecond

func (m *geometricMean) addSample(duration time.Duration) {
	logarithm := math.Log(float64(max(duration, time.Microsecond)))
	if bits := m.logarithmBits.Load(); bits != 0 {
		logarithm = meanWeight*logarithm + (1-meanWeight)*math.Float64frombits(bits)
	}
	m.logarithmBits.Store(math.Float64bits(logarithm))
}

func (m *geometricMean) getMean() time.Duration {
	if bits := m.logarithmBits.Load(); bits != 0 {
		return time.Duration(math.Exp(math.Float64frombits(bits)))
	}
	return unknownMean
}

func (m *geometricMean) getSlowLimit() time.Duration { return slowMargin + slowFactor*m.getMean() }
