package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"os"
	"sync"
	"time"
)

// NoExpiry is the TTL of a blob that never expires.
const NoExpiry time.Duration = math.MaxInt64

// PutBytes stores content. The blob is saved once the call returns its certificate.
func (c *Client) PutBytes(ctx context.Context, content []byte, list ...Option) (*Certificate, error) {
	return c.uploadContent(ctx, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), list)
}

// PutFile stores the content of the file at path.
func (c *Client) PutFile(ctx context.Context, path string, list ...Option) (*Certificate, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return c.Put(ctx, file, list...)
}

// Put stores the rest of content. Anything but a regular file is buffered first, in a temporary file
// if it is large, so that the upload can be retried. If ctx ends, one Read of content may still be
// in progress after Put returns.
func (c *Client) Put(ctx context.Context, content io.Reader, list ...Option) (*Certificate, error) {
	if section, isFile := getFileSection(content); isFile {
		return c.uploadContent(ctx, section, list)
	}
	var buffered spool
	copyResult := make(chan error)
	go func() {
		_, err := io.Copy(&buffered, bindContext(ctx, content))
		select {
		case copyResult <- err:
		case <-ctx.Done():
			buffered.close()
		}
	}()
	// A read from a pipe or a terminal may block for ever, and cannot be interrupted.
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case err := <-copyResult:
		defer buffered.close()
		if err != nil {
			return nil, err
		}
	}
	return c.uploadContent(ctx, buffered.getContent(), list)
}

// getFileSection returns the unread part of a regular file. It declines a file of one page or
// less, because the sizes that /proc and /sys report are not those of the content.
func getFileSection(content io.Reader) (*io.SectionReader, bool) {
	file, isFile := content.(*os.File)
	if !isFile {
		return nil, false
	}
	info, statErr := file.Stat()
	offset, seekErr := file.Seek(0, io.SeekCurrent)
	if statErr != nil || seekErr != nil || !info.Mode().IsRegular() || info.Size()-offset <= int64(os.Getpagesize()) {
		return nil, false
	}
	return io.NewSectionReader(file, offset, info.Size()-offset), true
}

// uploadContent hashes content while it sends it, and requires a certificate for that hash.
func (c *Client) uploadContent(ctx context.Context, content *io.SectionReader, list []Option) (*Certificate, error) {
	settings, path := applyOptions(list), "/v1/blobs"
	if settings.ttl != NoExpiry {
		query, err := formatTTLQuery(settings.ttl)
		if err != nil {
			return nil, err
		}
		path += query
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var id ID
	var hashErr error
	var hashing sync.WaitGroup
	hashing.Go(func() { id, hashErr = ComputeID(bindContext(ctx, io.NewSectionReader(content, 0, content.Size()))) })
	certificate, err := c.requestCertificate(ctx, request{
		method: http.MethodPut, path: path, body: content,
		onSent: func(sentBytes int64) { settings.onProgress(sentBytes, content.Size()) },
	})
	if err != nil {
		cancel()
	}
	hashing.Wait()
	if err := cmp.Or(err, hashErr); err != nil {
		return nil, err
	}
	if certificate.ID != id || certificate.Size != content.Size() {
		return nil, fmt.Errorf("%w: the gateway stored %s, but the content hashes to %s; it may have changed during the upload", ErrMismatch, certificate.ID, id)
	}
	return certificate, nil
}

func formatTTLQuery(ttl time.Duration) (string, error) {
	if ttl == NoExpiry {
		return "?ttl=none", nil
	}
	if ttl < time.Second {
		return "", fmt.Errorf("ttl is %v, expected at least 1s", ttl)
	}
	return "?ttl=" + url.QueryEscape(ttl.String()), nil
}

// bindContext returns a reader that fails between reads once ctx has ended.
func bindContext(ctx context.Context, source io.Reader) io.Reader {
	return readerFunc(func(buffer []byte) (int, error) {
		if err := context.Cause(ctx); err != nil {
			return 0, err
		}
		return source.Read(buffer)
	})
}
