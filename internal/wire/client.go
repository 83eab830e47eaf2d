package wire

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

const (
	// exchangeDelay gives the controller time to deliver a committee before peers forward it. A large
	// cluster waits exchangeDelayPerMember instead, since both the committee and its recipients grow with it.
	exchangeDelay          = 100 * time.Millisecond
	exchangeDelayPerMember = 900 * time.Microsecond
	exchangeTimeout        = 5 * time.Second
	// maxExchangeCount limits concurrent exchanges, each of which may transfer a committee.
	maxExchangeCount = 2
)

// Client sends typed requests to nodes. When a reply shows that either side has an older
// committee, it forwards the newer one in the background.
type Client struct {
	Endpoint *rpc.Endpoint
	agent    *membership.Agent

	intentHandler atomic.Pointer[IntentHandler]

	ctx       context.Context
	cancel    context.CancelFunc
	waitGroup sync.WaitGroup

	mutex      sync.Mutex
	exchanging map[committee.NodeID]bool
}

// NewClient returns a client that calls through endpoint and keeps agent's committee current.
func NewClient(endpoint *rpc.Endpoint, agent *membership.Agent) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{
		Endpoint: endpoint, agent: agent, ctx: ctx, cancel: cancel,
		exchanging: map[committee.NodeID]bool{},
	}
}

// Close ends the background exchanges. It does not close the endpoint.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.waitGroup.Wait()
}

// Request is a call with one reply.
type Request struct {
	Method uint8
	Class  rpc.Class
	// Priority orders calls within their class, lowest first.
	Priority int64
	Header   any
	Payload  [][]byte
	// ReceivedBytes and SendProgress are those of rpc.Request.
	ReceivedBytes *atomic.Int64
	SendProgress  *rpc.SendProgress
}

// Call sends request to member and decodes the reply's header as a Reply. The caller may release
// the returned part when it has finished with the payload.
func Call[Reply interface{ GetEpoch() uint64 }](
	ctx context.Context, c *Client, member committee.Member, request Request,
) (Reply, rpc.Part, error) {
	var reply Reply
	part, err := c.Endpoint.Call(ctx, GetTarget(member), rpc.Request{
		Method: request.Method, Class: request.Class, Priority: request.Priority,
		Header: codec.Marshal(request.Header), Payload: request.Payload, ReceivedBytes: request.ReceivedBytes,
		SendProgress: request.SendProgress,
	})
	if _, isRemote := errors.AsType[*rpc.RemoteError](err); isRemote {
		// A node with an empty disk refuses every call until it has a committee.
		c.ObserveEpoch(member, 0)
	}
	if err == nil {
		err = codec.UnmarshalMessage(part.Header, &reply)
	}
	if err != nil {
		return reply, rpc.Part{}, fmt.Errorf("call method %d on node %s: %w", request.Method, member.ID, err)
	}
	c.ObserveEpoch(member, reply.GetEpoch())
	return reply, part, nil
}

// ObserveEpoch reports the epoch in a reply from member. It does not block. Call does this itself.
func (c *Client) ObserveEpoch(member committee.Member, epoch uint64) {
	if epoch == c.agent.GetView().Committee.Epoch {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil || c.exchanging[member.ID] || len(c.exchanging) >= maxExchangeCount {
		return
	}
	c.exchanging[member.ID] = true
	c.waitGroup.Go(func() {
		// A node that stalls the exchange gives up its entry early, so it cannot block others.
		release := sync.OnceFunc(func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			delete(c.exchanging, member.ID)
		})
		defer release()
		delay := max(exchangeDelay, time.Duration(len(c.agent.GetView().Committee.Members))*exchangeDelayPerMember)
		if !wait.Sleep(c.ctx, delay) || epoch == c.agent.GetView().Committee.Epoch {
			return
		}
		defer time.AfterFunc(2*exchangeDelay, release).Stop()
		ctx, cancel := context.WithTimeout(c.ctx, exchangeTimeout)
		defer cancel()
		if c.exchangeCommittee(ctx, member, false) {
			c.exchangeCommittee(ctx, member, true)
		}
	})
}

// FetchCommittee installs member's committee if it is newer. It ignores failures.
func (c *Client) FetchCommittee(ctx context.Context, member committee.Member) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	c.exchangeCommittee(ctx, member, false)
}

// exchangeCommittee installs member's committee if it is newer, and reports whether member is
// behind. Failures are ignored: the next reply from another epoch starts a new exchange.
func (c *Client) exchangeCommittee(ctx context.Context, member committee.Member, withCommittee bool) (isBehind bool) {
	current := c.agent.GetView().Committee
	request := rpc.Request{
		Method: MethodExchangeCommittee, Class: rpc.ClassControl,
		Header: codec.Marshal(CommitteeExchange{Stamp: Stamp{current.Epoch}}),
	}
	if withCommittee {
		request.Payload = [][]byte{current.Bytes()}
	}
	var reply CommitteeExchange
	part, err := c.Endpoint.Call(ctx, GetTarget(member), request)
	if err != nil || codec.Unmarshal(part.Header, &reply) != nil {
		return false
	}
	if len(part.Payload) > 0 {
		_ = c.agent.InstallCommittee(part.Payload)
	}
	return reply.Epoch < current.Epoch
}
