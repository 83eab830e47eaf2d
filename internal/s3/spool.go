package s3

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/bufferpool"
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

// spool receives content completely before it stores it in the cluster.
type spool struct {
	ctx           context.Context
	directory     string
	maxObjectSize int64
	gateways      *gateways
}

// createFile returns a file without a name, so that a crash frees its space.
func (s *spool) createFile() (*os.File, error) {
	// The directory always looks empty, so a cleanup may have removed it. CreateTemp reports a failure.
	_ = os.MkdirAll(s.directory, 0o700)
	file, err := os.CreateTemp(s.directory, "")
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
	// formMD5 is the field Content-MD5 of a POST form, or empty. versitygw verifies only the header.
	formMD5 string
}

// Read reports a failure of the client's connection as the client's error.
func (b body) Read(buffer []byte) (int, error) {
	byteCount, err := b.Reader.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return byteCount, errRequestTimeout
	} else if response, isResponse := errors.AsType[s3err.S3Error](err); isResponse {
		return byteCount, response
	} else if err != nil && err != io.EOF {
		return byteCount, errIncompleteBody
	}
	return byteCount, err
}

// requireFinalChunk makes a signed aws-chunked body fail if it ends before its final chunk. versitygw's decoder stops
// at that chunk, but also takes the end of its input for success, with the last data chunk unverified.
func (r *request) requireFinalChunk() {
	if stream, hasBody := utils.ContextKeyBodyStream.Get(r.Ctx).(io.Reader); hasBody &&
		strings.HasPrefix(r.Get("X-Amz-Content-Sha256"), "STREAMING-AWS4-") {
		utils.ContextKeyBodyReader.Set(r.Ctx, signedChunkInput{stream})
	}
}

type signedChunkInput struct{ io.Reader }

func (s signedChunkInput) Read(buffer []byte) (int, error) {
	byteCount, err := s.Reader.Read(buffer)
	if err != io.EOF && !errors.Is(err, io.ErrUnexpectedEOF) {
		return byteCount, err
	} else if byteCount > 0 {
		return byteCount, nil
	}
	return 0, errIncompleteBody
}

// storeBody receives and verifies all of content before it sends any to the cluster, with options.
func (s *spool) storeBody(
	ctx context.Context, content body, options ...client.Option,
) (digest catalog.Digest, id client.ID, err error) {
	if content.size > s.maxObjectSize {
		return digest, id, s3err.GetEntityTooLargeErr(content.size, s.maxObjectSize)
	}
	var (
		memory      bytes.Buffer
		destination io.Writer = &memory
		file        *os.File
	)
	if content.size > maxMemoryBodySize {
		if file, err = s.createFile(); err != nil {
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
	} else if digest.Size < content.size && getRequest(ctx).Method() != http.MethodPost {
		return digest, id, errIncompleteBody
	} else if err := verifyContentMD5(digest, content.formMD5); err != nil {
		return digest, id, err
	}
	defer getRequest(ctx).startKeepAlive(s.ctx, time.Now())()
	cluster := s.gateways.getCallerClient(ctx)
	var certificate *client.Certificate
	if file == nil {
		certificate, err = cluster.PutBytes(s.ctx, memory.Bytes(), options...)
	} else if _, err = file.Seek(0, io.SeekStart); err == nil {
		certificate, err = cluster.Put(s.ctx, file, options...)
	}
	if err != nil {
		return digest, id, s.gateways.translateError(err)
	}
	return digest, certificate.ID, nil
}
