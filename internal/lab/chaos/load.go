package chaos

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/lab/load"
)

const (
	workerCount   = 8
	requestPeriod = 50 * time.Millisecond
	// Writes go to the newest writeWindow blobs, so that they conflict and older blobs stay unchanged.
	writeWindow    = 24
	newBlobPeriod  = 500 * time.Millisecond
	requestTimeout = 30 * time.Second
	// readRetryTimeout is how long a saved blob may be refused before it counts as unreadable.
	readRetryTimeout = 30 * time.Second
	readRetryDelay   = 500 * time.Millisecond
	maxResponseBytes = 1 << 20
)

// recorder sends requests to the gateways and records them.
type recorder struct {
	seed       uint64
	blobURLs   []string
	token      string
	clusterKey ed25519.PublicKey
	transport  *http.Transport

	mutex      sync.Mutex
	operations []*history.Operation
}

// generateContent returns the blob with this index. Blob 0 is empty, and one in eight may have several stripes.
func (r *recorder) generateContent(index int) []byte {
	if index == 0 {
		return nil
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], r.seed)
	binary.LittleEndian.PutUint64(seed[8:], uint64(index))
	source := rand.NewChaCha8(seed)
	random, maxSize := rand.New(source), 16<<10
	if random.IntN(8) == 0 {
		maxSize = 4 * params.StripeSize
	}
	content := make([]byte, 16+random.IntN(maxSize))
	_, _ = source.Read(content) // It never fails.
	return content
}

func getBlobCount(elapsed time.Duration) int { return writeWindow + int(elapsed/newBlobPeriod) }

// runLoad sends requests until stop is closed, and returns the number of blobs that they may have used.
func (r *recorder) runLoad(ctx context.Context, stop <-chan struct{}) int {
	startTime := time.Now()
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(r.seed, uint64(worker)+1))
			for {
				select {
				case <-stop:
					return
				case <-time.After(requestPeriod):
					r.sendRandomRequest(ctx, random, getBlobCount(time.Since(startTime)))
				}
			}
		})
	}
	workers.Wait()
	return getBlobCount(time.Since(startTime))
}

// sendRandomRequest treats blobs by index modulo 4: 0 and 1 are permanent, 2 expire, and 3 are deleted.
func (r *recorder) sendRandomRequest(ctx context.Context, random *rand.Rand, blobCount int) {
	index, choice := blobCount-1-random.IntN(writeWindow), random.IntN(100)
	if choice >= 50 {
		index = random.IntN(blobCount)
	}
	operation, content := history.Operation{Gateway: random.IntN(len(r.blobURLs))}, r.generateContent(index)
	if choice >= 20 {
		if len(content) > 0 && random.IntN(2) == 0 {
			first := random.IntN(len(content))
			last := first + random.IntN(len(content)-first)
			operation.Range = fmt.Sprintf("bytes=%d-%d", first, last)
			r.readBlob(ctx, operation, content, content[first:last+1])
		} else {
			r.readBlob(ctx, operation, content, content)
		}
		return
	}
	operation.Kind = history.Put
	if index%4 == 2 {
		operation.TTL = time.Duration(1+random.IntN(8)) * time.Second
	}
	if index%4 == 3 && choice < 8 {
		operation.Kind = history.Delete
	} else if choice >= 14 {
		operation.Kind, operation.TTL = history.Extend, time.Duration(1+random.IntN(20))*time.Second
	}
	r.sendRequest(ctx, operation, content, nil)
}

// readAllBlobs reads each blob through each gateway.
func (r *recorder) readAllBlobs(ctx context.Context, blobCount int) {
	var group errgroup.Group
	group.SetLimit(workerCount)
	for index := range blobCount {
		content := r.generateContent(index)
		for gateway := range r.blobURLs {
			group.Go(func() error {
				r.readBlob(ctx, history.Operation{Gateway: gateway}, content, content)
				return nil
			})
		}
	}
	_ = group.Wait() // Failures are in the history.
}

// readBlob repeats a read until it has a definite answer, for up to readRetryTimeout.
func (r *recorder) readBlob(ctx context.Context, operation history.Operation, content, expected []byte) {
	operation.Kind = history.Get
	for deadline := time.Now().Add(readRetryTimeout); !operation.IsLastAttempt; {
		operation.IsLastAttempt = time.Now().After(deadline)
		if !r.sendRequest(ctx, operation, content, expected).IsUnknown() || !load.SleepUntil(ctx, time.Now().Add(readRetryDelay)) {
			return
		}
	}
}

// sendRequest completes and records o. expected is the correct body of a read.
func (r *recorder) sendRequest(ctx context.Context, o history.Operation, content, expected []byte) *history.Operation {
	o.BlobID, o.BlobSize, o.Start = blob.ID(blob.Sum(content)).String(), int64(len(content)), time.Now()
	body, err := r.fetchResponse(ctx, &o, content)
	o.End = time.Now()
	if err != nil {
		o.Error, o.IsTimeout = err.Error(), errors.Is(err, context.DeadlineExceeded)
	}
	if o.Kind == history.Get && o.Status/100 == 2 {
		o.Body = &history.Body{
			Length: len(body), ExpectedLength: len(expected), Hash: fmt.Sprintf("%x", sha256.Sum256(body)),
			ExpectedHash: fmt.Sprintf("%x", sha256.Sum256(expected[:min(len(body), len(expected))])),
		}
	} else if o.Kind != history.Delete && o.HasSucceeded() {
		o.Certificate = r.verifyCertificate(body)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, &o)
	return &o
}

// fetchResponse sets the status and headers in o, and returns as much of the body as arrived.
func (r *recorder) fetchResponse(ctx context.Context, o *history.Operation, content []byte) ([]byte, error) {
	method, url, body := http.MethodGet, r.blobURLs[o.Gateway]+"/"+o.BlobID, io.Reader(nil)
	switch o.Kind {
	case history.Put:
		method, url, body = http.MethodPut, r.blobURLs[o.Gateway], bytes.NewReader(content)
	case history.Extend:
		method, url = http.MethodPost, url+"/extend"
	case history.Delete:
		method = http.MethodDelete
	}
	if o.TTL > 0 {
		url += "?ttl=" + o.TTL.String()
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	if o.Range != "" {
		request.Header.Set("Range", o.Range)
	}
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	o.Status, o.RetryAfter = response.StatusCode, response.Header.Get("Retry-After")
	return io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
}

func (r *recorder) verifyCertificate(body []byte) *history.Certificate {
	var claimed client.Certificate
	if err := json.Unmarshal(body, &claimed); err != nil {
		return &history.Certificate{Error: err.Error()}
	}
	verified, err := client.VerifyCertificate(claimed.Encoded, r.clusterKey)
	if err != nil {
		return &history.Certificate{Error: err.Error()}
	}
	return &history.Certificate{BlobID: verified.ID.String(), Size: verified.Size, ExpiresAt: verified.ExpiresAt}
}
