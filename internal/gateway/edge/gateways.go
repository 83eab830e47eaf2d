package edge

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// A healthy gateway is probed at intervals that double from minProbeInterval to maxProbeInterval, which also keeps
	// its connections open. Any other is probed at every minProbeInterval.
	minProbeInterval, maxProbeInterval = 200 * time.Millisecond, 30 * time.Second
	initialRoundTrip                   = 100 * time.Millisecond
	// answerMargin is how much longer than a round trip an answer may take.
	answerMargin = 20 * time.Millisecond
	// gatewayRetention exceeds a restart, during which the leader does not list the gateway.
	gatewayRetention = 10 * time.Minute
	// maxAttemptCount limits the gateways that one request is sent to.
	maxAttemptCount = 8
	// A connection delivers at most its send buffer per round trip, which is 4 MiB by Linux's default. So beyond
	// readsPerConnection open reads, a gateway gets a further one per roundTripPerConnection, up to maxConnectionCount.
	readsPerConnection, roundTripPerConnection, maxConnectionCount = 2, 10 * time.Millisecond, 8
)

// gatewaySet is immutable. routes has the route of each of members.
type gatewaySet struct {
	members []*member
	routes  []*route.Gateway
}

// member is one gateway at one address.
type member struct {
	upstream     *Upstream
	target       rpc.Target
	route        *route.Gateway
	creationTime time.Time
	// presenceTime is when it was last listed or reachable. Upstream.gatewaysMutex guards it.
	presenceTime time.Time
	// receivedBytes counts the replies of all calls, so it shows whether the gateway runs.
	receivedBytes atomic.Int64
	roundTrip     ewma.AtomicDuration
	// fetchDelay is the time.Duration of that name in its latest status.
	fetchDelay atomic.Int64
	isProbing  atomic.Bool
	probeTime  atomic.Pointer[time.Time]
	// hasFailed is set from the failure of a connection, and needsPadding from that at any gateway, until a padded sync arrives.
	hasFailed, needsPadding atomic.Bool
	// writeRefusalTime is that of its latest 503 to a forwarded request, or nil.
	writeRefusalTime atomic.Pointer[time.Time]
	// readCounts has the open attempts of rpc.ClassRead by connection.
	readCounts [maxConnectionCount]atomic.Int32
}

func (u *Upstream) newMember(id, address string) *member {
	m := &member{
		upstream: u, target: rpc.Target{Role: identity.RoleGateway, ID: id, Address: address},
		route: route.NewGateway(id), creationTime: time.Now(), presenceTime: time.Now(),
	}
	m.roundTrip.Store(int64(initialRoundTrip))
	m.probeTime.Store(&time.Time{})
	return m
}

// selectGateway returns the best gateway for key apart from excluded, or nil.
func (u *Upstream) selectGateway(key route.Key, excluded []*route.Gateway) (*member, route.State) {
	set := u.gateways.Load()
	index, state := u.selector.SelectGateway(key, set.routes, excluded)
	if index < 0 || len(excluded) >= maxAttemptCount {
		return nil, route.StateUnreachable
	}
	return set.members[index], state
}

// GetRoundTrip implements fetch.Origin, with the nearest gateway.
func (u *Upstream) GetRoundTrip() (shortest time.Duration) {
	for _, m := range u.gateways.Load().members {
		if roundTrip := m.roundTrip.GetMean(); shortest == 0 || roundTrip < shortest {
			shortest = roundTrip
		}
	}
	return shortest
}

func (m *member) getState() route.State { return m.upstream.selector.GetState(m.route) }

func (m *member) markUnreachable() {
	m.upstream.selector.SetBaseState(m.route, route.StateUnreachable)
}

// recordConnectionFailure makes every gateway pad its next sync. On a path that loses only large packets, a connection fails
// only after a read, so small syncs on a new one, or from a gateway that sends no content, would keep the edge ready.
func (m *member) recordConnectionFailure() {
	if !m.hasFailed.Swap(true) {
		for _, other := range m.upstream.gateways.Load().members {
			other.needsPadding.Store(true)
		}
	}
	m.needsPadding.Store(true)
}

// getAnswerTimeout returns how long a running gateway may take to answer a probe.
func (m *member) getAnswerTimeout() time.Duration { return m.roundTrip.GetMean()*3/2 + answerMargin }

// getSharedWait returns the longest wait for the nodes at another gateway that m's own delay explains. m may be nil.
func (m *member) getSharedWait() time.Duration {
	if m == nil {
		return 0
	}
	return slowFactor * time.Duration(m.fetchDelay.Load())
}

// selectConnection returns the first connection with room, or else the least busy one. A rarely used connection has a
// small congestion window, so the reads are not spread evenly.
func (m *member) selectConnection() (selected int) {
	for index := range min(1+int(m.roundTrip.GetMean()/roundTripPerConnection), maxConnectionCount) {
		if count := m.readCounts[index].Load(); count < readsPerConnection {
			return index
		} else if count < m.readCounts[selected].Load() {
			selected = index
		}
	}
	return selected
}

// acceptStatus takes the first part of a reply.
func (m *member) acceptStatus(part rpc.Part) {
	defer part.Release()
	u, status, state := m.upstream, new(wire.GatewayStatus), route.StateSuspended
	if codec.Unmarshal(part.Header, status) == nil && !status.IsImpaired {
		state = route.StateHealthy
	}
	m.fetchDelay.Store(int64(status.FetchDelay))
	if u.selector.SetBaseState(m.route, state); state == route.StateHealthy || len(u.gateways.Load().members) == 1 {
		u.status.Store(status)
	}
}

// event is a part of a reply after the status, or else its end.
type event struct {
	call   *call
	part   rpc.Part
	isDone bool
	err    error
}

// call is one request to a gateway.
type call struct {
	*member
	pending  *rpc.PendingCall
	sendTime time.Time
	// deliver must not block.
	deliver func(event)
	// remainingCount is how many more parts are delivered. Only the receiver's methods use it.
	remainingCount int
	isAcknowledged atomic.Bool

	// seenBytes and silentCount belong to the caller of checkSilence.
	seenBytes   int64
	silentCount int
}

// startCall sends request. events must have room for maxPartCount parts and the end.
func (m *member) startCall(request rpc.Request, events chan<- event, maxPartCount int) *call {
	return m.startCallWith(request, func(received event) { events <- received }, maxPartCount)
}

func (m *member) startCallWith(request rpc.Request, deliver func(event), maxPartCount int) *call {
	c := &call{member: m, sendTime: time.Now(), deliver: deliver, remainingCount: maxPartCount, seenBytes: m.receivedBytes.Load()}
	// A gateway whose dial has failed is selected only as the last resort, and may have restarted since.
	request.ReceivedBytes, request.SkipsBackoff = &m.receivedBytes, true
	c.pending = m.upstream.config.Endpoint.StartInline(m.target, request, c)
	return c
}

// OnPart implements rpc.Receiver.
func (c *call) OnPart(part rpc.Part) {
	if !c.isAcknowledged.Swap(true) {
		c.acceptStatus(part)
	} else if c.remainingCount--; c.remainingCount >= 0 {
		c.deliver(event{call: c, part: part})
	} else {
		part.Release()
	}
}

// OnDone implements rpc.Receiver.
func (c *call) OnDone(err error) {
	if errors.Is(err, rpc.ErrUnavailable) {
		c.recordConnectionFailure()
		c.markUnreachable()
	}
	c.deliver(event{call: c, isDone: true, err: err})
}

// checkSilence is called at least once per getAnswerTimeout. It reports whether the gateway has sent nothing for two such
// intervals, although it was probed after the first.
func (c *call) checkSilence() (isSilent bool) {
	if count := c.receivedBytes.Load(); count != c.seenBytes {
		c.seenBytes, c.silentCount = count, 0
	} else if c.silentCount++; c.silentCount == 1 {
		c.sendProbe()
	} else {
		c.markUnreachable()
	}
	return c.silentCount > 1
}

// probeGateways runs until ctx ends.
func (u *Upstream) probeGateways(ctx context.Context) {
	for wait.Sleep(ctx, minProbeInterval) {
		for _, m := range u.gateways.Load().members {
			probeTime := *m.probeTime.Load()
			if time.Since(probeTime) >= min(probeTime.Sub(m.creationTime), maxProbeInterval) || m.getState() != route.StateHealthy {
				m.sendProbe()
			}
		}
	}
}

// sendProbe does nothing while a probe is unanswered.
func (m *member) sendProbe() {
	if !m.isProbing.Swap(true) {
		m.startProbe(false)
	}
}

func (m *member) startProbe(isRepeated bool) {
	endpoint := m.upstream.config.Endpoint
	m.probeTime.Store(new(time.Now()))
	endpoint.KeepConnected(m.target, rpc.ClassStream)
	endpoint.Start(m.target, rpc.Request{Method: wire.MethodEdgeProbe, Class: rpc.ClassControl, ReceivedBytes: &m.receivedBytes}, probe{m, isRepeated})
}

// probe is the rpc.Receiver of sendProbe.
type probe struct {
	*member
	isRepeated bool
}

// OnPart lets the round trip fall at once, and rise slowly, since a sample may include a handshake or a pause.
func (p probe) OnPart(part rpc.Part) {
	sample, mean := time.Since(*p.probeTime.Load()), p.roundTrip.GetMean()
	p.roundTrip.Store(int64(min(sample, mean+mean/2+time.Millisecond)))
	p.acceptStatus(part)
}

// OnDone repeats a late probe once. Otherwise a gateway that keeps pausing would give only samples that include a pause,
// and its timeout would grow to the length of one.
func (p probe) OnDone(err error) {
	if err != nil {
		if errors.Is(err, rpc.ErrUnavailable) {
			p.recordConnectionFailure()
		}
		p.markUnreachable()
	} else if !p.isRepeated && time.Since(*p.probeTime.Load()) > p.getAnswerTimeout() {
		p.startProbe(true)
		return
	}
	p.isProbing.Store(false)
}

// setGateways adds the gateways in addresses, and removes those that it has lacked for gatewayRetention while they were unreachable. So neither
// a restart nor a new leader, which does not know all of them yet, changes a route. It reports whether the set has changed.
func (u *Upstream) setGateways(addresses map[string]string) (hasChanged bool) {
	u.gatewaysMutex.Lock()
	defer u.gatewaysMutex.Unlock()
	previous := u.gateways.Load().members
	members := slices.DeleteFunc(slices.Clone(previous), func(m *member) bool {
		address, isListed := addresses[m.target.ID]
		if isListed || len(addresses) == 0 || m.getState() != route.StateUnreachable {
			m.presenceTime = time.Now()
		}
		return isListed && address != m.target.Address || time.Since(m.presenceTime) > gatewayRetention
	})
	for id, address := range addresses {
		if !slices.ContainsFunc(members, func(m *member) bool { return m.target.ID == id }) {
			members = append(members, u.newMember(id, address))
			members[len(members)-1].sendProbe()
		}
	}
	next := &gatewaySet{members: members}
	for _, m := range members {
		next.routes = append(next.routes, m.route)
	}
	u.gateways.Store(next)
	return !slices.Equal(previous, members)
}
