// Package frame encodes a range of a blob so that its receiver detects corruption in transit before it uses a byte.
//
// A frame is MaxContentSize bytes of the range, or the remainder, followed by a big-endian CRC-32C. That covers the blob
// ID, the blob's size and the range's offset as big-endian 64-bit integers, and all content of the range so far.
package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash"
	"hash/crc32"
	"io"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// MaxContentSize is the size of the content of every frame but the last.
	MaxContentSize = 256 << 10
	// BlobSizeHeader is the response header that has Range.BlobSize.
	BlobSizeHeader = "X-Blob-Size"
)

// ErrChecksum means that a frame is corrupted, or belongs to another range.
var ErrChecksum = errors.New("a frame does not match its checksum")

// Range is Length bytes from Offset of the blob with ID.
type Range struct {
	ID                       blob.ID
	BlobSize, Offset, Length int64
}

// GetEncodedSize returns the size of all frames of r.
func (r Range) GetEncodedSize() int64 {
	return r.Length + (r.Length+MaxContentSize-1)/MaxContentSize*crc32.Size
}

func (r Range) newChecksum() hash.Hash {
	checksum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	checksum.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(r.ID[:], uint64(r.BlobSize)), uint64(r.Offset)))
	return checksum
}

// Encoder inserts the checksums into the content of a range.
type Encoder struct {
	destination         io.Writer
	checksum            hash.Hash
	writtenSize, length int64
}

// NewEncoder returns an encoder that writes the checksums of r to destination.
func NewEncoder(destination io.Writer, r Range) *Encoder {
	return &Encoder{destination: destination, checksum: r.newChecksum(), length: r.Length}
}

// EncodeContent encodes the next bytes of the range. writeContent must write its slice of content to the destination,
// which it can do without a copy.
func (e *Encoder) EncodeContent(content []byte, writeContent func([]byte) error) error {
	for len(content) > 0 {
		size := min(len(content), MaxContentSize-int(e.writtenSize%MaxContentSize))
		e.checksum.Write(content[:size])
		if err := writeContent(content[:size]); err != nil {
			return err
		}
		content, e.writtenSize = content[size:], e.writtenSize+int64(size)
		if e.writtenSize%MaxContentSize == 0 || e.writtenSize == e.length {
			if _, err := e.destination.Write(e.checksum.Sum(nil)); err != nil {
				return err
			}
		}
	}
	return nil
}

type decoder struct {
	source        io.ReadCloser
	checksum      hash.Hash
	remainingSize int64
	trailer       [crc32.Size]byte
	// buffer is nil until a Read has no room for a whole frame.
	buffer, verified []byte
}

// NewDecoder returns the content of r from the frames in source, each once it is verified. Its Close closes source, and
// must not be concurrent with Read.
func NewDecoder(source io.ReadCloser, r Range) io.ReadCloser {
	return &decoder{source: source, checksum: r.newChecksum(), remainingSize: r.Length}
}

func (d *decoder) Read(buffer []byte) (_ int, err error) {
	if len(d.verified) == 0 {
		size := int(min(d.remainingSize, MaxContentSize))
		if size <= len(buffer) {
			content, err := d.readFrame(buffer[:size])
			return len(content), err
		}
		if d.buffer == nil {
			d.buffer = bufferpool.Get(size)
		}
		if d.verified, err = d.readFrame(d.buffer[:size]); err != nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, d.verified)
	d.verified = d.verified[byteCount:]
	return byteCount, nil
}

// readFrame fills content, which has the size of the next frame's, and returns it if it is verified.
func (d *decoder) readFrame(content []byte) ([]byte, error) {
	if len(content) == 0 {
		return nil, io.EOF
	}
	for _, part := range [][]byte{content, d.trailer[:]} {
		if _, err := io.ReadFull(d.source, part); err == io.EOF {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, err
		}
	}
	if d.checksum.Write(content); !bytes.Equal(d.checksum.Sum(nil), d.trailer[:]) {
		return nil, ErrChecksum
	}
	d.remainingSize -= int64(len(content))
	return content, nil
}

func (d *decoder) Close() error {
	bufferpool.Put(d.buffer)
	d.buffer, d.verified, d.remainingSize = nil, nil, 0
	return d.source.Close()
}
