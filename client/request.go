package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	// expectContinueSize is the body size from which a refusal is awaited before the body is sent.
	expectContinueSize = 4 << 20
	// minStoreRate is the lowest rate, in bytes per second, at which a gateway is expected to store a
	// body that it has received. It sends nothing in that time.
	minStoreRate = 128 << 10
)

// request describes an HTTP request that can be sent more than once.
type request struct {
	method, path string
	needsToken   bool
	rangeStart   int64
	body         *io.SectionReader
	// onSent receives the number of body bytes sent in the current attempt.
	onSent func(sentBytes int64)
}

// sendWithRetries sends r with retries and passes the first successful response to handle.
func (c *Client) sendWithRetries(ctx context.Context, r request, handle func(*http.Response) error) error {
	return c.retryAttempts(ctx, func(baseURL string) (bool, error) { return false, c.sendAttempt(ctx, baseURL, r, handle) })
}

// sendAttempt makes one attempt. It passes a 2xx response to handle, and cancels the attempt when it stalls.
func (c *Client) sendAttempt(ctx context.Context, baseURL string, r request, handle func(*http.Response) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := c.config.StallTimeout
	watchdog := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("gateway made no progress for %v", timeout)) })
	defer watchdog.Stop()

	httpRequest, err := http.NewRequestWithContext(ctx, r.method, baseURL+r.path, nil)
	if err != nil {
		return err
	}
	if r.needsToken && c.config.Token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	if r.rangeStart > 0 {
		httpRequest.Header.Set("Range", fmt.Sprintf("bytes=%d-", r.rangeStart))
	}
	if r.body != nil && r.body.Size() > 0 {
		attachBody(httpRequest, r, watchdog, timeout)
	}
	response, err := c.config.HTTPClient.Do(httpRequest)
	if local, isLocal := errors.AsType[sourceError](err); isLocal {
		return local.error
	} else if err != nil {
		return networkError{err}
	}
	defer response.Body.Close()
	c.hasConnected.Store(true)
	// net/http follows a 301, 302 or 303 with a GET, whose success says nothing of a write.
	if final := response.Request; final != nil && final.Method != r.method {
		return fmt.Errorf("a redirect turned the %s into a %s of %s: use the gateway's final URL", r.method, final.Method, final.URL.Redacted())
	}
	response.Body = &responseBody{ReadCloser: response.Body, watchdog: watchdog, timeout: timeout}
	if response.StatusCode/100 != 2 {
		return newStatusError(response)
	}
	return handle(response)
}

func attachBody(httpRequest *http.Request, r request, watchdog *time.Timer, timeout time.Duration) {
	size := r.body.Size()
	httpRequest.ContentLength = size
	httpRequest.GetBody = func() (io.ReadCloser, error) {
		return io.NopCloser(&requestBody{source: r.body, onSent: func(sentBytes int64) {
			watchdog.Reset(timeout)
			if sentBytes == size {
				watchdog.Reset(timeout + time.Duration(size/minStoreRate)*time.Second)
			}
			r.onSent(sentBytes)
		}}), nil
	}
	httpRequest.Body, _ = httpRequest.GetBody()
	if size >= expectContinueSize {
		httpRequest.Header.Set("Expect", "100-continue")
	}
}

// sourceError is a failure to read the content of an upload, which a retry would not repair.
type sourceError struct{ error }

type requestBody struct {
	source *io.SectionReader
	offset int64
	onSent func(sentBytes int64)
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	count, err := b.source.ReadAt(buffer, b.offset)
	b.offset += int64(count)
	b.onSent(b.offset)
	if err != nil && b.offset < b.source.Size() {
		return count, sourceError{fmt.Errorf("read content at byte %d of %d: %w", b.offset, b.source.Size(), err)}
	}
	return count, err
}

// responseBody runs the watchdog only during Read, so a slow consumer is not taken for a stall.
type responseBody struct {
	io.ReadCloser
	watchdog *time.Timer
	timeout  time.Duration
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	b.watchdog.Reset(b.timeout)
	count, err := b.ReadCloser.Read(buffer)
	b.watchdog.Stop()
	if err != nil && err != io.EOF {
		err = networkError{fmt.Errorf("read response: %w", err)}
	}
	return count, err
}
