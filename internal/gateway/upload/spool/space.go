package spool

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"syscall"
)

// space shares the spool's file system among owners. The uploads of one owner may take no more than they leave
// free. An owner's only upload may take more, but only for bytes that have arrived.
type space struct {
	disk      *disk
	directory string

	// mutex is held during a preallocation, so that the next charge finds the free space reduced.
	mutex sync.Mutex
	sizes map[string]int64 // by owner
}

// raiseCharge raises the charge of c to size bytes. With isReserved, it preallocates them if they fit the owner's share.
// A refusal removes the charge of c, so that it cannot cause the refusal of the owner's last other upload.
func (p *space) raiseCharge(c *Content, size int64, isReserved bool) error {
	addedSize := size - c.chargedSize
	if addedSize <= 0 {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	freeSize := int64(math.MaxInt64)
	if usage, err := p.disk.getUsage(p.directory); err == nil { // A failing file system also fails the writes.
		freeSize = int64(min(usage.AvailBytes, math.MaxInt64))
	}
	ownerSize := p.sizes[c.owner] + addedSize
	isWithinShare := ownerSize <= freeSize-addedSize
	// Without the reservation, uploads that do not fit together would each fail after taking a part of the space.
	if addedSize > freeSize || !isWithinShare && ownerSize > size ||
		isReserved && isWithinShare && errors.Is(c.file.preallocateSpace(size), syscall.ENOSPC) {
		var totalSize int64
		for _, chargedSize := range p.sizes {
			totalSize += chargedSize
		}
		p.removeCharge(c)
		cause := ErrOverloaded
		if size-totalSize > freeSize {
			cause = ErrUnavailable // The end of the other uploads would not help, so the client should try another gateway.
		}
		return fmt.Errorf("%w: the spool has no room for %d bytes of owner %q", cause, size, c.owner)
	}
	p.sizes[c.owner], c.chargedSize = ownerSize, size
	return nil
}

func (p *space) releaseCharge(c *Content) {
	if c.chargedSize == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeCharge(c)
}

// removeCharge requires p.mutex.
func (p *space) removeCharge(c *Content) {
	if p.sizes[c.owner] -= c.chargedSize; p.sizes[c.owner] == 0 {
		delete(p.sizes, c.owner)
	}
	c.chargedSize = 0
}
