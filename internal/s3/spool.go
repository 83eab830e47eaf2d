package s3

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	parts         *partCache
}

func newSpool(ctx context.Context, config Config, cluster *gateways) *spool {
	var descriptorLimit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptorLimit) // After an error it is 0, which disables the cache.
	maxCount := int(min(descriptorLimit.Cur/descriptorFactor, maxCachedPartCount))
	return &spool{ctx, config.SpoolDirectory, config.MaxObjectSize, cluster, &partCache{maxCount: maxCount, getFreeSize: func() int64 {
		usage, _ := vfs.Default.GetDiskUsage(config.SpoolDirectory) // After an error it is 0, which empties the cache.
		return int64(usage.AvailBytes)
	}}}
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

// spoolFile is an unlinked file with the verified body of a request.
type spoolFile struct {
	*os.File
	id       client.ID
	size     int64
	checksum uint32 // CRC-32C
}

// writeContent copies source to the empty file, and sets the other fields of f.
func (f *spoolFile) writeContent(source io.Reader) (_ int64, err error) {
	if f.id, err = client.ComputeID(io.TeeReader(source, io.MultiWriter(f, (*checksumWriter)(&f.checksum)))); err == nil {
		f.size, err = f.Seek(0, io.SeekCurrent)
	}
	return f.size, err
}

// body is the content of a PutObject or UploadPart request.
type body struct {
	io.Reader
	// size is the declared one. That of a POST form is an upper bound.
	size     int64
	checksum catalog.Checksum
	// formMD5 is the field Content-MD5 of a POST form, or empty. versitygw verifies only the header.
	formMD5 string
	// uploadID is set for a part.
	uploadID string
	// prepareUpload, if set, precedes the upload of the received content. Its error ends the request.
	prepareUpload func(client.ID) error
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
	r := getRequest(ctx)
	if r.isSuspended {
		if err := r.admitForm(getAccount(ctx).Access); err != nil {
			r.isBodyUnread = true
			return digest, id, err
		}
	}
	var file *spoolFile
	var memory []byte
	source := io.LimitReader(content, content.size+1)
	if content.size > maxMemoryBodySize {
		file = new(spoolFile)
		if file.File, err = s.createFile(); err != nil {
			return digest, id, err
		}
		defer func() {
			if err == nil && content.uploadID != "" {
				s.parts.addPart(content.uploadID, file)
			} else {
				_ = file.Close() // Its content is no longer needed.
			}
		}()
	} else {
		memory = make([]byte, max(content.size, 0)+1)
	}
	digest, err = computeDigest(content.checksum, func(hashes io.Writer) (size int64, err error) {
		if file != nil {
			defer s.parts.reserveSpace(content.size)()
			return file.writeContent(io.TeeReader(source, hashes))
		}
		byteCount, err := io.ReadFull(io.TeeReader(source, hashes), memory)
		if memory = memory[:byteCount]; err == io.EOF || err == io.ErrUnexpectedEOF {
			err = nil
		}
		return int64(byteCount), err
	})
	if err != nil {
		return digest, id, err
	} else if digest.Size > content.size {
		return digest, id, s3err.GetEntityTooLargeErr(digest.Size, content.size)
	} else if digest.Size < content.size && r.Method() != http.MethodPost {
		return digest, id, errIncompleteBody
	} else if err := verifyContentMD5(digest, content.formMD5); err != nil {
		return digest, id, err
	}
	// A store that has begun is not cancelled: only its result lets the caller delete its reference.
	if r.client.hasLeft() {
		return digest, id, errClientGone
	}
	r.storeTime = time.Now()
	defer r.startKeepAlive(s.ctx, r.storeTime)()
	cluster := s.gateways.getCallerClient(ctx)
	var received *io.SectionReader
	if file != nil {
		id, received = file.id, io.NewSectionReader(file, 0, file.size)
	} else {
		received = io.NewSectionReader(bytes.NewReader(memory), 0, digest.Size)
		id, err = client.ComputeID(bytes.NewReader(memory))
	}
	if err == nil && content.prepareUpload != nil {
		err = content.prepareUpload(id)
	}
	if err == nil {
		_, err = cluster.PutWithID(s.ctx, id, received, options...)
	}
	return digest, id, s.gateways.translateError(err)
}
