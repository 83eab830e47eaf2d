package reconcile

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

func TestSourceWithSlowLinkLosesItsQueueAndItsFirstAttempts(t *testing.T) {
	queue, now := newCopyQueue(), time.Now()
	for index, state := range []copyState{stateUntried, stateFailed, stateUntried} {
		pair := &pairCopy{id: blob.ID{byte(index)}, layout: blob.Layout{Params: testParams, Size: 50_000}, state: state}
		queue.startAttempt(pair, []committee.NodeID{"n0"}, false)
	}
	var contexts []context.Context
	for _, batch := range queue.takeCopies(now) {
		contexts = append(contexts, batch.getContext(t.Context()))
	}
	require.Len(t, contexts, 2)

	queue.sources["n0"].setLinkRates(5_000_000, 6_000_000)
	require.Empty(t, queue.takeRepairBatch(now))
	queue.sources["n0"].setLinkRates(600_000, 6_000_000)
	queue.cancelSlowCopies(now)
	require.NoError(t, contexts[0].Err(), "the source still has a queue")
	require.Len(t, queue.takeRepairBatch(now), 1)
	queue.cancelSlowCopies(now)
	require.ErrorIs(t, contexts[0].Err(), context.Canceled)
	require.NoError(t, contexts[1].Err())
}
