package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

// routedReadKey is the context key of a routedRead.
type routedReadKey struct{}

// routedRead is the state that the requests of one read share, if the client hedges.
type routedRead struct {
	transport *readTransport
	// status is that of the first response with content.
	status atomic.Pointer[statusLine]
}

// routedTransport sends a read from its client's address, and a probe from the first.
type routedTransport struct{ probeTransport *readTransport }

func (t routedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	read, isRead := request.Context().Value(routedReadKey{}).(*routedRead)
	if !isRead {
		return t.probeTransport.RoundTrip(request)
	}
	response, err := read.transport.RoundTrip(request)
	if err == nil && response.StatusCode/100 == 2 {
		read.status.CompareAndSwap(nil, new(newStatusLine(response)))
	}
	return response, err
}

// newRoutingClient returns the Go client that all routed reads of c share. The generator's layers do the retries.
func (c *Client) newRoutingClient() (*client.Client, error) {
	var urls []string
	for _, url := range c.config.URLs {
		urls = append(urls, strings.TrimSuffix(url, "/v1/blobs"))
	}
	config := client.Config{
		URL: urls[0], FallbackURLs: urls[1:], Route: true, RetryBudget: -1,
		HTTPClient: &http.Client{Transport: routedTransport{c.readTransports[0]}},
	}
	if c.config.IsPrivate {
		config.Token = c.config.Token
	}
	return client.New(config)
}

// readRoutedBlob is readBlob through the Go client, which selects the gateway.
func (c *Client) readRoutedBlob(ctx context.Context, request *workload.Request) outcome {
	routing, err := c.getRoutingClient()
	if err != nil {
		return outcome{err: err}
	}
	item, length, visibility := request.Blob, int64(client.ToEnd), client.Public
	if request.Kind == measure.Range || request.Length < item.Size {
		length = request.Length
	}
	if c.config.IsPrivate {
		visibility = client.Private
	}
	read := &routedRead{transport: c.selectTransport(request)}
	ctx = context.WithValue(ctx, routedReadKey{}, read)
	reader, err := routing.OpenRange(ctx, item.ID, request.Offset, length, client.WithVisibility(visibility))
	refusal, _ := errors.AsType[*client.StatusError](err)
	switch {
	case err == nil:
		defer reader.Close()
		if item.IsAbsent {
			return outcome{err: fmt.Errorf("%w: content for absent or expired blob %s", errWrongAnswer, item.ID)}
		}
		body := &checkedBody{reader: reader, pool: c.config.Pool, request: request}
		return outcome{isCacheHit: reader.IsCacheHit, status: *read.status.Load(), err: body.readBytes(ctx, math.MaxInt64)}
	case errors.Is(err, client.ErrNotFound) && item.IsAbsent:
		return outcome{}
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrMismatch), errors.Is(err, client.ErrRangeNotSatisfiable):
		return outcome{err: fmt.Errorf("%w: %w", errWrongAnswer, err)}
	case refusal == nil:
		return outcome{err: classifyError(ctx, err)}
	case refusal.StatusCode == http.StatusServiceUnavailable:
		return outcome{err: errRefused, hasRetryAfter: refusal.RetryAfter > 0}
	}
	return outcome{err: fmt.Errorf("status %d", refusal.StatusCode)}
}
