package workload

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

// maxRequestCount bounds the memory of one run's schedule to about 2.4 GB.
const maxRequestCount = 50_000_000

// Request is one scheduled request.
type Request struct {
	// At is the send time from the start of the run; it is negative during the warm-up.
	At time.Duration
	// Blob is nil for a handshake without a request.
	Blob           *Blob
	Offset, Length int64
	// Route is a random number that selects the load generator and the gateway.
	Route uint32
	// BytesPerSecond is the rate at which a stream's client reads.
	BytesPerSecond uint32
	// Address is the index of the source address: 0 for the noisy client, and from 1 for the others.
	Address            uint16
	Kind               measure.Kind
	IsCold, IsImpaired bool
	// IsLive marks an upload whose certificate is followed by the reads of ListLiveReads.
	IsLive bool
}

// Share selects the requests of one load generator among Count.
type Share struct{ Index, Count int }

// BuildSchedule returns one generator's requests of the next run, in order of time. Every run has the
// same background requests, except that its uploads are new blobs. The reference cache carries
// over from the previous run, as the gateways' caches do.
func (w *Workload) BuildSchedule(isTest bool, share Share) ([]Request, error) {
	s := w.scenario
	backgroundRate, crowdRate := w.GetBackgroundRate(), w.GetCrowdRate()
	requestCount := (backgroundRate + s.Live.BlobsPerSecond + crowdRate) * (s.Warmup + s.Duration).Seconds()
	for _, noise := range s.Noise {
		requestCount += w.getNoiseRate(noise) * (s.GetEnd(noise.End) - noise.Start).Seconds()
	}
	if requestCount > maxRequestCount {
		return nil, fmt.Errorf("a run has about %.0f requests, expected at most %d", requestCount, maxRequestCount)
	}
	requests := make([]Request, 0, int(requestCount*1.01))
	requests = w.appendBackground(requests, w.newRandom(streamWarmup), -s.Warmup, 0)
	requests = w.appendBackground(requests, w.newRandom(streamBackground), 0, s.Duration)
	requests = w.appendLiveUploads(requests)
	if isTest {
		requests = w.appendNoise(w.appendStreams(w.appendCrowd(requests)))
		requests = w.appendUploads(requests)
	}
	if isTest || s.Live.BlobsPerSecond > 0 {
		slices.SortFunc(requests, func(a, b Request) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Route, b.Route)) })
	}
	var selected []Request
	var uploads []*Blob
	excludedGateway := s.GetExcludedGateway()
	for _, request := range requests {
		request.IsImpaired = int(request.Route)%s.Cluster.Gateways == excludedGateway
		if request.Kind != measure.Noise {
			request.Address = w.getAddress(request.Route)
		}
		// Streams and noise stay out of the reference cache: a read is no colder because they may evict it.
		if request.Kind != measure.Upload && request.Kind != measure.Stream && request.Kind != measure.Noise {
			request.IsCold = w.cache.recordRead(request.Blob, request.Offset, request.Length)
		}
		if int(request.Route)%share.Count != share.Index {
			continue
		}
		selected = append(selected, request)
		if request.Kind == measure.Upload {
			uploads = append(uploads, request.Blob)
		}
	}
	w.computeIDs(uploads)
	return selected, nil
}

// getAddress returns the source address of an ordinary client.
func (w *Workload) getAddress(route uint32) uint16 {
	return uint16(1 + int(route)%max(w.scenario.Background.Addresses, 1))
}

// GetBackgroundRate returns the background requests per second.
func (w *Workload) GetBackgroundRate() float64 {
	background := w.scenario.Background
	meanBlobBytes := w.ordinary.weightedBytes / w.ordinary.totalWeight
	meanRangeBytes := (background.RangeMinKB + background.RangeMaxKB) * 1000 / 2
	return w.BackgroundFactor * w.getRate(background.Demand, (1-background.RangeShare)*meanBlobBytes+background.RangeShare*meanRangeBytes)
}

// GetCrowdRate returns the crowd's requests per second after its ramp.
func (w *Workload) GetCrowdRate() float64 {
	blobs := w.GetCrowdBlobs()
	return w.getRate(w.scenario.Crowd.Demand, float64(SumSizes(blobs))/float64(len(blobs)))
}

// SumSizes returns the total size of blobs in bytes.
func SumSizes(blobs []*Blob) (totalBytes int64) {
	for _, item := range blobs {
		totalBytes += item.Size
	}
	return totalBytes
}

func (w *Workload) getRate(demand scenario.Demand, meanBytes float64) float64 {
	return cmp.Or(demand.RequestsPerSecond, demand.Load*w.Capacity/meanBytes)
}

// GetCrowdBlobs returns the blobs that the crowd reads.
func (w *Workload) GetCrowdBlobs() []*Blob {
	if len(w.fresh) > 0 {
		return w.fresh
	}
	return w.ordinary.blobs
}

// drawArrivals yields the times of a Poisson process of batches with geometrically distributed sizes.
func drawArrivals(random *rand.Rand, rate, batchSize float64, start, end time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for seconds := start.Seconds(); ; {
			if random.Float64()*batchSize < 1 {
				seconds += random.ExpFloat64() * batchSize / rate
			}
			if seconds >= end.Seconds() || !yield(time.Duration(seconds*float64(time.Second))) {
				return
			}
		}
	}
}

func (w *Workload) appendBackground(requests []Request, random *rand.Rand, start, end time.Duration) []Request {
	background := w.scenario.Background
	for at := range drawArrivals(random, w.GetBackgroundRate(), background.BatchSize, start, end) {
		request := Request{At: at, Route: random.Uint32() >> 1}
		switch choice := random.Float64(); {
		case choice < background.RangeShare:
			request.Kind, request.Blob = measure.Range, w.clips[random.IntN(len(w.clips))]
			lengthKB := background.RangeMinKB + random.Float64()*(background.RangeMaxKB-background.RangeMinKB)
			request.Length = min(int64(lengthKB*1000), request.Blob.Size)
			request.Offset = random.Int64N(request.Blob.Size - request.Length + 1)
		case choice < background.RangeShare+background.UploadShare:
			request.Kind, request.Blob = measure.Upload, w.newBlob(w.drawSize(random))
			request.Length = request.Blob.Size
		default:
			request.Kind, request.Blob = measure.Whole, w.ordinary.drawBlob(random)
			request.Length = request.Blob.Size
		}
		requests = append(requests, request)
	}
	return requests
}

func (w *Workload) appendCrowd(requests []Request) []Request {
	crowd, blobs, random := w.scenario.Crowd, w.GetCrowdBlobs(), w.newRandom(streamCrowd)
	if !crowd.IsSet() {
		return requests
	}
	for at := range drawArrivals(random, w.GetCrowdRate(), crowd.BatchSize, crowd.Start, w.scenario.GetEnd(crowd.End)) {
		if random.Float64()*float64(crowd.Ramp) > float64(at-crowd.Start) {
			continue
		}
		item := blobs[random.IntN(len(blobs))]
		requests = append(requests, Request{At: at, Kind: measure.Crowd, Blob: item, Length: item.Size, Route: random.Uint32() >> 1})
	}
	return requests
}
