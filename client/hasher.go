package client

import (
	"io"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// blockSize is a power of two, so each block is a BLAKE3 subtree that can be hashed by itself.
	blockSize = 1 << 20
	// maxPendingBlockCount bounds the memory and the cores that one hasher uses.
	maxPendingBlockCount = 8
)

var blockPool = sync.Pool{New: func() any { return new([blockSize]byte) }}

// hasher computes a blob ID on other cores while its caller keeps reading.
type hasher struct {
	size    int64
	block   *[blockSize]byte // holds the last size%blockSize bytes
	hashes  []blob.StripeHash
	pending []chan blob.StripeHash
}

// readFrom consumes source until EOF. After an error, it can continue with another source.
func (h *hasher) readFrom(source io.Reader) error {
	for {
		if h.block == nil {
			h.block = blockPool.Get().(*[blockSize]byte)
		}
		count, err := source.Read(h.block[h.size%blockSize:])
		if h.size += int64(count); count > 0 && h.size%blockSize == 0 {
			h.submitBlock()
		}
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (h *hasher) submitBlock() {
	h.collectHashes(maxPendingBlockCount - 1)
	block, index, result := h.block, len(h.hashes)+len(h.pending), make(chan blob.StripeHash, 1)
	h.block, h.pending = nil, append(h.pending, result)
	go func() {
		result <- hashBlock(index, block[:])
		blockPool.Put(block)
	}()
}

func (h *hasher) collectHashes(pendingCount int) {
	for ; len(h.pending) > pendingCount; h.pending = h.pending[1:] {
		h.hashes = append(h.hashes, <-h.pending[0])
	}
}

// computeID returns the ID of all that was read. readFrom must have returned nil.
func (h *hasher) computeID() ID {
	var tail []byte
	if h.block != nil {
		tail = h.block[:h.size%blockSize]
		defer blockPool.Put(h.block)
	}
	h.collectHashes(0)
	if len(tail) > 0 || h.size == 0 {
		h.hashes = append(h.hashes, hashBlock(len(h.hashes), tail))
	}
	return blob.ComputeID(h.hashes)
}

func hashBlock(index int, content []byte) blob.StripeHash {
	return blob.Params{StripeSize: blockSize}.HashStripe(index, content)
}

// ComputeID returns the blob ID of the rest of content.
func ComputeID(content io.Reader) (ID, error) {
	var h hasher
	if err := h.readFrom(content); err != nil {
		return ID{}, err
	}
	return h.computeID(), nil
}

// readerFunc adapts a function to io.Reader.
type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }
