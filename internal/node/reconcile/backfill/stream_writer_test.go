package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
)

func TestPairThatItsSourceConvertsIsCopiedAgainOnce(t *testing.T) {
	b := newTestBackfiller(t, assignmenttest.OpenStore(t, testParams))
	pair := &missingPair{layout: blob.Layout{Params: testParams, Size: 24 << 20}, sources: []committee.NodeID{"n1"}}
	b.queue.addPair(pair)
	writer := &streamWriter{Backfiller: b, sourceNode: "n1"}
	failCopy := func() {
		writer.removeFailedPairs([]*copyItem{{transfer: &transfer{pair: pair}, group: 1, err: errSourceConverted}})
	}

	failCopy()
	require.Empty(t, b.queue.repairs)
	require.Equal(t, []*missingPair{pair}, b.queue.waiting)
	failCopy()
	require.NotEmpty(t, b.queue.repairs)
}
