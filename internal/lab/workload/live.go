package workload

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

func (w *Workload) appendLiveUploads(requests []Request) []Request {
	s, random := w.scenario, w.newRandom(streamLive)
	if s.Live.BlobsPerSecond == 0 {
		return requests
	}
	for at := range drawArrivals(random, s.Live.BlobsPerSecond, 1, -s.Warmup, s.Duration) {
		item := w.newBlob(min(w.drawSize(random), int64(s.Live.MaxKB*1000)))
		requests = append(requests, Request{
			At: at, Kind: measure.Upload, IsLive: true, Blob: item, Length: item.Size, Route: random.Uint32() >> 1,
		})
	}
	return requests
}

// ListLiveReads returns one read of upload's blob for each gateway, in order of time. certificateTime counts from the
// start of the run. It is safe for concurrent use.
func (w *Workload) ListLiveReads(upload Request, certificateTime time.Duration) []Request {
	s, random := w.scenario, rand.New(rand.NewPCG(w.seed, uint64(upload.Route)<<32|streamLive))
	reads := make([]Request, s.Cluster.Gateways)
	for index := range reads {
		reads[index] = Request{
			At:   certificateTime + time.Duration(random.Float64()*float64(s.Live.MaxReadDelay)),
			Kind: measure.Live, Blob: upload.Blob, Length: upload.Length, Route: uint32(index), Address: upload.Address,
			IsImpaired: index == s.GetExcludedGateway(),
		}
	}
	slices.SortFunc(reads, func(a, b Request) int { return cmp.Compare(a.At, b.At) })
	return reads
}
