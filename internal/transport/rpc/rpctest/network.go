// Package rpctest is an in-memory rpc.Network with faults. It works inside testing/synctest.
// It models TCP: a fault delays or ends a stream, and never reorders or corrupts it.
package rpctest

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

var (
	errRefused = errors.New("rpctest: connection refused")
	errReset   = errors.New("rpctest: connection reset")
	errKilled  = errors.New("rpctest: host was killed")
)

// Network connects hosts. Faults name a host by its identity.Peer.ID. Partitions, pauses and rates
// outlast the host's process, so they also apply after a restart.
type Network struct {
	mutex              sync.Mutex // guards the network and all its hosts, listeners and pipes
	changed            *sync.Cond // wakes Dial and Accept
	random             *rand.Rand
	minDelay, maxDelay time.Duration
	medianJitter       time.Duration
	isProxied          bool
	machines           map[string]*machine
	partitions         map[[2]*machine]bool // sender, receiver
	listeners          map[string]*listener
	addressOwners      map[string]*machine
	pipes              []*pipe
}

// machine is the state that the successive processes of one host ID share.
type machine struct {
	isPaused         bool
	uplink, downlink link
	killCount        int
	readDelay        time.Duration
}

// NewNetwork returns a network without delay. seed drives the delays and ResetRandomConnection.
func NewNetwork(seed uint64) *Network {
	n := &Network{
		random:        rand.New(rand.NewPCG(seed, 0)),
		machines:      map[string]*machine{},
		partitions:    map[[2]*machine]bool{},
		listeners:     map[string]*listener{},
		addressOwners: map[string]*machine{},
	}
	n.changed = sync.NewCond(&n.mutex)
	return n
}

// NewHost returns the network of a new process that authenticates as peer. Addresses are arbitrary strings.
func (n *Network) NewHost(peer identity.Peer) rpc.Network {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	m := n.getMachine(peer.ID)
	return &host{network: n, machine: m, peer: peer, killCount: m.killCount}
}

func (n *Network) getMachine(hostID string) *machine {
	if n.machines[hostID] == nil {
		n.machines[hostID] = &machine{}
	}
	return n.machines[hostID]
}

func (n *Network) drawDelay() time.Duration {
	delay := n.minDelay + time.Duration(n.random.Int64N(int64(n.maxDelay-n.minDelay)+1))
	if n.medianJitter > 0 {
		const logDeviation = 1.2
		delay += time.Duration(float64(n.medianJitter) * math.Exp(logDeviation*n.random.NormFloat64()))
	}
	return delay
}

func (n *Network) canDeliver(from, to *machine) bool {
	return !from.isPaused && !to.isPaused && !n.partitions[[2]*machine{from, to}]
}

type host struct {
	network   *Network
	machine   *machine
	peer      identity.Peer
	killCount int // the machine's, when this process started
}

func (h *host) isKilled() bool { return h.killCount != h.machine.killCount }

func (h *host) Dial(ctx context.Context, address string, expected identity.Peer) (rpc.Conn, error) {
	n := h.network
	defer context.AfterFunc(ctx, func() { n.updateState(func() {}) })()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if h.isKilled() {
			return nil, errKilled
		}
		if owner := n.addressOwners[address]; owner == nil || n.canDeliver(h.machine, owner) && n.canDeliver(owner, h.machine) {
			break
		}
		n.changed.Wait()
	}
	l := n.listeners[address]
	if l == nil {
		return nil, errRefused
	}
	if l.host.peer != expected && expected != (identity.Peer{Role: l.host.peer.Role}) {
		return nil, fmt.Errorf("rpctest: %s belongs to %v, expected %v", address, l.host.peer, expected)
	}
	outbound, inbound := n.newPipe(h, l.host), n.newPipe(l.host, h)
	outbound.reverse, inbound.reverse = inbound, outbound
	l.backlog = append(l.backlog, &conn{input: outbound, output: inbound})
	n.changed.Broadcast()
	return &conn{input: inbound, output: outbound}, nil
}

func (h *host) Listen(address string) (rpc.Listener, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if h.isKilled() {
		return nil, errKilled
	}
	if n.listeners[address] != nil {
		return nil, fmt.Errorf("rpctest: address %s is in use", address)
	}
	l := &listener{host: h, address: address}
	n.listeners[address], n.addressOwners[address] = l, h.machine
	return l, nil
}

type listener struct {
	host    *host
	address string
	backlog []*conn
}

func (l *listener) Accept() (rpc.Conn, error) {
	n := l.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.listeners[l.address] == l {
		if len(l.backlog) > 0 {
			accepted := l.backlog[0]
			l.backlog = slices.Delete(l.backlog, 0, 1)
			return accepted, nil
		}
		n.changed.Wait()
	}
	return nil, net.ErrClosed
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Net: "rpctest", Name: l.address} }

func (l *listener) Close() error {
	l.host.network.updateState(l.closeLocked)
	return nil
}

func (l *listener) closeLocked() {
	if n := l.host.network; n.listeners[l.address] == l {
		delete(n.listeners, l.address)
	}
	for _, pending := range l.backlog {
		pending.closeLocked()
	}
	l.backlog = nil
}
