// Package load sends a workload to HTTP endpoints and checks every byte of every response.
package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/workload"
	"github.com/vanterra/gimbal/internal/wait"
)

const (
	readBufferBytes    = 128 << 10
	readTransportCount = 16
	// bulkAttemptCount and bulkTimeout apply to each blob of the corpus upload and of the read-back.
	bulkAttemptCount = 20
	bulkTimeout      = 3 * time.Minute
)

// The causes of a failed attempt, besides an unexpected status.
var (
	errWrongAnswer = errors.New("wrong answer")
	errConnection  = errors.New("connection error")
	errTimeout     = errors.New("timeout")
	errRefused     = errors.New("refused with 503")
)

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// Client reads and writes blobs at URL/ID on any of several equivalent endpoints.
type Client struct {
	urls  []string
	token string
	pool  *workload.Pool
	// Each read takes a random transport. With one, a retry storm would queue at its mutex.
	readTransports  [readTransportCount]*readTransport
	uploadTransport *http.Transport
}

// NewClient returns a client for base URLs such as http://host/v1/blobs. A token authorizes uploads.
func NewClient(urls []string, token string, pool *workload.Pool) *Client {
	c := &Client{urls: urls, token: token, pool: pool, uploadTransport: &http.Transport{
		DialContext: dialWithoutLinger, MaxIdleConnsPerHost: 64, IdleConnTimeout: maxIdleTime, WriteBufferSize: 16 << 10,
	}}
	for index := range c.readTransports {
		c.readTransports[index] = &readTransport{dial: dialWithoutLinger, idle: map[string][]*readConnection{}}
	}
	return c
}

// dialWithoutLinger returns a connection that closes with a reset. In a retry storm, sockets in
// TIME_WAIT would use up the local ports, and the search for a free one would take all cores.
func dialWithoutLinger(ctx context.Context, protocol, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: 2 * time.Second}).DialContext(ctx, protocol, address)
	if err != nil {
		return nil, err
	}
	return connection, connection.(*net.TCPConn).SetLinger(0)
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.uploadTransport.CloseIdleConnections()
	for _, transport := range c.readTransports {
		transport.closeIdleConnections()
	}
}

func (c *Client) getURL(route int, item *workload.Blob) string {
	return c.urls[route%len(c.urls)] + "/" + item.ID.String()
}

// outcome is the result of one HTTP request.
type outcome struct {
	err                       error
	isCacheHit, hasRetryAfter bool
}

// readBlob performs one GET and compares the body with the expected content.
func (c *Client) readBlob(ctx context.Context, route int, request *workload.Request) outcome {
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, c.getURL(route, request.Blob), nil)
	if err != nil {
		return outcome{err: err}
	}
	expectedStatus := http.StatusOK
	if request.Kind == measure.Range {
		httpRequest.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", request.Offset, request.Offset+request.Length-1))
		expectedStatus = http.StatusPartialContent
	}
	response, err := c.readTransports[rand.IntN(readTransportCount)].RoundTrip(httpRequest)
	if err != nil {
		return outcome{err: classifyError(ctx, err)}
	}
	defer closeResponse(response)
	switch response.StatusCode {
	case expectedStatus:
		return outcome{err: c.checkBody(ctx, response.Body, request), isCacheHit: response.Header.Get("X-Cache") == "HIT"}
	case http.StatusServiceUnavailable:
		return outcome{err: errRefused, hasRetryAfter: response.Header.Get("Retry-After") != ""}
	case http.StatusNotFound:
		return outcome{err: fmt.Errorf("%w: 404 for saved blob %s", errWrongAnswer, request.Blob.ID)}
	}
	return outcome{err: fmt.Errorf("status %d", response.StatusCode)}
}

func (c *Client) checkBody(ctx context.Context, body io.Reader, request *workload.Request) error {
	buffer := readBuffers.Get().(*[readBufferBytes]byte)
	defer readBuffers.Put(buffer)
	for receivedBytes := int64(0); ; {
		count, err := body.Read(buffer[:])
		if !c.pool.Matches(request.Blob.Number, request.Offset+receivedBytes, buffer[:count]) {
			return fmt.Errorf("%w: blob %s differs after offset %d", errWrongAnswer, request.Blob.ID, request.Offset+receivedBytes)
		}
		receivedBytes += int64(count)
		switch {
		case receivedBytes > request.Length, err == io.EOF && receivedBytes < request.Length:
			return fmt.Errorf("%w: %d bytes of blob %s, expected %d", errWrongAnswer, receivedBytes, request.Blob.ID, request.Length)
		case err == io.EOF:
			return nil
		case err != nil:
			return classifyError(ctx, err)
		}
	}
}

// closeResponse drains a short error body, so that the connection can be reused.
func closeResponse(response *http.Response) {
	_, _ = io.CopyN(io.Discard, response.Body, 4096)
	_ = response.Body.Close()
}

func classifyError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return errTimeout
	}
	return fmt.Errorf("%w: %w", errConnection, err)
}

func (c *Client) uploadBlob(ctx context.Context, route int, item *workload.Blob) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, c.getURL(route, item), c.pool.NewReader(item.Number, item.Size))
	if err != nil {
		return err
	}
	request.ContentLength = item.Size
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.uploadTransport.RoundTrip(request)
	if err != nil {
		return classifyError(ctx, err)
	}
	defer closeResponse(response)
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("upload status %d", response.StatusCode)
	}
	return nil
}

// UploadAll stores blobs in parallel, and stops at the first that fails repeatedly.
// It uploads only the blobs whose index belongs to share.
func (c *Client) UploadAll(ctx context.Context, blobs []*workload.Blob, share workload.Share) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(getBulkConcurrency())
	for index := share.Index; index < len(blobs) && ctx.Err() == nil; index += share.Count {
		group.Go(func() error {
			err := retryBulk(ctx, func(ctx context.Context, attempt int) error { return c.uploadBlob(ctx, index+attempt, blobs[index]) })
			if err != nil {
				return fmt.Errorf("upload blob %s of %d bytes: %w", blobs[index].ID, blobs[index].Size, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// ReadAll reads each blob whole and returns one error for each that was unreadable or wrong.
func (c *Client) ReadAll(ctx context.Context, blobs []*workload.Blob) (failures []error) {
	errs := make([]error, len(blobs))
	var group errgroup.Group
	group.SetLimit(getBulkConcurrency())
	for index, item := range blobs {
		group.Go(func() error {
			errs[index] = retryBulk(ctx, func(ctx context.Context, attempt int) error {
				return c.readBlob(ctx, index+attempt, &workload.Request{Blob: item, Length: item.Size}).err
			})
			return nil
		})
	}
	_ = group.Wait() // The errors are in errs.
	for index, err := range errs {
		if err != nil {
			failures = append(failures, fmt.Errorf("blob %s: %w", blobs[index].ID, err))
		}
	}
	return failures
}

func getBulkConcurrency() int { return min(2*runtime.GOMAXPROCS(0), 32) }

// retryBulk repeats operation with a growing delay. A wrong answer is final.
func retryBulk(ctx context.Context, operation func(ctx context.Context, attempt int) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	for attempt := range bulkAttemptCount {
		if err = operation(ctx, attempt); err == nil || errors.Is(err, errWrongAnswer) {
			return err
		}
		if !wait.Sleep(ctx, time.Duration(attempt+1)*50*time.Millisecond) {
			break
		}
	}
	return err
}
