package density

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/measure"
)

// measureReads reads random live blobs, readRate per second, until isFinished. It returns their p99 in milliseconds.
func (r *run) measureReads(ctx context.Context, readRate int, isFinished func() bool) float64 {
	var (
		reads sync.WaitGroup
		mutex sync.Mutex
	)
	latencies, transport := measure.Histogram{}, &http.Transport{MaxIdleConnsPerHost: 1000}
	defer transport.CloseIdleConnections()
	url, firstLive := r.cluster.GetManifest().Gateways[0].URL+"/v1/blobs/", r.MissedCount+r.ExpiringCount
	for at := time.Now(); !isFinished() && wait.SleepUntil(ctx, at); at = at.Add(time.Second / time.Duration(readRate)) {
		scheduledAt := at
		reads.Go(func() {
			content := r.corpus.getContent(firstLive + rand.N(r.BlobCount-firstLive))
			body, err := load.FetchBody(ctx, transport, url+blob.ID(blob.Sum(content)).String())
			latency := time.Since(scheduledAt)
			if err != nil || !bytes.Equal(body, content) {
				latency = measure.Infinite
			}
			mutex.Lock()
			defer mutex.Unlock()
			latencies.Add(latency)
		})
	}
	reads.Wait()
	return latencies.GetQuantile(0.99)
}

// measureWindow is measureReads for one Window.
func (r *run) measureWindow(ctx context.Context, readRate int) float64 {
	startTime := time.Now()
	return r.measureReads(ctx, readRate, func() bool { return time.Since(startTime) >= r.Window })
}

// measureControl is measureWindow after a Window that opens the connections.
func (r *run) measureControl(ctx context.Context, readRate int) float64 {
	r.measureWindow(ctx, readRate)
	return r.measureWindow(ctx, readRate)
}
