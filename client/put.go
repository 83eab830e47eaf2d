package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
)

// PutBytes stores content. The blob is saved once the call returns its certificate.
func (c *Client) PutBytes(ctx context.Context, content []byte, list ...Option) (*Certificate, error) {
	return c.uploadContent(ctx, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), list)
}

// PutFile stores the content of the file at path.
func (c *Client) PutFile(ctx context.Context, path string, list ...Option) (*Certificate, error) {
	return c.putListedFile(ctx, path, nil, list)
}

// Put stores the rest of content. Anything but a regular file is buffered first, in a temporary file
// if it is large, so that the upload can be retried. If ctx ends, one Read of content may still be
// in progress after Put returns.
func (c *Client) Put(ctx context.Context, content io.Reader, list ...Option) (*Certificate, error) {
	if section, isFile := getFileSection(content); isFile {
		return c.uploadContent(ctx, section, list)
	}
	buffered, err := callUntilCancelled(ctx, func() (*spool, error) {
		buffered := new(spool)
		_, err := io.Copy(buffered, bindContext(ctx, content))
		if err != nil {
			_ = buffered.Close()
		}
		return buffered, err
	})
	if err != nil {
		return nil, err
	}
	defer buffered.Close()
	return c.uploadContent(ctx, buffered.getContent(), list)
}

// PutWithID stores content that the caller has hashed to id, without buffering it or hashing it again. It fails with
// ErrMismatch if the gateway has stored another blob.
func (c *Client) PutWithID(ctx context.Context, id ID, content *io.SectionReader, list ...Option) (*Certificate, error) {
	return c.uploadContent(ctx, content, append(slices.Clip(list), func(o *options) { o.contentID = &id }))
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
	return io.NewSectionReader(fixedSizeFile{file}, offset, info.Size()-offset), true
}

// fixedSizeFile is read only below the size that it had at first, so io.EOF means that it was truncated.
type fixedSizeFile struct{ *os.File }

func (f fixedSizeFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if err == io.EOF {
		err = &os.PathError{Op: "read", Path: f.Name(), Err: io.ErrUnexpectedEOF}
	}
	return count, err
}

// uploadContent hashes content while it sends it, and requires a certificate for that hash.
func (c *Client) uploadContent(ctx context.Context, content *io.SectionReader, list []Option) (_ *Certificate, err error) {
	settings := applyOptions(list)
	settings.group.startUpload()
	defer func() {
		_, isNetwork := errors.AsType[networkError](err)
		settings.group.finishUpload(isNetwork || errors.Is(err, ErrUnavailable))
	}()
	query, err := buildUploadQuery(settings)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	computeID := sync.OnceValues(func() (ID, error) {
		if settings.contentID != nil {
			return *settings.contentID, nil
		}
		return ComputeID(bindContext(ctx, io.NewSectionReader(content, 0, content.Size())))
	})
	var hashing sync.WaitGroup
	hashing.Go(func() { _, _ = computeID() })
	defer hashing.Wait()
	defer cancel()

	upload := request{
		method: http.MethodPut, path: "/v1/blobs", query: query, needsToken: true,
		body:  &uploadBody{content: content, onSent: func(sentBytes int64) { settings.onProgress(sentBytes, content.Size()) }},
		group: settings.group,
	}
	if settings.sendsContentID {
		upload.path = getBlobPath(*settings.contentID)
	}
	if settings.deduplicates {
		id, err := computeID()
		if err != nil {
			return nil, err
		}
		r := newBlobRequest(http.MethodPost, id, "/references", query)
		r.isOptional, r.onOvertaken = true, func() { upload.isIndeterminate = true }
		r.verifiedContent = content
		certificate, err := c.certifyBlob(ctx, id, r, settings)
		if err == nil {
			settings.onProgress(content.Size(), content.Size())
			return certificate, nil
		}
		if errors.Is(err, ErrIndeterminate) {
			return nil, err // The upload could undo the write that followed the POST.
		}
		// The upload follows any other failure, since it also restores a blob that has lost slivers.
		_ = upload.classifyWriteError(err) // It sets isIndeterminate if the POST may have taken effect.
	}
	certificate, err := c.requestCertificate(ctx, upload, settings)
	if err != nil {
		return nil, err
	}
	id, err := computeID()
	if err != nil {
		return nil, err
	}
	if certificate.ID != id || certificate.Size != content.Size() {
		return nil, fmt.Errorf("%w: the gateway stored %s, but the content hashes to %s; it may have changed",
			ErrMismatch, certificate.ID, id)
	}
	return certificate, nil
}
