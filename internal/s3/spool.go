package s3

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"

	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/bufferpool"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	// maxMemoryBodySize is the largest body that is not spooled to a file.
	maxMemoryBodySize = 512 << 10
	copyBufferSize    = 256 << 10
)

func copyContent(destination io.Writer, source io.Reader) (int64, error) {
	buffer := bufferpool.Get(copyBufferSize)
	defer bufferpool.Put(buffer)
	// The wrappers hide ReadFrom and WriteTo, whose buffers are smaller.
	return io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, buffer)
}

// createSpoolFile returns a file without a name, so that a crash frees its space.
func (b *backend) createSpoolFile() (*os.File, error) {
	file, err := os.CreateTemp(b.SpoolDirectory, "")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// body is the content of a PutObject or UploadPart request.
type body struct {
	io.Reader
	// size is the declared one. That of a POST form is an upper bound.
	size     int64
	checksum catalog.Checksum
}

// Read reports a failure of the client's connection as the client's error.
func (b body) Read(buffer []byte) (int, error) {
	byteCount, err := b.Reader.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return byteCount, errRequestTimeout
	} else if response, isResponse := errors.AsType[s3err.S3Error](err); isResponse {
		return byteCount, response
	} else if err != nil && err != io.EOF {
		return byteCount, s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return byteCount, err
}

// storeBody receives and verifies all of content before it sends any to the cluster, with options.
func (b *backend) storeBody(
	ctx context.Context, content body, options ...client.Option,
) (digest catalog.Digest, id client.ID, err error) {
	if getRequest(ctx).Query("x-amz-copy-source") != "" {
		// versitygw has taken this copy for an upload, whose empty body would replace the object.
		return digest, id, newNotImplementedError("x-amz-copy-source must be a header, not a query parameter.")
	} else if content.size > b.MaxObjectSize {
		return digest, id, s3err.GetEntityTooLargeErr(content.size, b.MaxObjectSize)
	}
	var (
		memory      bytes.Buffer
		destination io.Writer = &memory
		file        *os.File
	)
	if content.size > maxMemoryBodySize {
		if file, err = b.createSpoolFile(); err != nil {
			return digest, id, err
		}
		defer file.Close()
		destination = file
	} else {
		memory.Grow(int(max(content.size, 0)))
	}
	if digest, err = computeDigest(destination, io.LimitReader(content, content.size+1), content.checksum); err != nil {
		return digest, id, err
	} else if digest.Size > content.size {
		return digest, id, s3err.GetEntityTooLargeErr(digest.Size, content.size)
	}
	var certificate *client.Certificate
	if file == nil {
		certificate, err = b.getClient(ctx).PutBytes(b.ctx, memory.Bytes(), options...)
	} else if _, err = file.Seek(0, io.SeekStart); err == nil {
		certificate, err = b.getClient(ctx).Put(b.ctx, file, options...)
	}
	if err != nil {
		return digest, id, b.translateGatewayError(err)
	}
	return digest, certificate.ID, nil
}
