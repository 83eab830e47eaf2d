package spool

import (
	"context"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	filePrefix = "spool-"
	// prefixSize is how much of the content is kept for media type detection.
	prefixSize = 4096
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Content is the body of one upload, in memory if it has one stripe and otherwise in an unlinked file.
type Content struct {
	Layout blob.Layout
	// Prefix is the start of the body, for media type detection.
	Prefix []byte

	memory  []byte // from bufferpool, if file is nil
	file    vfs.File
	stripes []*spooledStripe
	groups  []*spooledGroup
	// chargedSize is charged to owner in space until ReleaseCharge. It is 0 for content of one stripe.
	space       *space
	owner       string
	chargedSize int64
	// referenceCount counts the caller of ReadBody and each Retain.
	referenceCount atomic.Int32
	// keptGroup is the first encoding of content of one group, until it is taken.
	keptGroup atomic.Pointer[keptGroup]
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

// ReadBody copies body to a new Content of owner. expectedSize, if positive, is reserved first. The caller must call
// Release and ReleaseCharge.
func (s *Spooler) ReadBody(ctx context.Context, params blob.Params, owner string, body io.Reader, expectedSize int64) (*Content, error) {
	c := &Content{Layout: blob.Layout{Params: params}, space: s.space, owner: owner}
	c.Retain()
	var err error
	if expectedSize > int64(params.GetGroupSize()) {
		if err = s.createFile(c); err == nil {
			err = c.space.raiseCharge(c, expectedSize, true)
		}
	}
	if err == nil {
		err = s.fillContent(ctx, c, body)
	}
	if err != nil {
		c.Release()
		c.ReleaseCharge()
		return nil, err
	}
	return c, nil
}

// createFile does nothing if c has a file.
func (s *Spooler) createFile(c *Content) error {
	if c.file != nil {
		return nil
	}
	path := s.config.FS.PathJoin(s.config.Directory, filePrefix+rand.Text())
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		c.file, err = file, s.config.FS.Remove(path)
	}
	if err != nil {
		return s.reportFileError(err)
	}
	return nil
}

// keepInMemory makes buffer, which is from bufferpool, the whole content.
func (s *Spooler) keepInMemory(c *Content, buffer []byte) {
	c.memory, c.Layout.Size = buffer, int64(len(buffer))
	c.stripes, c.groups = []*spooledStripe{{hash: c.Layout.HashStripe(0, buffer)}}, []*spooledGroup{{}}
	s.config.ReceivedBytes.Add(float64(len(buffer)))
}

// fillContent reads stripes from body while workers hash and write the previous ones, and hash complete groups.
func (s *Spooler) fillContent(ctx context.Context, c *Content, body io.Reader) (err error) {
	workers, ctx := errgroup.WithContext(ctx)
	// The kernel serializes the writes to one file by spinning. Waiting here takes no core.
	var writeMutex sync.Mutex
	var hashers errgroup.Group
	hashers.SetLimit(metadataConcurrency)
	defer func() {
		defer func() { _ = hashers.Wait() }() // They return no errors, and workers.Wait cancels those that wait for memory.
		if writeError := workers.Wait(); writeError != nil {
			err = s.reportFileError(writeError)
		}
	}()
	for isLast := false; !isLast; {
		buffer := bufferpool.Get(c.Layout.StripeSize)
		if buffer, isLast, err = readStripe(body, buffer); err != nil {
			return fmt.Errorf("%w after %d bytes: %w", ErrBody, c.Layout.Size+int64(len(buffer)), err)
		}
		index := len(c.stripes)
		if index == 0 {
			if c.Prefix = slices.Clone(buffer[:min(len(buffer), prefixSize)]); isLast && c.file == nil {
				s.keepInMemory(c, buffer)
				return nil
			} else if err := s.createFile(c); err != nil {
				return err
			}
		} else if len(buffer) == 0 {
			bufferpool.Put(buffer)
			break
		} else if err := c.space.raiseCharge(c, c.Layout.Size+int64(len(buffer)), false); err != nil {
			return err
		}
		if err := s.workerSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		stripe, params, offset := &spooledStripe{}, c.Layout.Params, c.Layout.Size
		c.stripes = append(c.stripes, stripe)
		if index%params.GetStripesPerGroup() == 0 {
			c.groups = append(c.groups, new(spooledGroup))
		}
		group := c.groups[len(c.groups)-1]
		group.writes.Add(1)
		c.Layout.Size += int64(len(buffer))
		s.config.ReceivedBytes.Add(float64(len(buffer)))
		workers.Go(func() error {
			defer group.writes.Done()
			defer s.workerSlots.Release(1)
			defer bufferpool.Put(buffer)
			stripe.hash, stripe.checksum = params.HashStripe(index, buffer), crc32.Checksum(buffer, checksumTable)
			writeMutex.Lock()
			defer writeMutex.Unlock()
			_, err := c.file.WriteAt(buffer, offset)
			return err
		})
		if !isLast && c.Layout.Size%int64(params.GetGroupSize()) == 0 {
			s.startEarlyHash(ctx, &hashers, c)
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

// reportFileError logs err and returns an error for the client, which names no local path.
func (s *Spooler) reportFileError(err error) error {
	s.config.Logger.Error("spool file failed", "error", err)
	return fmt.Errorf("%w: the gateway's spool directory is full or failing", ErrUnavailable)
}

// GetStripeHashes returns the hashes of all stripes, in order.
func (c *Content) GetStripeHashes() []blob.StripeHash {
	hashes := make([]blob.StripeHash, len(c.stripes))
	for index, stripe := range c.stripes {
		hashes[index] = stripe.hash
	}
	return hashes
}

// ReadGroup fills content, of length GetGroupLength(group), and checks it.
func (c *Content) ReadGroup(group int, content []byte) error {
	if c.file == nil {
		copy(content, c.memory)
		return nil
	}
	if count, err := c.file.ReadAt(content, c.Layout.GetGroupOffset(group)); count < len(content) {
		return fmt.Errorf("read group %d: %w", group, err)
	}
	index, _ := c.Layout.GetGroupStripes(group)
	for stripe := range slices.Chunk(content, c.Layout.StripeSize) {
		if crc32.Checksum(stripe, checksumTable) != c.stripes[index].checksum {
			return fmt.Errorf("stripe %d does not match its checksum", index)
		}
		index++
	}
	return nil
}

// OmitSecondaries makes later encodings lean, if the blob can be. It must follow BuildMetadata, which hashes all slivers.
func (c *Content) OmitSecondaries() {
	if c.Layout.CanBeLean() {
		c.dropKeptGroup()
		c.Layout = c.Layout.WithLean(true)
	}
}

// Retain keeps the content until one more Release.
func (c *Content) Retain() { c.referenceCount.Add(1) }

// ReleaseCharge returns the content's share of the space to its owner, although the file may stay open.
func (c *Content) ReleaseCharge() { c.space.releaseCharge(c) }

// Release frees the content at the last call.
func (c *Content) Release() {
	if c.referenceCount.Add(-1) > 0 {
		return
	}
	c.dropKeptGroup()
	if bufferpool.Put(c.memory); c.file != nil {
		_ = c.file.Close() // The content is no longer needed.
	}
}
