package workload

import (
	"cmp"
	"math"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/measure"
)

// appendUploads schedules scenario.Uploads with Poisson arrivals.
func (w *Workload) appendUploads(requests []Request) []Request {
	uploads, random := w.scenario.Uploads, w.newRandom(streamUploads)
	if uploads.Load == 0 {
		return requests
	}
	const quantileCount = 1000
	meanEncodedBytes := 0.0
	for index := range quantileCount {
		meanEncodedBytes += w.getEncodedBytes(w.getUploadSize((float64(index)+0.5)/quantileCount)) / quantileCount
	}
	rate := uploads.Load * w.scenario.Cluster.GetCapacity() / meanEncodedBytes
	// Steps of the golden ratio cover the quantiles evenly, so that the bytes of a short run vary little with the seed.
	quantile := random.Float64()
	for at := range drawArrivals(random, rate, 1, 0, w.scenario.Duration) {
		quantile = math.Mod(quantile+math.Phi, 1)
		item := w.newBlob(w.getUploadSize(quantile))
		requests = append(requests, Request{At: at, Kind: measure.Upload, Blob: item, Length: item.Size, Route: random.Uint32() >> 1})
	}
	return requests
}

// getUploadSize returns a quantile of the log-uniform sizes of scenario.Uploads.
func (w *Workload) getUploadSize(quantile float64) int64 {
	uploads := w.scenario.Uploads
	return int64(1000 * uploads.MinKB * math.Pow(uploads.MaxKB/uploads.MinKB, quantile))
}

// getEncodedBytes returns the size of all sliver pairs of a blob.
func (w *Workload) getEncodedBytes(size int64) float64 {
	cluster, params := w.scenario.Cluster, blob.GetDefaultParams()
	params.ShardCount, params.StripeSize = cmp.Or(cluster.Shards, params.ShardCount), cmp.Or(cluster.StripeBytes, params.StripeSize)
	layout := blob.Layout{Params: params, Size: size}.WithLean(cluster.Layout.IsLean())
	return float64(layout.GetPairSize()) * float64(params.ShardCount)
}
