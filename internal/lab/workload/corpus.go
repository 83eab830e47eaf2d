// Package workload derives a scenario's blobs and requests from a seed. It does no I/O, so every
// load generator of a distributed lab computes the same workload and plays its own share.
package workload

import (
	"io"
	"math"
	"math/rand/v2"
	"runtime"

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
)

// Blob is one blob of the workload. Its content is a function of the seed and Number.
type Blob struct {
	Number int
	Size   int64
	ID     blob.ID
}

// Workload generates the runs of one scenario. It is not safe for concurrent use, but Pool is.
type Workload struct {
	Pool *Pool
	// Stored is every blob that must be uploaded before the first run.
	Stored []*Blob

	scenario *scenario.Scenario
	seed     uint64
	// ordinary is in order of popularity.
	ordinary, clips, fresh []*Blob
	cumulativeWeights      []float64
	blobCount              int
	cache                  *referenceCache
}

// New draws the corpus and computes its IDs.
func New(s *scenario.Scenario, seed uint64) *Workload {
	w := &Workload{Pool: NewPool(seed), scenario: s, seed: seed}
	w.cache = newReferenceCache(int64((s.Cluster.CacheMB*float64(s.Cluster.Gateways) + s.Cluster.EdgeCacheMB) * 1e6))
	random := w.newRandom(streamCorpus)
	totalBytes := s.Corpus.SizeMB * 1e6
	for remaining := int64(totalBytes * s.Corpus.ClipShare); remaining > 0; {
		size := max(min(w.drawClipSize(random), remaining), int64(s.Corpus.ClipMinMB*1e6))
		w.clips = append(w.clips, w.newBlob(size))
		remaining -= size
	}
	totalWeight := 0.0
	for remaining := totalBytes * (1 - s.Corpus.ClipShare); remaining > 0; {
		size := w.drawSize(random)
		w.ordinary = append(w.ordinary, w.newBlob(size))
		remaining -= float64(size)
		totalWeight += math.Pow(float64(len(w.ordinary)), -s.Background.Zipf)
		w.cumulativeWeights = append(w.cumulativeWeights, totalWeight)
	}
	random = w.newRandom(streamFresh)
	for index := range s.Crowd.FreshBlobs {
		if index < s.Crowd.Clips {
			w.fresh = append(w.fresh, w.newBlob(w.drawClipSize(random)))
		} else {
			w.fresh = append(w.fresh, w.newBlob(w.drawSize(random)))
		}
	}
	w.Stored = append(append(append(w.Stored, w.clips...), w.fresh...), w.ordinary...)
	w.computeIDs(w.Stored)
	return w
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
	return int64(1e6 * corpus.ClipMinMB * math.Pow(corpus.ClipMaxMB/corpus.ClipMinMB, random.Float64()))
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
