package chaos

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
)

const (
	readerCount   = 6
	writerCount   = 2
	ownerCount    = 3
	requestPeriod = 50 * time.Millisecond
	// Writes go to the newest writeWindow blobs, so that they conflict and older blobs stay unchanged.
	writeWindow = 24
	// retryTimeout is how long a request that must succeed may be refused.
	retryTimeout = 30 * time.Second
	retryDelay   = 500 * time.Millisecond
	// longTTL outlasts every run, but not a clock that is wrong by days.
	longTTL = 6 * time.Hour

	// Above groupSize a blob has several hashed groups of stripes, and above streamedSize it is streamed.
	groupSize    = 4 << 20
	streamedSize = 16 << 20
	maxBlobSize  = streamedSize + groupSize
)

// lifetime is how the workload treats a blob.
type lifetime int

const (
	permanent lifetime = iota
	longLived
	shortLived
	deletable
	lifetimeCount
)

// testBlob determines the content of a blob. Its index is unique within a run.
type testBlob struct{ index, size int }

func (b testBlob) getLifetime() lifetime { return lifetime(b.index) % lifetimeCount }

// getClients varies the callers by blob, so that some blobs have one reference and others many.
func (w *workload) getClients(b testBlob) history.Clients {
	random := rand.New(rand.NewPCG(w.Seed, ^uint64(b.index)))
	return history.Clients{
		Owners: w.owners[:1+random.IntN(len(w.owners))], ReferenceNames: []string{"", "a/b c"}[:1+random.IntN(2)],
		PrivatePercent: []int{0, 0, 50, 100}[random.IntN(4)],
	}
}

// workload chooses the requests of a run.
type workload struct {
	LoadOptions
	*recorder

	mutex sync.Mutex
	// blobs and largeBlobs only grow, so a copy of either slice stays valid.
	blobs, largeBlobs []testBlob
}

func (w *workload) generateContent(b testBlob) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], w.Seed)
	binary.LittleEndian.PutUint64(seed[8:], uint64(b.index))
	content := make([]byte, b.size)
	_, _ = rand.NewChaCha8(seed).Read(content) // It never fails.
	return content
}

func (w *workload) addBlob(size int) testBlob {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	b := testBlob{index: len(w.blobs), size: size}
	w.blobs = append(w.blobs, b)
	if size > groupSize {
		w.largeBlobs = append(w.largeBlobs, b)
	}
	return b
}

func (w *workload) getBlobs() (blobs, largeBlobs []testBlob) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.blobs, w.largeBlobs
}

// drawSmallSize gives one blob in eight up to 1 MiB. With 16 random bytes or more, no two blobs are equal.
func drawSmallSize(random *rand.Rand) int {
	if random.IntN(8) == 0 {
		return 16 + random.IntN(1<<20-16)
	}
	return 16 + random.IntN(16<<10)
}

// drawLargeSize makes every second blob a streamed one.
func drawLargeSize(random *rand.Rand, largeBlobCount int) int {
	return []int{streamedSize, groupSize}[largeBlobCount%2] + 1 + random.IntN(groupSize)
}

// startLoad sends requests until stopLoad is called, which waits for the running ones.
func (w *workload) startLoad(ctx context.Context) (stopLoad func()) {
	w.addBlob(0)
	loadContext, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	var workerIndex uint64
	startWorkers := func(count int, period time.Duration, sendNext func(context.Context, *rand.Rand)) {
		for range count {
			workerIndex++
			random := rand.New(rand.NewPCG(w.Seed, workerIndex))
			workers.Go(func() {
				for wait.Sleep(loadContext, period) {
					sendNext(ctx, random)
				}
			})
		}
	}
	startWorkers(readerCount, requestPeriod, w.readRandomBlob)
	startWorkers(writerCount, requestPeriod, w.changeRecentBlob)
	startWorkers(1, w.UploadPeriod, func(ctx context.Context, random *rand.Rand) {
		w.writeBlob(ctx, random, history.Put, w.addBlob(drawSmallSize(random)))
	})
	startWorkers(1, w.LargeUploadPeriod, func(ctx context.Context, random *rand.Rand) {
		_, largeBlobs := w.getBlobs()
		w.writeBlob(ctx, random, history.Put, w.addBlob(drawLargeSize(random, len(largeBlobs))))
	})
	return func() {
		cancel()
		workers.Wait()
	}
}

func chooseBlob(random *rand.Rand, blobs []testBlob, newestCount int) testBlob {
	return blobs[len(blobs)-1-random.IntN(min(len(blobs), newestCount))]
}

func (w *workload) readRandomBlob(ctx context.Context, random *rand.Rand) {
	blobs, largeBlobs := w.getBlobs()
	b := chooseBlob(random, blobs, len(blobs))
	if choice := random.IntN(100); choice == 0 && len(largeBlobs) > 0 {
		b = chooseBlob(random, largeBlobs, len(largeBlobs))
	} else if choice < 40 {
		b = chooseBlob(random, blobs, writeWindow)
	}
	// Callers that own no reference read too.
	operation, start, end := history.Clients{Owners: w.owners}.DrawRead(random, b.size)
	operation.Gateway = random.IntN(len(w.gateways))
	content := w.generateContent(b)
	w.sendUntilAnswered(ctx, operation, content, content[start:end])
}

func (w *workload) changeRecentBlob(ctx context.Context, random *rand.Rand) {
	blobs, _ := w.getBlobs()
	b, kind := chooseBlob(random, blobs, writeWindow), history.DrawWriteKind(random)
	for kind.IsDeletion() && b.getLifetime() != deletable {
		kind = history.DrawWriteKind(random)
	}
	w.writeBlob(ctx, random, kind, b)
}

// writeBlob sends one attempt, so that failed writes stay undecided.
func (w *workload) writeBlob(ctx context.Context, random *rand.Rand, kind history.Kind, b testBlob) {
	var ttl time.Duration
	switch {
	case kind == history.Extend:
		ttl = time.Duration(1+random.IntN(20)) * time.Second
	case b.getLifetime() == shortLived:
		ttl = time.Duration(1+random.IntN(8)) * time.Second
	case b.getLifetime() == longLived:
		ttl = longTTL
	}
	operation := w.getClients(b).DrawWrite(random, kind, ttl, w.getFormat())
	operation.Gateway = random.IntN(len(w.gateways))
	w.sendRequest(ctx, operation, w.generateContent(b), nil)
}

// verifyService requires of each gateway that it stores a new blob, extends and deletes another, and answers
// reads of these and of up to sampleSize random others.
func (w *workload) verifyService(ctx context.Context, random *rand.Rand, sampleSize int) {
	blobs, _ := w.getBlobs()
	blobs = slices.Clone(blobs)
	random.Shuffle(len(blobs), func(i, j int) { blobs[i], blobs[j] = blobs[j], blobs[i] })
	blobs = blobs[:min(len(blobs), sampleSize)]
	for gateway := range w.gateways {
		b := w.addBlob(drawSmallSize(random))
		put := history.Operation{Kind: history.Put, Owner: w.owners[0], Gateway: gateway}
		w.sendUntilAnswered(ctx, put, w.generateContent(b), nil)
		deleted := w.addBlob(drawSmallSize(random))
		put.TTL = longTTL
		extension, deletion := put, put
		extension.Kind, extension.TTL = history.Extend, 2*longTTL
		deletion.Kind, deletion.TTL = history.Delete, 0
		for _, operation := range []history.Operation{put, extension, deletion} {
			if w.sendUntilAnswered(ctx, operation, w.generateContent(deleted), nil).IsUnknown() {
				break
			}
		}
		blobs = append(blobs, b, deleted)
	}
	w.readBlobs(ctx, blobs)
}

// repeatFailedDeletions requires a definite answer to each deletion of a reference that has failed. A 404 shows that
// the nodes have lost the reference, which the failed deletion would otherwise explain.
func (w *workload) repeatFailedDeletions(ctx context.Context, blobs []testBlob) {
	failedByBlobID := map[string][]history.Operation{}
	w.recorder.mutex.Lock()
	for _, o := range w.operations {
		if o.Kind == history.Delete && o.IsUnknown() && !o.IsUnsent {
			failedByBlobID[o.BlobID] = append(failedByBlobID[o.BlobID], history.Operation{Kind: o.Kind, Owner: o.Owner, Reference: o.Reference, Gateway: o.Gateway})
		}
	}
	w.recorder.mutex.Unlock()
	for _, b := range blobs {
		content := w.generateContent(b)
		for _, deletion := range failedByBlobID[blob.ID(blob.Sum(content)).String()] {
			if w.sendUntilAnswered(ctx, deletion, content, nil).IsUnknown() {
				return
			}
		}
	}
}

// readBlobs reads each blob through each gateway, and with each token and none. It ends early once a
// read has run out of retries, since each further one might take as long.
func (w *workload) readBlobs(ctx context.Context, blobs []testBlob) {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(readerCount)
	callers := append([]string{""}, w.owners...)
	for _, b := range blobs {
		for index := range max(len(w.gateways), len(callers)) {
			read := history.Operation{Kind: history.Get, Gateway: index % len(w.gateways)}
			read.Owner = callers[(b.index+index)%len(callers)]
			group.Go(func() error {
				if groupContext.Err() != nil {
					return nil //nolint:nilerr // The group has the error of another read.
				}
				content := w.generateContent(b)
				if o := w.sendUntilAnswered(ctx, read, content, content); o.IsUnknown() {
					return fmt.Errorf("blob %s has no answer from gateway %d: %s", o.BlobID, o.Gateway, cmp.Or(o.Error, o.Message))
				}
				return nil
			})
		}
	}
	w.recordError(group.Wait())
}

// sendUntilAnswered repeats a request until it has a definite answer, for up to retryTimeout.
func (w *workload) sendUntilAnswered(ctx context.Context, operation history.Operation, content, expected []byte) *history.Operation {
	for deadline := time.Now().Add(retryTimeout); ; {
		operation.IsLastAttempt = time.Now().After(deadline)
		o := w.sendRequest(ctx, operation, content, expected)
		if !o.IsUnknown() || o.IsLastAttempt || !wait.Sleep(ctx, retryDelay) {
			return o
		}
	}
}
