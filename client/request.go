package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/route"
)

// expectContinueSize is the body size from which a refusal is awaited before the body is sent.
const expectContinueSize = 4 << 20

// request describes an HTTP request that can be sent more than once.
type request struct {
	method, path string
	query        url.Values
	needsToken   bool
	// id is the blob of a read, and isRouted sends route.RoutedHeader with it.
	id       ID
	isRouted bool
	// isOptional marks a request that is not retried.
	isOptional bool
	// verifiedContent, if set, asks the nodes to read their pairs of it before they acknowledge a reference.
	verifiedContent *io.SectionReader
	// contentEncoding is that in which a site stores the file, or empty.
	contentEncoding string
	isStreamed      bool
	byteRange       string
	body            *uploadBody
	group           *uploadGroup
	// probedUploadID names the upload that a request for /healthz asks about.
	probedUploadID string
	// downloadURL is the base URL of the latest request of a RangeReader, whose body outlives its attempt.
	downloadURL string
	// refusedSubstitutes are the gateways that earlier attempts of a routed read have asked after its owner, in vain.
	refusedSubstitutes []*route.Gateway
	// silenceBackoff is how often the timeout is doubled after which a routedBody leaves a silent gateway.
	silenceBackoff int
	// reservations and isIndeterminate are the state of sendWrite.
	reservations    []string
	isIndeterminate bool
	// onOvertaken, if set, follows each response with the code reservation_overtaken.
	onOvertaken func()
	// checkReservation, if set, is that of WithReservationCheck.
	checkReservation func(context.Context) error
	// era, if set, is sent with a write.
	era *uint32
}

// uploadBody is the content of an upload, across its attempts.
type uploadBody struct {
	content *io.SectionReader
	// onSent receives the number of bytes sent in the current attempt.
	onSent func(sentBytes int64)
	// sendingTime is the time.Duration from the start of the last attempt to its last progress in sending content.
	sendingTime atomic.Int64
}

func (b *uploadBody) takeSendingTime() time.Duration {
	if b == nil {
		return 0
	}
	return time.Duration(b.sendingTime.Swap(0))
}

// sendWithRetries sends r with retries and passes the first 2xx response to handle.
func (c *Client) sendWithRetries(ctx context.Context, r request, handle func(*http.Response) error) error {
	if era := c.GetEra(); r.era == nil && era > 0 {
		r.era = &era
	}
	send := func(baseURL string) error {
		response, err := c.openAttempt(ctx, baseURL, &r)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return handle(response)
	}
	return c.retryAttempts(ctx, &r, func(baseURL string) error {
		if r.isWrite() {
			return r.sendWrite(ctx, func() error { return send(baseURL) })
		}
		return send(baseURL)
	})
}

// openAttempt makes one attempt and returns its response if that is 2xx. It cancels the attempt when it stalls.
func (c *Client) openAttempt(ctx context.Context, baseURL string, r *request) (_ *http.Response, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	timeout := c.config.StallTimeout
	watchdog := time.AfterFunc(timeout, func() { cancel(stallError(timeout)) })
	body := &responseBody{ReadCloser: http.NoBody, watchdog: watchdog, timeout: timeout, cancel: cancel}
	defer func() {
		if watchdog.Stop(); err != nil {
			_ = body.Close()
		}
	}()

	httpRequest, err := http.NewRequestWithContext(ctx, r.method, baseURL+r.path, nil)
	if err != nil {
		return nil, err
	}
	httpRequest.URL.RawQuery = r.query.Encode()
	if (r.needsToken || c.requestID != "") && c.config.Token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+c.config.Token)
		if r.needsToken && c.owner != "" {
			httpRequest.Header.Set("X-Owner", c.owner)
		}
	}
	if c.requestID != "" {
		httpRequest.Header.Set("X-Request-Id", c.requestID)
	}
	if r.reservations != nil {
		httpRequest.Header[reservationHeader] = r.reservations
	}
	if r.era != nil && r.isWrite() {
		httpRequest.Header.Set(eraHeader, fmt.Sprint(*r.era))
	}
	if r.verifiedContent != nil { // The gateway is silent meanwhile, as after the last byte of an upload.
		progress := c.startUploadProgress(ctx, baseURL, &uploadBody{content: r.verifiedContent}, watchdog)
		defer progress.stopMonitoring()
		progress.recordVerification()
		httpRequest.Header.Set(uploadIDHeader, progress.uploadID)
		httpRequest.Header.Set("X-Verify-Slivers", "true")
	}
	if strings.HasPrefix(r.path, "/v1/sites/") { // Otherwise a transport or a CDN may decompress a file that is stored compressed.
		httpRequest.Header.Set("Accept-Encoding", cmp.Or(r.contentEncoding, "identity"))
	}
	if r.byteRange != "" {
		httpRequest.Header.Set("Range", r.byteRange)
	}
	if r.isStreamed {
		httpRequest.Header.Set("X-Stream", "1")
	}
	if r.isRouted {
		httpRequest.Header.Set(route.RoutedHeader, "1")
	}
	if r.probedUploadID != "" {
		httpRequest.Header.Set(uploadIDHeader, r.probedUploadID)
	}
	if r.body != nil && r.body.content.Size() > 0 {
		progress := c.startUploadProgress(ctx, baseURL, r.body, watchdog)
		defer progress.stopMonitoring()
		httpRequest = httpRequest.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: progress.setConnection}))
		httpRequest.Header.Set(uploadIDHeader, progress.uploadID)
		attachBody(httpRequest, r.body.content, progress.recordSentBytes)
	}
	response, err := c.config.HTTPClient.Do(httpRequest)
	if local, isLocal := errors.AsType[sourceError](err); isLocal {
		return nil, local.error
	} else if err != nil {
		return nil, networkError{err}
	}
	body.ReadCloser, response.Body = response.Body, body
	c.hasConnected.Store(true)
	if r.needsToken {
		c.recordEra(parseEra(response))
	}
	// net/http follows a 301, 302 or 303 with a GET, whose success says nothing of a write.
	if final := response.Request; final != nil && final.Method != r.method {
		return nil, fmt.Errorf("a redirect turned the %s into a %s of %s: use the gateway's final URL",
			r.method, final.Method, final.URL.Redacted())
	}
	if response.StatusCode/100 != 2 {
		return nil, newStatusError(response)
	}
	return response, nil
}

func attachBody(httpRequest *http.Request, content *io.SectionReader, onSent func(sentBytes int64)) {
	httpRequest.ContentLength = content.Size()
	httpRequest.GetBody = func() (io.ReadCloser, error) {
		return io.NopCloser(&requestBody{source: content, onSent: onSent}), nil
	}
	httpRequest.Body, _ = httpRequest.GetBody()
	if content.Size() >= expectContinueSize {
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
	cancel   context.CancelCauseFunc
}

func (b *responseBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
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
