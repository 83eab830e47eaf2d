package spool

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/crc32c"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	filePrefix = "spool-"
	// prefixSize is how much of the content is kept for media type detection.
	prefixSize = 4096
)

// Content is the body of one upload, in memory if it has one stripe or fits the Spooler's bodyMemory, and otherwise in
// an unlinked file.
type Content struct {
	Layout blob.Layout
	// Prefix is the start of the body, for media type detection.
	Prefix []byte

	file    *diskFile // nil if all stripes are in memory
	stripes []*spooledStripe
	groups  []*spooledGroup
	spooler *Spooler
	// memorySize is charged to spooler.bodyMemory. The stripes below that offset are in memory.
	memorySize int64
	// chargedSize is charged to owner in spooler.space until ReleaseCharge. It is 0 for content in memory.
	owner       string
	chargedSize int64
	// referenceCount counts the caller of ReadBody and each Retain.
	referenceCount atomic.Int32
	// keptGroup is the first encoding of content of one group, until it is taken.
	keptGroup atomic.Pointer[keptGroup]
}

type spooledStripe struct {
	hash   blob.StripeHash
	memory []byte // from bufferpool, or nil if the stripe is in the file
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
	c := &Content{Layout: blob.Layout{Params: params}, spooler: s, owner: owner}
	c.Retain()
	var err error
	if expectedSize > int64(params.StripeSize) && expectedSize <= maxMemoryBodySize && s.bodyMemory.TryAcquire(expectedSize) {
		c.memorySize = expectedSize
	} else if expectedSize > int64(params.GetGroupSize()) {
		if err = s.createFile(c); err == nil {
			err = s.space.raiseCharge(c, expectedSize, true)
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
	var err error
	if c.file, err = s.disk.createFile(s.config.FS.PathJoin(s.config.Directory, filePrefix+rand.Text())); err != nil {
		return s.reportFileError(err)
	}
	return nil
}

// keepInMemory makes buffer, which is from bufferpool, the whole content.
func (s *Spooler) keepInMemory(c *Content, buffer []byte) {
	c.Layout.Size = int64(len(buffer))
	c.stripes, c.groups = []*spooledStripe{{hash: c.Layout.HashStripe(0, buffer), memory: buffer}}, []*spooledGroup{{}}
	s.config.ReceivedBytes.Add(float64(len(buffer)))
}

// fillContent reads stripes from body while workers hash and write the previous ones, and hash complete groups.
func (s *Spooler) fillContent(ctx context.Context, c *Content, body io.Reader) (err error) {
	workers, ctx := errgroup.WithContext(ctx)
	// The kernel serializes the writes to one file by spinning. Waiting here takes no core.
	writeTurn := make(chan struct{}, 1)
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
		if buffer, isLast, err = receiveStripe(body, buffer); err != nil {
			return fmt.Errorf("%w after %d bytes: %w", ErrBody, c.Layout.Size+int64(len(buffer)), err)
		}
		index := len(c.stripes)
		if index == 0 {
			if c.Prefix = slices.Clone(buffer[:min(len(buffer), prefixSize)]); isLast && c.file == nil {
				s.keepInMemory(c, buffer)
				return nil
			}
		} else if len(buffer) == 0 {
			bufferpool.Put(buffer)
			break
		}
		stripe, params, offset := &spooledStripe{}, c.Layout.Params, c.Layout.Size
		slots := s.fileWorkerSlots
		if endOffset := offset + int64(len(buffer)); endOffset <= c.memorySize {
			stripe.memory, slots = buffer, s.memoryWorkerSlots
		} else if err := s.createFile(c); err != nil {
			return err
		} else if err := s.space.raiseCharge(c, endOffset, false); err != nil {
			return err
		}
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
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
			defer slots.Release(1)
			if stripe.hash = params.HashStripe(index, buffer); stripe.memory != nil {
				return nil
			}
			stripe.checksum = crc32c.Update(0, buffer)
			writeTurn <- struct{}{}
			defer func() { <-writeTurn }()
			return c.file.writeBuffer(buffer, offset)
		})
		if !isLast && c.Layout.Size%int64(params.GetGroupSize()) == 0 {
			s.startEarlyHash(ctx, &hashers, c)
		}
	}
	return nil
}

// receiveStripe fills buffer. Unlike io.ReadFull, it keeps the end of the body apart from the
// io.ErrUnexpectedEOF of a truncated one.
func receiveStripe(body io.Reader, buffer []byte) (stripe []byte, isLast bool, err error) {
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

// readStripe returns the content of a stripe. If that is in the file, it is read into buffer and checked.
func (c *Content) readStripe(index int, buffer []byte) ([]byte, error) {
	stripe := c.stripes[index]
	if stripe.memory != nil {
		return stripe.memory, nil
	}
	buffer = buffer[:c.Layout.GetStripeLength(index)]
	if err := c.file.readBuffer(buffer, c.Layout.GetStripeOffset(index)); err != nil {
		return nil, fmt.Errorf("read stripe %d: %w", index, err)
	}
	if crc32c.Update(0, buffer) != stripe.checksum {
		return nil, fmt.Errorf("stripe %d does not match its checksum", index)
	}
	return buffer, nil
}

// ReadAll fills content, which has the size of the blob.
func (c *Content) ReadAll(content []byte) error {
	for index := range c.stripes {
		destination := content[c.Layout.GetStripeOffset(index):]
		stripe, err := c.readStripe(index, destination)
		if err != nil {
			return err
		}
		copy(destination, stripe)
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
func (c *Content) ReleaseCharge() { c.spooler.space.releaseCharge(c) }

// Release frees the content at the last call.
func (c *Content) Release() {
	if c.referenceCount.Add(-1) > 0 {
		return
	}
	c.dropKeptGroup()
	for _, stripe := range c.stripes {
		bufferpool.Put(stripe.memory)
	}
	if c.spooler.bodyMemory.Release(c.memorySize); c.file != nil {
		c.file.closeFile()
	}
}
