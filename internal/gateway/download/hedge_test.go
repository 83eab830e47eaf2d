package download

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

func TestRequestInALongQueueIsCheckedRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, blob.GetDefaultParams(), 8, 1000)
		f := newFetch(t.Context(), c.downloader, Request{ID: c.record.ID, StripeCount: 1, Class: rpc.ClassRead}, discardSink{})
		defer f.close()
		r := &request{peer: f.placement.peers[0], predicted: maxPredictedTime, progressTime: f.now}
		r.meter.sendTime = f.now
		checkCount := 0
		for ; f.now.Sub(r.meter.sendTime) < maxPredictedTime; f.now = r.checkTime {
			r.peer.node.arrivalTime = f.now // The node answers other requests.
			f.checkRequest(r, minHedgeDelay)
			require.False(t, r.isLate)
			checkCount++
		}
		require.Less(t, checkCount, 75)
	})
}
