package rpctest

import (
	"slices"
	"time"
)

// updateState runs change under the mutex, and then wakes every waiter.
func (n *Network) updateState(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	n.changed.Broadcast()
	for _, p := range n.pipes {
		p.changed.Broadcast()
	}
	n.pipes = slices.DeleteFunc(n.pipes, (*pipe).isFinished)
}

// SetDelay gives every later write a one-way delay that is uniform in [minimum, maximum].
func (n *Network) SetDelay(minimum, maximum time.Duration) {
	n.updateState(func() { n.minDelay, n.maxDelay = minimum, max(minimum, maximum) })
}

// SetProxied makes sockets report no round-trip time, as if a TCP proxy on their own machine ended each connection.
func (n *Network) SetProxied(isProxied bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isProxied = isProxied
}

// SetJitter adds a log-normal delay to every later write, whose p90 is 4.7 times median. GetRoundTrip omits it, as
// TCP's minimum does.
func (n *Network) SetJitter(median time.Duration) { n.updateState(func() { n.medianJitter = median }) }

// SetUplinkRate sends the host's later writes through one FIFO of that rate. Zero means unlimited.
func (n *Network) SetUplinkRate(hostID string, bytesPerSecond int) {
	n.updateState(func() { n.getMachine(hostID).uplink.bytesPerSecond = bytesPerSecond })
}

// SetDownlinkRate is SetUplinkRate for what the host receives.
func (n *Network) SetDownlinkRate(hostID string, bytesPerSecond int) {
	n.updateState(func() { n.getMachine(hostID).downlink.bytesPerSecond = bytesPerSecond })
}

// SetReadDelay sets what the connections of hostID report as their read delay. It delays nothing.
func (n *Network) SetReadDelay(hostID string, delay time.Duration) {
	n.updateState(func() { n.getMachine(hostID).readDelay = delay })
}

// PartitionOneWay silently holds what fromID sends to toID, until Heal. Dials block in both directions.
func (n *Network) PartitionOneWay(fromID, toID string) {
	n.updateState(func() { n.partitions[[2]*machine{n.getMachine(fromID), n.getMachine(toID)}] = true })
}

// Partition silently holds the traffic between two hosts, until Heal.
func (n *Network) Partition(firstID, secondID string) {
	n.PartitionOneWay(firstID, secondID)
	n.PartitionOneWay(secondID, firstID)
}

// Heal ends all partitions. Held bytes arrive on the connections that are still open.
func (n *Network) Heal() {
	n.updateState(func() { clear(n.partitions) })
}

// Pause silently holds all traffic from and to the host, until Resume. Its goroutines keep running.
func (n *Network) Pause(hostID string) {
	n.updateState(func() { n.getMachine(hostID).isPaused = true })
}

// Resume undoes Pause.
func (n *Network) Resume(hostID string) {
	n.updateState(func() { n.getMachine(hostID).isPaused = false })
}

// Kill closes the host's listeners and connections, and makes the results of earlier NewHost calls
// for hostID fail forever. Undelivered bytes are lost. Peers notice unless the host is paused or
// partitioned, so Pause and then Kill is a power loss.
func (n *Network) Kill(hostID string) {
	n.updateState(func() {
		m := n.getMachine(hostID)
		m.killCount++
		for _, l := range n.listeners {
			if l.host.machine == m {
				l.closeLocked()
			}
		}
		for _, p := range n.pipes {
			if p.from.machine == m {
				p.chunks = nil
				(&conn{input: p.reverse, output: p}).closeLocked()
			}
		}
	})
}

// ResetConnections fails both ends of every connection of the host. Undelivered bytes are lost.
func (n *Network) ResetConnections(hostID string) {
	n.updateState(func() {
		for _, p := range n.pipes {
			if p.from.peer.ID == hostID {
				p.resetConnection()
			}
		}
	})
}

// ResetRandomConnection fails both ends of one connection, if there is any.
func (n *Network) ResetRandomConnection() {
	n.updateState(func() {
		if len(n.pipes) > 0 {
			n.pipes[n.random.IntN(len(n.pipes))].resetConnection()
		}
	})
}
