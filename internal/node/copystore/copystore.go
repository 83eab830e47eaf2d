// Package copystore keeps a node's whole copies of small blobs, one file each. Gateways verify a copy and can
// recompute it, so nothing here is synced, checksummed or handed over, and the file system is the only index.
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
	// A file has its version, the length of its lease and the lease, padded to headerSize, and then the content.
	leaseOffset = 3
	headerSize  = (leaseOffset + lease.MaxSize + 511) / 512 * 512
)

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

// WriteCopy adds or replaces the copy of blob id.
func (s *Store) WriteCopy(id blob.ID, sealedLease, content []byte) error {
	if len(sealedLease) > lease.MaxSize {
		return fmt.Errorf("the lease has %d bytes, expected at most %d", len(sealedLease), lease.MaxSize)
	}
	if err := s.fs.MkdirAll(s.getDirectory(s.params.GetPartition(id)), 0o700); err != nil {
		return err
	}
	temporaryPath := s.getPath(id) + "." + strconv.FormatUint(rand.Uint64(), 36)
	file, err := s.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	header := make([]byte, headerSize)
	copy(binary.BigEndian.AppendUint16(append(header[:0], fileVersion), uint16(len(sealedLease)))[leaseOffset:headerSize], sealedLease)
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
	buffer := bufferpool.Get(headerSize + length)
	if offset == 0 {
		_, err = file.ReadAt(buffer, 0)
	} else if _, err = file.ReadAt(buffer[:headerSize], 0); err == nil {
		_, err = file.ReadAt(buffer[headerSize:], headerSize+offset)
	}
	leaseSize := int(binary.BigEndian.Uint16(buffer[1:]))
	if err == nil && (buffer[0] != fileVersion || leaseSize > lease.MaxSize) {
		err = fmt.Errorf("the copy of blob %s has version %d and a lease of %d bytes", id, buffer[0], leaseSize)
	}
	if err != nil {
		bufferpool.Put(buffer)
		return Copy{}, err
	}
	return Copy{Buffer: buffer, Lease: buffer[leaseOffset:][:leaseSize], Content: buffer[headerSize:]}, nil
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
