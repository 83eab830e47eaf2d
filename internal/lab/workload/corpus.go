// Package workload derives a scenario's blobs and requests from a seed. It does no I/O, so every
// load generator of a distributed lab computes the same workload and plays its own share.
package workload

import (
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"lukechampine.com/blake3"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

// Each use of the seed has its own random stream, so that changing one leaves the others as they are.
const (
	streamCorpus = iota
	streamFresh
	streamWarmup
	streamBackground
	streamCrowd
	streamLargeBlobs
	streamStreams
	streamNoise
	streamUploads
	streamLive
)

// Blob is one blob of the workload. Its content is a function of the seed and Number.
type Blob struct {
	Number int
	Size   int64
	ID     blob.ID
	// IsAbsent means that a read must not find the blob. If it is uploaded, it expires after a second.
	IsAbsent bool
}

// Workload generates the runs of one scenario. It is not safe for concurrent use, but Pool is.
type Workload struct {
	Pool *Pool
	// Stored is every blob that must be uploaded before the first run.
	Stored []*Blob
	// Expiring must be uploaded too.
	Expiring []*Blob
	// Capacity is the bytes per second of which a load is a share; New sets that of the links. HandshakeCapacity is the
	// TLS handshakes per second that all gateways can do.
	Capacity, HandshakeCapacity float64
	// BackgroundFactor multiplies the background's rate; New sets 1.
	BackgroundFactor float64

	scenario *scenario.Scenario
	seed     uint64
	// large is what the streams read.
	ordinary, large popularBlobs
	clips, fresh    []*Blob
	blobCount       int
	cache           *referenceCache
}

// New draws the corpus and computes its IDs.
func New(s *scenario.Scenario, seed uint64) *Workload {
	w := &Workload{Pool: NewPool(seed), Capacity: s.Cluster.GetCapacity(), BackgroundFactor: 1, scenario: s, seed: seed}
	w.ResetCache()
	random := w.newRandom(streamCorpus)
	totalBytes := s.Corpus.SizeMB * 1e6
	for remaining := int64(totalBytes * s.Corpus.ClipShare); remaining > 0; {
		size := max(min(w.drawClipSize(random), remaining), int64(s.Corpus.ClipMinMB*1e6))
		w.clips = append(w.clips, w.newBlob(size))
		remaining -= size
	}
	for remaining := totalBytes * (1 - s.Corpus.ClipShare); remaining > 0; {
		size := w.drawSize(random)
		w.ordinary.add(w.newBlob(size), s.Background.Zipf)
		remaining -= float64(size)
	}
	random = w.newRandom(streamFresh)
	for index := range s.Crowd.FreshBlobs {
		if index < s.Crowd.Clips {
			w.fresh = append(w.fresh, w.newBlob(w.drawClipSize(random)))
		} else {
			w.fresh = append(w.fresh, w.newBlob(w.drawSize(random)))
		}
	}
	random = w.newRandom(streamLargeBlobs)
	for remaining := s.Streams.SizeMB * 1e6; remaining > 0; {
		size := 1e6 * drawLogUniform(random, s.Streams.MinMB, s.Streams.MaxMB)
		w.large.add(w.newBlob(int64(size)), s.Streams.Zipf)
		remaining -= size
	}
	for s.HasNoise(scenario.Expired) && len(w.Expiring) < len(w.ordinary.blobs)/10+1 {
		item := w.newBlob(w.drawSize(random))
		item.IsAbsent, w.Expiring = true, append(w.Expiring, item)
	}
	w.Stored = slices.Concat(w.clips, w.large.blobs, w.fresh, w.ordinary.blobs)
	w.computeIDs(slices.Concat(w.Stored, w.Expiring))
	return w
}

// ResetCache empties the reference cache, as a restart empties those of the gateways.
func (w *Workload) ResetCache() {
	cluster := w.scenario.Cluster
	w.cache = newReferenceCache(int64((cluster.CacheMB*float64(cluster.Gateways) + cluster.EdgeCacheMB) * 1e6))
}

// popularBlobs is blobs in order of their Zipf popularity.
type popularBlobs struct {
	blobs                      []*Blob
	cumulativeWeights          []float64
	totalWeight, weightedBytes float64
}

func (p *popularBlobs) add(item *Blob, exponent float64) {
	p.blobs = append(p.blobs, item)
	weight := math.Pow(float64(len(p.blobs)), -exponent)
	p.totalWeight, p.weightedBytes = p.totalWeight+weight, p.weightedBytes+weight*float64(item.Size)
	p.cumulativeWeights = append(p.cumulativeWeights, p.totalWeight)
}

func (p *popularBlobs) drawBlob(random *rand.Rand) *Blob {
	rank, _ := slices.BinarySearch(p.cumulativeWeights, random.Float64()*p.totalWeight)
	return p.blobs[rank]
}

func drawLogUniform(random *rand.Rand, minimum, maximum float64) float64 {
	return minimum * math.Pow(maximum/minimum, random.Float64())
}

func (w *Workload) newRandom(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(w.seed, stream)) }

func (w *Workload) newBlob(size int64) *Blob {
	w.blobCount++
	return &Blob{Number: w.blobCount, Size: size}
}

// drawSize clamps a log-normal draw to the corpus's bounds.
func (w *Workload) drawSize(random *rand.Rand) int64 {
	corpus := w.scenario.Corpus
	return int64(1000 * min(max(corpus.MedianKB*math.Exp(corpus.Sigma*random.NormFloat64()), corpus.MinKB), corpus.MaxKB))
}

func (w *Workload) drawClipSize(random *rand.Rand) int64 {
	corpus := w.scenario.Corpus
	return int64(1e6 * drawLogUniform(random, corpus.ClipMinMB, corpus.ClipMaxMB))
}

// computeIDs hashes with the BLAKE3 library, independently of the product's stripe hashing.
func (w *Workload) computeIDs(blobs []*Blob) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, item := range blobs {
		group.Go(func() error {
			hasher := blake3.New(len(item.ID), nil)
			_, err := io.Copy(hasher, w.Pool.NewReader(item.Number, item.Size))
			hasher.Sum(item.ID[:0])
			return err
		})
	}
	_ = group.Wait() // Neither the pool nor the hasher fails.
}
