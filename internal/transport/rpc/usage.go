package rpc

import (
	"maps"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

// usage counts what a server holds for its clients.
type usage struct {
	connectionCount int
	callCount       int
	requestSize     int
}

var (
	// peerLimit keeps one identity from exhausting totalLimit. Its callCount exceeds maxClientCalls
	// because a cancelled call counts until its handler returns.
	peerLimit  = usage{connectionCount: 32, callCount: 2 * maxClientCalls, requestSize: 256 << 20}
	totalLimit = usage{connectionCount: 16384, callCount: 16 * maxClientCalls, requestSize: 1 << 30}
)

// sharedUsage is a usage that needs no mutex.
type sharedUsage struct{ connectionCount, callCount, requestSize atomic.Int64 }

// addUsage reports whether the sum is within limit.
func (u *sharedUsage) addUsage(amount usage, sign int, limit usage) bool {
	addCount := func(counter *atomic.Int64, count, maxCount int) bool {
		return count == 0 || counter.Add(int64(sign*count)) <= int64(maxCount)
	}
	hasConnections := addCount(&u.connectionCount, amount.connectionCount, limit.connectionCount)
	hasCalls := addCount(&u.callCount, amount.callCount, limit.callCount)
	return addCount(&u.requestSize, amount.requestSize, limit.requestSize) && hasConnections && hasCalls
}

// peerState is what the connections of one identity share.
type peerState struct {
	usage, totalUsage *sharedUsage
}

// reserveUsage charges amount to the peer, unless that would exceed a limit.
func (p *peerState) reserveUsage(amount usage) bool {
	if p.usage.addUsage(amount, 1, peerLimit) {
		if p.totalUsage.addUsage(amount, 1, totalLimit) {
			return true
		}
		p.totalUsage.addUsage(amount, -1, totalLimit)
	}
	p.usage.addUsage(amount, -1, peerLimit)
	return false
}

func (p *peerState) releaseUsage(amount usage) {
	p.totalUsage.addUsage(amount, -1, totalLimit)
	p.usage.addUsage(amount, -1, peerLimit)
}

// addPeerConnection counts a connection of peer. It returns nil if that would exceed a limit.
func (e *Endpoint) addPeerConnection(peer identity.Peer) *peerState {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.peers[peer] == nil {
		e.peers[peer] = &peerState{new(sharedUsage), &e.totalUsage}
	}
	if !e.peers[peer].reserveUsage(usage{connectionCount: 1}) {
		return nil
	}
	return e.peers[peer]
}

func (e *Endpoint) deleteUnusedPeers() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	maps.DeleteFunc(e.peers, func(_ identity.Peer, p *peerState) bool {
		return p.usage.connectionCount.Load() == 0 && p.usage.callCount.Load() == 0
	})
}
