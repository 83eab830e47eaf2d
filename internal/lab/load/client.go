// Package load sends a workload to HTTP endpoints and checks every byte of every response.
package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

const (
	// Thousands of slow streams each hold a buffer while they wait, so theirs are small.
	largeBufferBytes   = 128 << 10
	smallBufferBytes   = 16 << 10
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

var (
	largeBuffers = sync.Pool{New: func() any { return new(make([]byte, largeBufferBytes)) }}
	smallBuffers = sync.Pool{New: func() any { return new(make([]byte, smallBufferBytes)) }}
)

// Config describes a Client.
type Config struct {
	// URLs are equivalent endpoints, such as http://host/v1/blobs.
	URLs []string
	// Token authorizes uploads.
	Token string
	// IsPrivate makes the uploads private, and sends Token with the reads too.
	IsPrivate bool
	// SignRequest, if set, authorizes each request instead.
	SignRequest func(*http.Request) error
	Pool        *workload.Pool
	// Sources are the local addresses that workload.Request.Address selects. Without any, the kernel chooses.
	Sources []netip.Addr
	// TLS is required for https URLs.
	TLS *tls.Config
	// WaitForCapacity, if set, is called before UploadAll starts each upload.
	WaitForCapacity func(context.Context)
}

// Client reads and writes blobs at URL/ID on any of several equivalent endpoints.
type Client struct {
	config Config
	// There is one read transport per source. Without sources, each read takes a random one of several: with one, a
	// retry storm would queue at its mutex.
	readTransports   []*readTransport
	uploadTransport  *http.Transport
	getRoutingClient func() (*client.Client, error)
	// dial opens the connections of reads.
	dial func(ctx context.Context, d dialer, protocol, address string) (net.Conn, error)
}

// NewClient returns a client that has no connections yet.
func NewClient(config Config) *Client {
	c := &Client{config: config, uploadTransport: &http.Transport{
		DialContext: dialer{}.dial, TLSClientConfig: config.TLS,
		MaxIdleConnsPerHost: 64, IdleConnTimeout: maxIdleTime, WriteBufferSize: 16 << 10,
	}}
	c.getRoutingClient = sync.OnceValues(c.newRoutingClient)
	c.dial = func(ctx context.Context, d dialer, protocol, address string) (net.Conn, error) {
		return d.dial(ctx, protocol, address)
	}
	for index := range cmp.Or(len(config.Sources), readTransportCount) {
		c.readTransports = append(c.readTransports, c.newReadTransport(c.getDialer(index)))
	}
	return c
}

func (c *Client) getDialer(addressIndex int) dialer {
	if len(c.config.Sources) == 0 {
		return dialer{tlsConfig: c.config.TLS}
	}
	return dialer{tlsConfig: c.config.TLS, source: c.config.Sources[addressIndex]}
}

func (c *Client) selectTransport(request *workload.Request) *readTransport {
	if len(c.config.Sources) == 0 {
		return c.readTransports[rand.IntN(readTransportCount)]
	}
	return c.readTransports[request.Address]
}

// newStreamTransport returns a transport for one stream, which has a connection of its own.
func (c *Client) newStreamTransport(request *workload.Request) *readTransport {
	d := c.getDialer(int(request.Address))
	d.isSlow = true
	return c.newReadTransport(d)
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.uploadTransport.CloseIdleConnections()
	for _, transport := range c.readTransports {
		transport.closeIdleConnections()
	}
}

func (c *Client) getBaseURL(route int) string { return c.config.URLs[route%len(c.config.URLs)] }

func (c *Client) getURL(route int, item *workload.Blob) string {
	return c.getBaseURL(route) + "/" + item.ID.String()
}

func (c *Client) authorizeRequest(request *http.Request) error {
	if c.config.SignRequest != nil {
		return c.config.SignRequest(request)
	}
	if c.config.Token != "" && (c.config.IsPrivate || request.Method == http.MethodPut) {
		request.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	return nil
}

// outcome is the result of one HTTP request.
type outcome struct {
	err                       error
	isCacheHit, hasRetryAfter bool
	status                    statusLine // of a response with content
}

// readBlob performs one GET and compares the body with the expected content.
func (c *Client) readBlob(ctx context.Context, route int, request *workload.Request) outcome {
	return c.sendRead(ctx, c.selectTransport(request), route, request, func(body *checkedBody) error {
		return body.readBytes(ctx, math.MaxInt64)
	})
}

// sendRead performs one GET, and passes a body with the expected status to consume.
func (c *Client) sendRead(
	ctx context.Context, transport *readTransport, route int, request *workload.Request,
	consume func(*checkedBody) error,
) outcome {
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, c.getURL(route, request.Blob), nil)
	if err != nil {
		return outcome{err: err}
	}
	expectedStatus := http.StatusOK
	if request.Kind == measure.Range || request.Length < request.Blob.Size {
		httpRequest.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", request.Offset, request.Offset+request.Length-1))
		expectedStatus = http.StatusPartialContent
	}
	if err := c.authorizeRequest(httpRequest); err != nil {
		return outcome{err: err}
	}
	response, err := transport.RoundTrip(httpRequest)
	if err != nil {
		return outcome{err: classifyError(ctx, err)}
	}
	defer closeResponse(response)
	switch status, item := response.StatusCode, request.Blob; {
	case status == expectedStatus && item.IsAbsent:
		return outcome{err: fmt.Errorf("%w: %d for absent or expired blob %s", errWrongAnswer, status, item.ID)}
	case status == expectedStatus:
		// nginx passes on the X-Cache of the response that it has cached.
		isCacheHit := cmp.Or(response.Header.Get("X-Edge-Cache"), response.Header.Get("X-Cache")) == "HIT"
		result := outcome{isCacheHit: isCacheHit, status: newStatusLine(response)}
		result.err = consume(&checkedBody{reader: response.Body, pool: c.config.Pool, request: request})
		return result
	case status == http.StatusServiceUnavailable:
		return outcome{err: errRefused, hasRetryAfter: response.Header.Get("Retry-After") != ""}
	case status == http.StatusNotFound && item.IsAbsent:
		return outcome{}
	case status == http.StatusNotFound:
		return outcome{err: fmt.Errorf("%w: 404 for saved blob %s", errWrongAnswer, item.ID)}
	}
	return outcome{err: fmt.Errorf("status %d", response.StatusCode)}
}

// checkedBody compares a response with the expected content.
type checkedBody struct {
	reader        io.Reader
	pool          *workload.Pool
	request       *workload.Request
	receivedBytes int64
	isComplete    bool
}

// readBytes reads and checks byteCount bytes, or fewer if the body ends.
func (b *checkedBody) readBytes(ctx context.Context, byteCount int64) error {
	buffers := &largeBuffers
	if byteCount < largeBufferBytes {
		buffers = &smallBuffers
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	for item, length := b.request.Blob, b.request.Length; byteCount > 0; {
		count, err := b.reader.Read((*buffer)[:min(int64(len(*buffer)), byteCount)])
		if offset := b.request.Offset + b.receivedBytes; !b.pool.Matches(item.Number, offset, (*buffer)[:count]) {
			return fmt.Errorf("%w: blob %s differs after offset %d", errWrongAnswer, item.ID, offset)
		}
		b.receivedBytes, byteCount = b.receivedBytes+int64(count), byteCount-int64(count)
		switch {
		case b.receivedBytes > length, err == io.EOF && b.receivedBytes < length:
			return fmt.Errorf("%w: %d bytes of blob %s, expected %d", errWrongAnswer, b.receivedBytes, item.ID, length)
		case err == io.EOF:
			b.isComplete = true
			return nil
		case err != nil:
			return classifyError(ctx, err)
		}
	}
	return nil
}

// performHandshake opens a connection and closes it without a request.
func (c *Client) performHandshake(ctx context.Context, request *workload.Request) error {
	endpoint, err := url.Parse(c.getBaseURL(int(request.Route)))
	if err != nil {
		return err
	}
	connection, err := c.getDialer(int(request.Address)).dial(ctx, "tcp", endpoint.Host)
	if err != nil {
		return classifyError(ctx, err)
	}
	_ = connection.Close() // The handshake has succeeded.
	return nil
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
	target := c.getURL(route, item)
	if item.IsAbsent {
		target += "?ttl=1s"
	} else if c.config.IsPrivate {
		target += "?visibility=private"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, target,
		c.config.Pool.NewReader(item.Number, item.Size))
	if err != nil {
		return err
	}
	request.ContentLength = item.Size
	if err := c.authorizeRequest(request); err != nil {
		return err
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

// UploadOnce stores a blob at the first endpoint, without a retry.
func (c *Client) UploadOnce(ctx context.Context, item *workload.Blob) error {
	return c.uploadBlob(ctx, 0, item)
}

// ReadOnce reads and checks a whole blob at the first endpoint, without a retry.
func (c *Client) ReadOnce(ctx context.Context, item *workload.Blob) error {
	return c.readBlob(ctx, 0, &workload.Request{Blob: item, Length: item.Size}).err
}

// IsWrongAnswer reports whether err is a response with wrong bytes, a wrong length or 404 for a saved blob.
func IsWrongAnswer(err error) bool { return errors.Is(err, errWrongAnswer) }

// UploadAll stores blobs in parallel, and stops at the first that fails repeatedly.
// It uploads only the blobs whose index belongs to share.
func (c *Client) UploadAll(ctx context.Context, blobs []*workload.Blob, share workload.Share) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(getBulkConcurrency())
	for index := share.Index; index < len(blobs) && ctx.Err() == nil; index += share.Count {
		if c.config.WaitForCapacity != nil {
			c.config.WaitForCapacity(ctx)
		}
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
