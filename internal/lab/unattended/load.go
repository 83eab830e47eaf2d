package unattended

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

const (
	minBlobSize, maxBlobSize = 200_000, 800_000
	readPeriod               = 25 * time.Millisecond
	uploadPeriod             = time.Second
	uploadTTL                = 15 * time.Second
	// retentionAfterExpiry is the grace period for which nodes still hand over an expired blob.
	retentionAfterExpiry = 30 * time.Second
	requestTimeout       = time.Minute
	corpusConcurrency    = 4
)

// RequestCounts counts requests, each of which is sent once.
type RequestCounts struct {
	Total  int64 `json:"total"`
	Failed int64 `json:"failed"`
}

type requestCounter struct{ total, failed atomic.Int64 }

func (c *requestCounter) getCounts() RequestCounts {
	return RequestCounts{Total: c.total.Load(), Failed: c.failed.Load()}
}

func (c *requestCounter) recordOutcome(logger *slog.Logger, err error) {
	if c.total.Add(1); err != nil {
		c.failed.Add(1)
		logger.Error("a request failed", "error", err)
	}
}

type storedBlob struct {
	ID blob.ID `json:"blob_id"`
	// number selects the content in the pool.
	number int
	size   int64
	// expiryTime is zero for the corpus.
	expiryTime time.Time
}

// load reads a permanent corpus, and uploads and reads back blobs that expire.
type load struct {
	urls                      []string
	token                     string
	params                    blob.Params
	pool                      *workload.Pool
	client                    *http.Client
	reads, uploads, deletions requestCounter

	mutex            sync.Mutex // guards the fields below
	random           *rand.Rand
	blobCount        int
	corpus, expiring []storedBlob
	deleted          []blob.ID
	readLatencies    measure.Histogram
}

func newLoad(seed uint64, urls []string, token string, params blob.Params) *load {
	return &load{
		urls: urls, token: token, params: params, pool: workload.NewPool(seed), random: rand.New(rand.NewPCG(seed, 2)),
		readLatencies: measure.Histogram{},
		client:        &http.Client{Transport: client.NewTransport(), Timeout: requestTimeout},
	}
}

func (l *load) drawNumber(count int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.random.IntN(count)
}

// uploadCorpus uploads permanent blobs until their pairs take storedBytes on all shards together.
func (l *load) uploadCorpus(ctx context.Context, storedBytes int64) error {
	var uploadedBytes atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range corpusConcurrency {
		group.Go(func() (err error) {
			for err == nil && uploadedBytes.Load() < storedBytes {
				var b storedBlob
				b, err = l.uploadBlob(ctx, 0)
				uploadedBytes.Add(int64(l.params.ShardCount) * l.getPairSize(b))
			}
			return err
		})
	}
	return group.Wait()
}

// runRequests sends requests at fixed rates until ctx ends, and waits for their answers.
func (l *load) runRequests(ctx context.Context, logger *slog.Logger) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	readTicks, uploadTicks := time.Tick(readPeriod), time.Tick(uploadPeriod)
	for requestContext := context.WithoutCancel(ctx); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-readTicks:
			b := l.corpus[l.drawNumber(len(l.corpus))]
			requests.Go(func() {
				startTime := time.Now()
				l.reads.recordOutcome(logger, l.readBlob(requestContext, b))
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.readLatencies.Add(time.Since(startTime))
			})
		case <-uploadTicks:
			requests.Go(func() {
				b, err := l.uploadBlob(requestContext, uploadTTL)
				if l.uploads.recordOutcome(logger, err); err == nil && time.Until(b.expiryTime) > uploadTTL/2 {
					l.reads.recordOutcome(logger, l.readBlob(requestContext, b))
				}
			})
		}
	}
}

// readCorpus reads every permanent blob once.
func (l *load) readCorpus(ctx context.Context, logger *slog.Logger) {
	for _, b := range l.corpus {
		l.reads.recordOutcome(logger, l.readBlob(ctx, b))
	}
}

// takeReadLatencies returns those of the corpus since the previous call.
func (l *load) takeReadLatencies() (latencies measure.Histogram) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latencies, l.readLatencies = l.readLatencies, measure.Histogram{}
	return latencies
}

func (l *load) getExpiringCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.expiring)
}

func (l *load) sendUpload(ctx context.Context, size int, query string) (storedBlob, error) {
	b := storedBlob{size: int64(size)}
	l.mutex.Lock()
	b.number, l.blobCount = l.blobCount, l.blobCount+1
	l.mutex.Unlock()
	body, err := l.sendRequest(ctx, http.MethodPut, query, l.pool.NewReader(b.number, b.size), http.StatusCreated)
	if err == nil {
		err = json.Unmarshal(body, &b)
	}
	return b, err
}

func (l *load) uploadBlob(ctx context.Context, ttl time.Duration) (storedBlob, error) {
	expiryTime, query := time.Time{}, ""
	if ttl > 0 {
		expiryTime, query = time.Now().Add(ttl), "?ttl="+ttl.String()
	}
	b, err := l.sendUpload(ctx, minBlobSize+l.drawNumber(maxBlobSize-minBlobSize), query)
	b.expiryTime = expiryTime
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil && ttl > 0 {
		l.expiring = append(l.expiring, b)
	} else if err == nil {
		l.corpus = append(l.corpus, b)
	}
	return b, err
}

func (l *load) readBlob(ctx context.Context, b storedBlob) error {
	body, err := l.sendRequest(ctx, http.MethodGet, "/"+b.ID.String(), nil, http.StatusOK)
	if err == nil && (int64(len(body)) != b.size || !l.pool.Matches(b.number, 0, body)) {
		return fmt.Errorf("the content of blob %s is wrong", b.ID)
	}
	return err
}

func (l *load) sendRequest(ctx context.Context, method, suffix string, body io.Reader, expected int) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, l.urls[l.drawNumber(len(l.urls))]+suffix, body)
	if err != nil {
		return nil, err
	}
	if method != http.MethodGet {
		request.Header.Set("Authorization", "Bearer "+l.token)
	}
	response, err := l.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != expected {
		err = fmt.Errorf("%s %s returned %d: %s", method, request.URL, response.StatusCode, answer)
	}
	return answer, err
}

func (l *load) getPairSize(b storedBlob) int64 {
	return blob.Layout{Params: l.params, Size: b.size}.GetPairSize()
}

// getSlotBytes returns the bytes of the sliver pairs of one slot, by partition.
func (l *load) getSlotBytes() []int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slotBytes := make([]int64, l.params.PartitionCount)
	for _, blobs := range [][]storedBlob{l.corpus, l.expiring} {
		for _, b := range blobs {
			if b.expiryTime.IsZero() || time.Since(b.expiryTime) < retentionAfterExpiry {
				slotBytes[l.params.GetPartition(b.ID)] += l.getPairSize(b)
			}
		}
	}
	return slotBytes
}
