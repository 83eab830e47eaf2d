package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/health"
)

func TestWaitEndsBesideANodeThatCannotRepair(t *testing.T) {
	status := control.Status{Epoch: 2, Nodes: []control.NodeStatus{{State: control.NodeCatchingUp, IncompleteSlotCount: 1, MissingPairs: 1}}}
	waiter, now := handoverWaiter{epoch: 2}, time.Unix(1, 0)
	require.False(t, waiter.isFinished(status, now))
	require.True(t, waiter.isFinished(status, now.Add(time.Minute)))

	waiter = handoverWaiter{epoch: 2}
	status.Nodes[0].Flags, status.Nodes[0].AwaitedSlotCount = []string{health.FlagReadOnly}, 1
	require.True(t, waiter.isFinished(status, now))
}
