package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/vanterra/gimbal/internal/blob"
)

// maxPreallocatedSize limits the memory that Get reserves on the word of a Content-Length.
const maxPreallocatedSize = 64 << 20

// Get returns the verified content of a blob. It holds all of it in memory.
func (c *Client) Get(ctx context.Context, id ID, list ...Option) ([]byte, error) {
	var content bytes.Buffer
	onProgress := applyOptions(list).onProgress
	_, err := c.Stream(ctx, id, &content, WithProgress(func(transferredBytes, totalBytes int64) {
		content.Grow(int(max(min(totalBytes, maxPreallocatedSize)-transferredBytes, 0)))
		onProgress(transferredBytes, totalBytes)
	}))
	if err != nil {
		return nil, err
	}
	return content.Bytes(), nil
}

// Copy writes a blob to destination once all of it is verified, and returns its size. Meanwhile it
// keeps a large blob in a temporary file.
func (c *Client) Copy(ctx context.Context, id ID, destination io.Writer, list ...Option) (int64, error) {
	var content spool
	defer content.close()
	if _, err := c.Stream(ctx, id, &content, list...); err != nil {
		return 0, err
	}
	return content.writeTo(destination)
}

// Stream writes a blob to destination as it arrives, and returns its size. The content is verified
// only at the end: unless the error is nil, the caller must discard what was written.
func (c *Client) Stream(ctx context.Context, id ID, destination io.Writer, list ...Option) (int64, error) {
	transfer := &download{id: id, destination: destination, onProgress: applyOptions(list).onProgress}
	err := c.runDownload(ctx, transfer)
	return transfer.hasher.size, err
}

// download is the state of one transfer across its attempts. It continues at hasher.size.
type download struct {
	id          ID
	destination io.Writer
	hasher      hasher
	onProgress  func(transferredBytes, totalBytes int64)
}

func (c *Client) runDownload(ctx context.Context, d *download) error {
	err := c.retryAttempts(ctx, func(baseURL string) (bool, error) {
		offset := d.hasher.size
		err := c.sendAttempt(ctx, baseURL, request{method: http.MethodGet, path: getBlobPath(d.id), rangeStart: offset}, d.receiveBody)
		if refusal, isRefusal := errors.AsType[*StatusError](err); isRefusal && offset > 0 && refusal.StatusCode == http.StatusRequestedRangeNotSatisfiable {
			err = nil // No byte follows offset. The hash decides whether those before it are the blob.
		}
		return d.hasher.size > offset, err
	})
	if err != nil {
		return fmt.Errorf("get %s: %w", d.id, err)
	}
	if actual := d.hasher.computeID(); actual != d.id {
		return fmt.Errorf("get %s: %w: its %d bytes hash to %s", d.id, ErrMismatch, d.hasher.size, actual)
	}
	return nil
}

func (d *download) receiveBody(response *http.Response) error {
	offset := d.hasher.size
	start, totalSize, err := getBodyPosition(response)
	if err != nil {
		return err
	}
	if start > offset || totalSize > blob.MaxSize {
		return fmt.Errorf("response starts at byte %d of %d, expected byte %d of at most %d", start, totalSize, offset, int64(blob.MaxSize))
	}
	// A proxy may ignore Range.
	if _, err := io.CopyN(io.Discard, response.Body, offset-start); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	d.onProgress(offset, totalSize)
	err = d.hasher.readFrom(readerFunc(func(buffer []byte) (int, error) {
		count, readErr := response.Body.Read(buffer)
		if offset += int64(count); offset > blob.MaxSize {
			return 0, fmt.Errorf("response exceeds the largest blob size of %d bytes", int64(blob.MaxSize))
		}
		if _, err := d.destination.Write(buffer[:count]); err != nil {
			return 0, err
		}
		d.onProgress(offset, totalSize)
		return count, readErr
	}))
	if err == nil && offset < totalSize {
		return networkError{fmt.Errorf("response ended at byte %d of %d", offset, totalSize)}
	}
	return err
}

// getBodyPosition returns the offset of the body in the blob, and the size of the blob or -1.
func getBodyPosition(response *http.Response) (start, totalSize int64, err error) {
	if response.StatusCode != http.StatusPartialContent {
		return 0, response.ContentLength, nil
	}
	var last int64
	header := response.Header.Get("Content-Range")
	if _, err := fmt.Sscanf(header, "bytes %d-%d/%d", &start, &last, &totalSize); err != nil || start < 0 || start > last || last >= totalSize {
		return 0, 0, fmt.Errorf("response has the invalid Content-Range %.100q", header)
	}
	return start, totalSize, nil
}
