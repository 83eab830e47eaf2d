package rpc

import "github.com/vanterra/gimbal/internal/identity"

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

func (u usage) addUsage(other usage, sign int) usage {
	return usage{
		u.connectionCount + sign*other.connectionCount,
		u.callCount + sign*other.callCount,
		u.requestSize + sign*other.requestSize,
	}
}

func (u usage) isWithin(limit usage) bool {
	return u.connectionCount <= limit.connectionCount && u.callCount <= limit.callCount && u.requestSize <= limit.requestSize
}

// reserveUsage charges amount to peer, unless that would exceed a limit.
func (e *Endpoint) reserveUsage(peer identity.Peer, amount usage) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	peerUsage, totalUsage := e.peerUsages[peer].addUsage(amount, 1), e.totalUsage.addUsage(amount, 1)
	if !peerUsage.isWithin(peerLimit) || !totalUsage.isWithin(totalLimit) {
		return false
	}
	e.peerUsages[peer], e.totalUsage = peerUsage, totalUsage
	return true
}

func (e *Endpoint) releaseUsage(peer identity.Peer, amount usage) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.totalUsage = e.totalUsage.addUsage(amount, -1)
	if peerUsage := e.peerUsages[peer].addUsage(amount, -1); peerUsage == (usage{}) {
		delete(e.peerUsages, peer)
	} else {
		e.peerUsages[peer] = peerUsage
	}
}
