package download

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/transport/bandwidth"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 8081. The link has 160 Mbit/s, where a copy is an indivisible write. The bounds are bytes on the link, in virtual time.
func TestSliverWaitsForAtMostOneCopyOnItsConnection(t *testing.T) {
	const fastRate, slowRate = 20_000_000, 2_000_000
	// otherSize is the backlog of 2 ms at fastRate that may precede a write, plus the sliver's own reply.
	const otherSize, copyCount = 40_000 + 15_000, 6
	for name, test := range map[string]struct {
		copySize, laterRate, laterCopyCount, maxWaitSize int
	}{
		"small copies":               {60_000, fastRate, 0, 60_000 + otherSize},
		"medium copies":              {200_000, fastRate, 0, 200_000 + otherSize},
		"large copies":               {600_000, fastRate, 0, bandwidth.MaxWriteSize + otherSize},
		"the link has just slowed":   {120_000, slowRate, 0, 120_000 + otherSize},
		"the link has slowed before": {200_000, slowRate, 2, otherSize},
	} {
		t.Run(name, func(t *testing.T) {
			for arrivalDelay := time.Millisecond; arrivalDelay < 16*time.Millisecond; arrivalDelay += 4 * time.Millisecond {
				synctest.Test(t, func(t *testing.T) {
					params := blob.Params{ShardCount: 64, PartitionCount: 1, StripeSize: blob.DefaultStripeSize}
					c := newTestCluster(t, params, params.ShardCount, test.copySize)
					request := Request{ID: c.record.ID, Record: &c.record, StripeCount: 1, Class: rpc.ClassRead}
					holder, _ := c.downloader.SelectCopyHolder(request, time.Second)
					readCopy := func() {
						request := request
						request.StartTime = time.Now()
						_, err := c.downloader.ReadCopy(t.Context(), holder, request, time.Minute)
						assert.NoError(t, err)
					}
					c.network.SetUplinkRate(string(holder.GetMember().ID), fastRate)
					for range 40 { // The holder measures its rate.
						readCopy()
					}
					c.network.SetUplinkRate(string(holder.GetMember().ID), test.laterRate)
					var copies sync.WaitGroup
					for range test.laterCopyCount { // The holder measures its rate only while a write waits.
						copies.Go(readCopy)
					}
					copies.Wait()
					priority := time.Now().Add(-time.Millisecond).UnixNano() // It ranks before all copies.
					defer copies.Wait()
					for range copyCount {
						copies.Go(readCopy)
					}
					time.Sleep(arrivalDelay)
					startTime := time.Now()
					_, err := c.downloader.config.Client.Endpoint.Call(t.Context(), wire.GetTarget(holder.GetMember()), rpc.Request{
						Method: wire.MethodRead, Class: rpc.ClassRead, Priority: priority,
						Header: codec.Marshal(wire.ReadRequest{
							ID: c.record.ID, StripeCount: 1, Masks: []wire.StripeMask{{Shard: wire.GetCopyShard(params, c.record.ID), Stripes: 1}},
						}),
					})
					require.ErrorContains(t, err, "more than one part")
					waitSize := int(time.Since(startTime).Seconds() * float64(test.laterRate))
					require.LessOrEqual(t, waitSize, test.maxWaitSize, "arrivalDelay=%v", arrivalDelay)
				})
			}
		})
	}
}
