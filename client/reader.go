package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"time"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/frame"
)

// ToEnd is the length of a range that ends with its blob.
const ToEnd = -1

var emptyBlobID = ID(blob.Sum(nil))

// RangeReader reads a range of a blob, and resumes after interruptions. It is not safe for concurrent use.
type RangeReader struct {
	// Info describes the whole blob. Its Size is -1 if a proxy has removed the Content-Length.
	Info Info
	// IsCacheHit reports whether the latest response came from a cache of the gateway.
	IsCacheHit bool

	ctx     context.Context
	client  *Client
	request request
	body    io.ReadCloser // nil between attempts
	// offset is the next byte to read. end follows the last one, and is ToEnd while it is unknown.
	offset, end int64
	// chunkEnd follows the last byte that the current gateway is asked for, if end is later.
	chunkEnd               int64
	hasChecksums, isClosed bool
	// resumeOffset is the offset after the latest errGatewayLeft.
	resumeOffset int64
	// permit is that of the attempt that opened the reader. It ends at the offset permitEnd.
	permit    *readPermit
	permitEnd int64
	// callerTimeout is the time from OpenRange to the deadline of ctx, or 0.
	callerTimeout time.Duration
}

// OpenRange starts to read length bytes from offset, or fewer if the blob ends sooner. It returns once a gateway
// has accepted the read, or ErrRangeNotSatisfiable if offset is above 0 and no byte is there. The caller must
// close the reader, whose reads also end with ctx.
//
// The gateway verifies each byte against the ID, and the reader checks that each response has that ID and the
// right position. Only a whole blob can be hashed again, so use Get, Copy or Stream through an untrusted proxy.
func (c *Client) OpenRange(ctx context.Context, id ID, offset, length int64, list ...Option) (*RangeReader, error) {
	if offset < 0 || offset > blob.MaxSize || length < 1 && length != ToEnd {
		return nil, fmt.Errorf("offset is %d and length is %d, expected at least 0, and at least 1 or ToEnd", offset, length)
	}
	settings := applyOptions(list)
	r := &RangeReader{
		Info: Info{ID: id, Size: -1}, ctx: ctx, client: c, offset: offset, end: ToEnd, permitEnd: offset + maxBufferedSize,
		request: newReadRequest(http.MethodGet, id, settings), hasChecksums: settings.hasChecksums,
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		r.callerTimeout = time.Until(deadline)
	}
	if length != ToEnd {
		r.end = offset + min(length, blob.MaxSize)
	}
	if err := c.retryAttempts(ctx, &r.request, r.openFirstBody); err != nil {
		return nil, &readError{id, err}
	}
	return r, nil
}

// Read returns io.EOF only after the last byte of the range. Each call has its own retry budget.
func (r *RangeReader) Read(buffer []byte) (count int, err error) {
	if r.isClosed {
		return 0, fs.ErrClosed
	}
	if r.offset == r.end {
		return 0, io.EOF
	}
	r.permit.beginWait(r.ctx)
	err = r.client.retryAttempts(r.ctx, &r.request, func(baseURL string) (err error) {
		for {
			if r.body == nil {
				if err = r.openBody(baseURL); err != nil {
					return err
				}
			}
			if count, err = r.readBody(buffer); !errors.Is(err, errGatewayLeft) {
				return err
			}
			r.updateSilenceBackoff()
		}
	})
	r.permit.endWait(r.ctx, err, r.offset == r.end || r.offset >= r.permitEnd)
	if errors.Is(err, ErrRangeNotSatisfiable) && r.Info.Size < 0 {
		r.end = r.offset // A response without a length had already sent the last byte of the blob.
		return 0, io.EOF
	} else if err != nil {
		return 0, fmt.Errorf("get %s at byte %d: %w", r.Info.ID, r.offset, err)
	}
	return count, nil
}

// updateSilenceBackoff follows errGatewayLeft. If the client's own link stalls, every gateway looks silent, and each
// new request discards bytes. The backoff ends that loop, at the latest by Config.StallTimeout.
func (r *RangeReader) updateSilenceBackoff() {
	if r.request.silenceBackoff++; r.offset-r.resumeOffset >= backoffResetSize {
		r.request.silenceBackoff = 0
	}
	r.resumeOffset = r.offset
}

// Close ends the current request.
func (r *RangeReader) Close() error {
	r.closeBody()
	r.isClosed = true
	return nil
}

func (r *RangeReader) closeBody() {
	if r.body != nil {
		_ = r.body.Close() // Nothing was written to it.
		r.body = nil
	}
}

// openFirstBody is openBody under the client's limit on reads. A read that has begun is never refused.
func (r *RangeReader) openFirstBody(baseURL string) (err error) {
	if r.permit, err = r.client.readLimiter.acquirePermit(r.ctx, r.callerTimeout); err == nil {
		err = r.openBody(baseURL)
		r.permit.endWait(r.ctx, err, r.offset == r.end)
	}
	return err
}

// openBody makes one attempt to request the rest of the range.
func (r *RangeReader) openBody(baseURL string) (err error) {
	defer func() {
		if err != nil {
			r.closeBody()
		}
	}()
	r.request.downloadURL, r.chunkEnd = baseURL, math.MaxInt64
	if r.client.isRouted() && r.Info.ID != emptyBlobID { // No range of the empty blob is satisfiable.
		r.chunkEnd = (r.offset/route.ChunkSize + 1) * route.ChunkSize
	}
	if r.hasChecksums {
		return r.openFrames(baseURL)
	}
	if remainder := r.formatRemainder(); remainder != "0-" {
		r.request.byteRange = "bytes=" + remainder
	}
	response, err := r.client.openRead(r.ctx, baseURL, &r.request, r.offset) //nolint:bodyclose // Close closes it.
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusPartialContent {
		r.chunkEnd = math.MaxInt64
	}
	r.body = response.Body
	return r.seekToOffset(response)
}

// formatRemainder returns the rest of the range in the syntax of a Range header, without the unit.
func (r *RangeReader) formatRemainder() string {
	if r.chunkEnd < math.MaxInt64 && (r.end == ToEnd || r.end > r.chunkEnd) {
		return fmt.Sprintf("%d-%d", r.offset, r.chunkEnd-1)
	} else if r.end == ToEnd || r.end == r.Info.Size {
		return fmt.Sprintf("%d-", r.offset)
	}
	return fmt.Sprintf("%d-%d", r.offset, r.end-1)
}

// seekToOffset checks the headers of response, and discards what a proxy that ignores Range repeats.
func (r *RangeReader) seekToOffset(response *http.Response) error {
	start, size, err := getBodyPosition(response)
	if err != nil {
		return err
	}
	if start > r.offset {
		return fmt.Errorf("response starts at byte %d, expected byte %d", start, r.offset)
	}
	if err := r.setInfo(size, response.Header); err != nil {
		return err
	}
	if _, err = io.CopyN(io.Discard, response.Body, r.offset-start); errors.Is(err, io.EOF) {
		return ErrRangeNotSatisfiable
	}
	return err
}

// setInfo describes the blob by a response's header, and limits the range to size, which may be -1.
func (r *RangeReader) setInfo(size int64, header http.Header) (err error) {
	if size > blob.MaxSize {
		return fmt.Errorf("response has the size %d, expected at most %d", size, int64(blob.MaxSize))
	}
	if size >= 0 && r.Info.Size >= 0 && size != r.Info.Size {
		return fmt.Errorf("%w: response has the size %d, an earlier one %d", ErrMismatch, size, r.Info.Size)
	}
	r.IsCacheHit = header.Get("X-Cache") == "HIT"
	if r.Info, err = parseInfo(r.Info.ID, max(size, r.Info.Size), header); err != nil {
		return err
	}
	if size >= 0 && (r.end == ToEnd || r.end > size) {
		if r.offset > 0 && r.offset >= size {
			return ErrRangeNotSatisfiable
		}
		r.end = size
	}
	return nil
}

// readBody returns bytes or an error, never both. After an error of the body, the next call opens another.
func (r *RangeReader) readBody(buffer []byte) (int, error) {
	if r.end != ToEnd {
		buffer = buffer[:min(int64(len(buffer)), r.end-r.offset)]
	}
	count, err := r.body.Read(buffer[:min(int64(len(buffer)), r.chunkEnd-r.offset)])
	if r.offset += int64(count); r.offset > blob.MaxSize {
		return 0, fmt.Errorf("response exceeds the largest blob size of %d bytes", int64(blob.MaxSize))
	}
	if err == nil && r.offset < r.chunkEnd {
		return count, nil
	}
	r.closeBody()
	switch {
	case r.offset == r.chunkEnd:
		r.request.silenceBackoff = 0
		r.request.isStreamed = true // The last chunk, too, then begins with its first stripe.
	case err == io.EOF && r.end == ToEnd:
		r.end = r.offset
	case count > 0 || r.offset == r.end:
	case err == io.EOF:
		return 0, networkError{fmt.Errorf("response ended at byte %d, expected %d", r.offset, r.end)}
	case errors.Is(err, frame.ErrChecksum) || errors.Is(err, io.ErrUnexpectedEOF):
		return 0, networkError{err}
	default:
		return 0, err
	}
	return count, nil
}

// getBodyPosition returns the offset of the body in the blob, and the size of the blob or -1.
func getBodyPosition(response *http.Response) (start, totalSize int64, err error) {
	if response.StatusCode != http.StatusPartialContent {
		return 0, response.ContentLength, nil
	}
	var last int64
	header := response.Header.Get("Content-Range")
	_, err = fmt.Sscanf(header, "bytes %d-%d/%d", &start, &last, &totalSize)
	if err != nil || start < 0 || start > last || last >= totalSize {
		return 0, 0, fmt.Errorf("response has the invalid Content-Range %.100q", header)
	}
	return start, totalSize, nil
}

func newReadRequest(method string, id ID, settings options) request {
	return request{
		method: method, id: id, path: cmp.Or(settings.readPath, getBlobPath(id)), needsToken: settings.visibility == Private,
		isStreamed: settings.isStreamed, contentEncoding: settings.contentEncoding,
	}
}

// openReadAt sends a read without the token, which lets a CDN answer from its cache. After a 404 it adds the
// token to r and asks again, since the blob may be private.
func (c *Client) openReadAt(ctx context.Context, baseURL string, r *request) (*http.Response, error) {
	response, err := c.openAttempt(ctx, baseURL, r)
	if !errors.Is(err, ErrNotFound) || r.needsToken || c.config.Token == "" {
		return response, err
	}
	r.needsToken = true
	response, tokenErr := c.openAttempt(ctx, baseURL, r)
	if errors.Is(tokenErr, ErrUnauthorized) {
		return nil, fmt.Errorf("%w; with the token, %w", err, tokenErr)
	}
	return response, tokenErr
}
