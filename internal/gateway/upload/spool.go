package upload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	spoolFilePrefix = "spool-"
	// prefixSize is how much of the content is kept for media type detection.
	prefixSize = 4096
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// spool is the content of one upload in an unlinked file.
type spool struct {
	file    vfs.File
	layout  blob.Layout
	prefix  []byte
	stripes []*spooledStripe
	groups  []*spooledGroup
	// chargedSize is charged to owner in space until Put returns. It is 0 for content of one stripe.
	space       *spoolSpace
	owner       string
	chargedSize int64
	// referenceCount counts Put and each write that is still sending.
	referenceCount atomic.Int32
}

type spooledStripe struct {
	hash blob.StripeHash
	// checksum detects corruption of the file, which would otherwise be encoded and certified.
	checksum uint32
}

type spooledGroup struct {
	writes sync.WaitGroup   // of its stripes
	hashes blob.GroupHashes // nil until they are computed
}

func prepareSpoolDirectory(fs vfs.FS, directory string) error {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	names, err := fs.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, spoolFilePrefix) {
			err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
		}
	}
	return err
}

// spoolBody copies the body of request to a new spool, which the caller must release, as well as its charge.
func (u *Uploader) spoolBody(ctx context.Context, params blob.Params, request PutRequest) (*spool, error) {
	path := u.config.FS.PathJoin(u.config.SpoolDirectory, spoolFilePrefix+rand.Text())
	file, err := u.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, u.reportSpoolError(err)
	}
	s := &spool{file: file, layout: blob.Layout{Params: params}, space: u.spoolSpace, owner: request.Reference.Owner}
	s.retain()
	if err = u.config.FS.Remove(path); err != nil {
		err = u.reportSpoolError(err)
	} else if request.ExpectedSize > int64(params.GetGroupSize()) {
		err = s.space.chargeSpool(s, request.ExpectedSize, true)
	}
	if err == nil {
		err = u.fillSpool(ctx, s, request.Body)
	}
	if err != nil {
		s.release()
		s.space.releaseCharge(s)
		return nil, err
	}
	return s, nil
}

// fillSpool reads stripes from body while workers hash and write the previous ones, and hash complete groups.
func (u *Uploader) fillSpool(ctx context.Context, s *spool, body io.Reader) (err error) {
	workers, ctx := errgroup.WithContext(ctx)
	// The kernel serializes the writes to one file by spinning. Waiting here takes no core.
	var writeMutex sync.Mutex
	var hashers errgroup.Group
	hashers.SetLimit(metadataConcurrency)
	defer func() {
		defer func() { _ = hashers.Wait() }() // They return no errors, and workers.Wait cancels those that wait for memory.
		if writeError := workers.Wait(); writeError != nil {
			err = u.reportSpoolError(writeError)
		}
	}()
	for isLast := false; !isLast; {
		buffer := bufferpool.Get(s.layout.StripeSize)
		if buffer, isLast, err = readStripe(body, buffer); err != nil {
			return fmt.Errorf("%w after %d bytes: %w", ErrBody, s.layout.Size+int64(len(buffer)), err)
		}
		index := len(s.stripes)
		if index == 0 {
			s.prefix = slices.Clone(buffer[:min(len(buffer), prefixSize)])
		} else if len(buffer) == 0 {
			bufferpool.Put(buffer)
			break
		} else if err := s.space.chargeSpool(s, s.layout.Size+int64(len(buffer)), false); err != nil {
			return err
		}
		if err := u.workerSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		stripe, params, offset := &spooledStripe{}, s.layout.Params, s.layout.Size
		s.stripes = append(s.stripes, stripe)
		if index%params.GetStripesPerGroup() == 0 {
			s.groups = append(s.groups, new(spooledGroup))
		}
		group := s.groups[len(s.groups)-1]
		group.writes.Add(1)
		s.layout.Size += int64(len(buffer))
		u.metrics.receivedBytes.Add(float64(len(buffer)))
		workers.Go(func() error {
			defer group.writes.Done()
			defer u.workerSlots.Release(1)
			defer bufferpool.Put(buffer)
			stripe.hash, stripe.checksum = params.HashStripe(index, buffer), crc32.Checksum(buffer, checksumTable)
			writeMutex.Lock()
			defer writeMutex.Unlock()
			_, err := s.file.WriteAt(buffer, offset)
			return err
		})
		if !isLast && s.layout.Size%int64(params.GetGroupSize()) == 0 {
			u.startEarlyHash(ctx, &hashers, s)
		}
	}
	return nil
}

// readStripe fills buffer. Unlike io.ReadFull, it keeps the end of the body apart from the
// io.ErrUnexpectedEOF of a truncated one.
func readStripe(body io.Reader, buffer []byte) (stripe []byte, isLast bool, err error) {
	length := 0
	for length < len(buffer) && err == nil {
		var count int
		count, err = body.Read(buffer[length:])
		length += count
	}
	if err == io.EOF {
		return buffer[:length], true, nil
	}
	return buffer[:length], false, err
}

// reportSpoolError logs err and returns an error for the client, which names no local path.
func (u *Uploader) reportSpoolError(err error) error {
	u.config.Logger.Error("spool file failed", "error", err)
	return fmt.Errorf("%w: the gateway's spool directory is full or failing", ErrUnavailable)
}

func (s *spool) getStripeHashes() []blob.StripeHash {
	hashes := make([]blob.StripeHash, len(s.stripes))
	for index, stripe := range s.stripes {
		hashes[index] = stripe.hash
	}
	return hashes
}

// readGroup fills content, of length GetGroupLength(group), and checks it.
func (s *spool) readGroup(group int, content []byte) error {
	if count, err := s.file.ReadAt(content, s.layout.GetGroupOffset(group)); count < len(content) {
		return fmt.Errorf("read group %d: %w", group, err)
	}
	index, _ := s.layout.GetGroupStripes(group)
	for stripe := range slices.Chunk(content, s.layout.StripeSize) {
		if crc32.Checksum(stripe, checksumTable) != s.stripes[index].checksum {
			return fmt.Errorf("stripe %d does not match its checksum", index)
		}
		index++
	}
	return nil
}

func (s *spool) retain() { s.referenceCount.Add(1) }

func (s *spool) release() {
	if s.referenceCount.Add(-1) == 0 {
		_ = s.file.Close() // The content is no longer needed.
	}
}
