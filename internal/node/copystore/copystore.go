// Package copystore keeps a node's whole copies of small blobs, one file each. Gateways verify a copy, and the node can
// recompute it, so nothing here is synced or checksummed, and the file system is the only index.
package copystore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/disk"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

const (
	fileVersion = 1
	// A file has its version, the length of its lease and the lease, padded to HeaderSize, and then the content.
	leaseOffset = 3
	// HeaderSize is the offset of the content.
	HeaderSize = (leaseOffset + lease.MaxSize + 511) / 512 * 512
)

// ErrDamaged means that a file has an unknown version, or the wrong length.
var ErrDamaged = errors.New("damaged copy")

// Store is safe for concurrent use.
type Store struct {
	fs        vfs.FS
	opener    disk.Opener
	directory string
	params    blob.Params
}

// New returns the store in directory, which the first write creates.
func New(fs vfs.FS, directory string, params blob.Params) *Store {
	return &Store{fs: fs, opener: disk.Opener{FS: fs}, directory: directory, params: params}
}

func (s *Store) getDirectory(partition int) string {
	return s.directory + "/" + strconv.Itoa(partition)
}

func (s *Store) getPath(id blob.ID) string {
	return s.getDirectory(s.params.GetPartition(id)) + "/" + id.String()
}

func encodeHeader(sealedLease []byte) ([]byte, error) {
	if len(sealedLease) > lease.MaxSize {
		return nil, fmt.Errorf("the lease has %d bytes, expected at most %d", len(sealedLease), lease.MaxSize)
	}
	header := make([]byte, HeaderSize)
	header[0] = fileVersion
	binary.BigEndian.PutUint16(header[1:], uint16(len(sealedLease)))
	copy(header[leaseOffset:], sealedLease)
	return header, nil
}

// parseHeader returns the lease, which aliases header.
func parseHeader(header []byte) ([]byte, error) {
	leaseSize := int(binary.BigEndian.Uint16(header[1:]))
	if header[0] != fileVersion || leaseSize > lease.MaxSize {
		return nil, fmt.Errorf("%w: it has version %d and a lease of %d bytes", ErrDamaged, header[0], leaseSize)
	}
	return header[leaseOffset:][:leaseSize], nil
}

// WriteCopy adds or replaces the copy of blob id.
func (s *Store) WriteCopy(id blob.ID, sealedLease, content []byte) error {
	header, err := encodeHeader(sealedLease)
	if err != nil {
		return err
	}
	if err := s.fs.MkdirAll(s.getDirectory(s.params.GetPartition(id)), 0o700); err != nil {
		return err
	}
	temporaryPath := s.getPath(id) + "." + strconv.FormatUint(rand.Uint64(), 36)
	file, err := s.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(header); err == nil {
		_, err = file.Write(content)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = s.fs.Rename(temporaryPath, s.getPath(id))
	}
	if err != nil {
		_ = s.fs.Remove(temporaryPath) // RemoveCopies finds it otherwise.
	}
	return err
}

// Copy is a part of a whole copy. Its slices lie in Buffer, which is from bufferpool.
type Copy struct{ Buffer, Lease, Content []byte }

// ReadCopy returns the lease of blob id, and length bytes of its content from offset.
func (s *Store) ReadCopy(id blob.ID, offset int64, length int) (Copy, error) {
	file, err := s.opener.OpenFile(s.getPath(id))
	if err != nil {
		return Copy{}, err
	}
	defer file.Close()
	buffer := bufferpool.Get(HeaderSize + length)
	if offset == 0 {
		_, err = file.ReadAt(buffer, 0)
	} else if _, err = file.ReadAt(buffer[:HeaderSize], 0); err == nil {
		_, err = file.ReadAt(buffer[HeaderSize:], HeaderSize+offset)
	}
	found := Copy{Buffer: buffer, Content: buffer[HeaderSize:]}
	if err == nil {
		found.Lease, err = parseHeader(buffer)
	}
	if err != nil {
		bufferpool.Put(buffer)
		return Copy{}, err
	}
	return found, nil
}

// ReadLease returns the lease of the copy of blob id, which may be empty. Its error wraps fs.ErrNotExist if there is no
// copy, and ErrDamaged if that cannot have size bytes of content.
func (s *Store) ReadLease(id blob.ID, size int64) ([]byte, error) {
	file, err := s.fs.Open(s.getPath(id))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() != HeaderSize+size {
		return nil, fmt.Errorf("%w: it has %d bytes, expected %d", ErrDamaged, info.Size(), HeaderSize+size)
	}
	header := make([]byte, HeaderSize)
	if _, err := file.ReadAt(header, 0); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return parseHeader(header)
}

// WriteLease replaces the lease of an existing copy in its file. A torn write or a concurrent read only fails the lease's MAC.
func (s *Store) WriteLease(id blob.ID, sealedLease []byte) error {
	header, err := encodeHeader(sealedLease)
	if err != nil {
		return err
	}
	// OpenReadWrite creates a missing file. One that a concurrent removal leaves has no content, and the sweep finds it.
	if _, err := s.fs.Stat(s.getPath(id)); err != nil {
		return err
	}
	file, err := s.fs.OpenReadWrite(s.getPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(header, 0)
	return errors.Join(err, file.Close())
}

// RemoveCopy removes the copy of blob id, if it can.
func (s *Store) RemoveCopy(id blob.ID) { _ = s.fs.Remove(s.getPath(id)) }

// RemoveCopies removes the copies of partition that isKept rejects, and unfinished files.
func (s *Store) RemoveCopies(partition int, isKept func(blob.ID) bool) {
	directory := s.getDirectory(partition)
	names, _ := s.fs.List(directory)
	for _, name := range names {
		if id, err := blob.ParseID(name); err != nil || !isKept(id) {
			_ = s.fs.Remove(directory + "/" + name)
		}
	}
}
