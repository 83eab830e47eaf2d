// Package delta encodes a byte string as its difference from a similar one.
//
// A delta is a sequence of steps. Each has three unsigned varints and some bytes: the number of those bytes, which it appends to
// the result, and the offset and length of the range of the base that follows them.
package delta

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
)

// blockSize is the shortest match. A change costs up to twice as many bytes beyond its own.
const blockSize = 64

// Compute returns the delta from base to target, in time linear in their sizes.
func Compute(base, target []byte) (delta []byte) {
	seed, offsets := maphash.MakeSeed(), make(map[uint64]int, len(base)/blockSize)
	for offset := len(base)/blockSize*blockSize - blockSize; offset >= 0; offset -= blockSize {
		offsets[maphash.Bytes(seed, base[offset:][:blockSize])] = offset
	}
	for literalSize := 0; literalSize+blockSize <= len(target); literalSize++ {
		rest := target[literalSize:]
		offset, isFound := offsets[maphash.Bytes(seed, rest[:blockSize])]
		length := 0
		for isFound && length+blockSize <= min(len(rest), len(base)-offset) && bytes.Equal(rest[length:][:blockSize], base[offset+length:][:blockSize]) {
			length += blockSize
		}
		if length > 0 {
			delta, target, literalSize = appendStep(delta, target[:literalSize], offset, length), rest[length:], -1
		}
	}
	return appendStep(delta, target, 0, 0)
}

func appendStep(delta, literal []byte, offset, length int) []byte {
	for _, value := range []int{len(literal), offset, length} {
		delta = binary.AppendUvarint(delta, uint64(value))
	}
	return append(delta, literal...)
}

// Apply is the inverse of Compute. It refuses a result above maxSize.
func Apply(base, delta []byte, maxSize int) ([]byte, error) {
	target := make([]byte, 0, min(len(base)+len(delta), maxSize))
	for steps := bytes.NewBuffer(delta); steps.Len() > 0; {
		literalSize, sizeError := binary.ReadUvarint(steps)
		offset, offsetError := binary.ReadUvarint(steps)
		length, lengthError := binary.ReadUvarint(steps)
		if sizeError != nil || offsetError != nil || lengthError != nil || literalSize > uint64(steps.Len()) ||
			offset > uint64(len(base)) || length > uint64(len(base))-offset || literalSize+length > uint64(maxSize-len(target)) {
			return nil, fmt.Errorf("delta has an invalid step after %d bytes of at most %d, for a base of %d", len(target), maxSize, len(base))
		}
		target = append(append(target, steps.Next(int(literalSize))...), base[offset:][:length]...)
	}
	return target, nil
}
