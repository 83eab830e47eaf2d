package node

import (
	"context"
	"errors"
)

// errLostHistory is the disk error of a node whose agent has refused a committee because of Committee.HasReusedEra.
var errLostHistory = errors.New("the data directory is from before a restore of the cluster; " +
	"stop the node, run 'gimbal import --restore' on the directory, and start the node on an empty one")

// hasLostHistory reports whether the store must stay closed. Its records could override later writes, so only an import,
// which compares their epochs, may give them to the cluster.
func (n *Node) hasLostHistory() bool {
	select {
	case <-n.storeState.lostHistory:
		return true
	default:
		return false
	}
}

// cancelOnLostHistory calls cancel once hasLostHistory holds, unless ctx ends first.
func (n *Node) cancelOnLostHistory(ctx context.Context, cancel context.CancelFunc) {
	select {
	case <-n.storeState.lostHistory:
		n.config.Logger.Error("closing the store", "error", errLostHistory)
		cancel()
	case <-ctx.Done():
	}
}
