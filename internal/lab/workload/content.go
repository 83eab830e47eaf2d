package workload

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
)

const (
	// poolSize is prime, so blob numbers below it start at distinct positions, and no offset error
	// of a whole number of stripes maps content onto itself.
	poolSize = 33_554_393
	// poolStride is the distance between the starts of consecutive blob numbers.
	poolStride = 20_737_777
)

// Pool is random bytes from which every blob's content is a cyclic slice. Checking a response then
// costs one memory comparison, and no generator has to store or hash the corpus while it reads.
type Pool struct{ data []byte }

// NewPool returns the pool of a seed.
func NewPool(seed uint64) *Pool {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	pool := &Pool{data: make([]byte, poolSize)}
	_, _ = rand.NewChaCha8(key).Read(pool.data) // It never fails.
	return pool
}

// getSlice returns a non-empty prefix of the length bytes at offset in the blob with this number.
func (p *Pool) getSlice(number int, offset, length int64) []byte {
	start := (int64(number)*poolStride + offset) % poolSize
	return p.data[start:min(start+length, poolSize)]
}

// Matches reports whether data is the content of the blob with this number at offset.
func (p *Pool) Matches(number int, offset int64, data []byte) bool {
	for len(data) > 0 {
		expected := p.getSlice(number, offset, int64(len(data)))
		if !bytes.Equal(expected, data[:len(expected)]) {
			return false
		}
		data, offset = data[len(expected):], offset+int64(len(expected))
	}
	return true
}

// NewReader returns the first size bytes of the blob with this number.
func (p *Pool) NewReader(number int, size int64) io.Reader {
	var parts []io.Reader
	for offset := int64(0); offset < size; {
		part := p.getSlice(number, offset, size-offset)
		parts = append(parts, bytes.NewReader(part))
		offset += int64(len(part))
	}
	return io.MultiReader(parts...)
}
