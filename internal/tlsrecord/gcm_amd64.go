package tlsrecord

import (
	"crypto/cipher"
	"crypto/fips140"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"github.com/klauspost/cpuid/v2"
)

var hasVectorGCM = !fips140.Enabled() &&
	cpuid.CPU.Supports(cpuid.AESNI, cpuid.VAES, cpuid.VPCLMULQDQ, cpuid.AVX512F, cpuid.AVX512BW, cpuid.BMI2)

var errAuthentication = errors.New("message authentication failed")

type block = [16]byte

// powerCount is the number of blocks that updateHash processes per reduction.
const powerCount = 16

// vectorGCM is AES-128-GCM (NIST SP 800-38D) with four blocks per instruction; crypto/cipher has one. It computes GHASH
// as POLYVAL of byte-reversed blocks (RFC 8452, appendix A).
type vectorGCM struct {
	roundKeys [11]block
	// powers holds the hash key's powers in descending order, and then zeros so that a vector load may start at the last.
	powers [powerCount + 3]block
}

// newAES128GCM requires a key of 16 bytes.
func newAES128GCM(key []byte) (cipher.AEAD, error) {
	if !hasVectorGCM {
		return newStandardGCM(key)
	}
	g := &vectorGCM{roundKeys: [11]block{block(key)}}
	expandKey(&g.roundKeys)
	var zero, hashKey block
	xorKeystream(&g.roundKeys, &zero, &hashKey[0], zero[:])

	// POLYVAL's key is GHASH's, byte-reversed and multiplied by x.
	high, low := binary.BigEndian.Uint64(hashKey[:]), binary.BigEndian.Uint64(hashKey[8:])
	carry := high >> 63
	binary.LittleEndian.PutUint64(g.powers[powerCount-1][:], low<<1^carry)
	binary.LittleEndian.PutUint64(g.powers[powerCount-1][8:], high<<1^low>>63^-carry&0xc2<<56)
	for i := powerCount - 2; i >= 0; i-- {
		// Hashing a zero block multiplies the state by the key.
		power := g.powers[i+1]
		updateHash(&g.powers, &power, zero[:])
		g.powers[i] = power
	}
	return g, nil
}

func (*vectorGCM) NonceSize() int { return nonceSize }
func (*vectorGCM) Overhead() int  { return tagSize }

func (g *vectorGCM) Seal(output, nonce, plaintext, additionalData []byte) []byte {
	start := len(output)
	output = slices.Grow(output, len(plaintext)+tagSize)[:start+len(plaintext)]
	g.applyKeystream(nonce, 2, output[start:], plaintext)
	tag := g.computeTag(nonce, output[start:], additionalData)
	return append(output, tag[:]...)
}

func (g *vectorGCM) Open(output, nonce, sealed, additionalData []byte) ([]byte, error) {
	start, size := len(output), len(sealed)-tagSize
	if size < 0 {
		return nil, errAuthentication
	}
	if tag := g.computeTag(nonce, sealed[:size], additionalData); subtle.ConstantTimeCompare(tag[:], sealed[size:]) != 1 {
		return nil, errAuthentication
	}
	output = slices.Grow(output, size)[:start+size]
	g.applyKeystream(nonce, 2, output[start:], sealed[:size])
	return output, nil
}

func (g *vectorGCM) applyKeystream(nonce []byte, firstCounter byte, output, input []byte) {
	counter := block{15: firstCounter}
	*(*[nonceSize]byte)(counter[:]) = [nonceSize]byte(nonce)
	xorKeystream(&g.roundKeys, &counter, unsafe.SliceData(output[:len(input)]), input)
}

func (g *vectorGCM) computeTag(nonce, ciphertext, additionalData []byte) (tag block) {
	var bitLengths block
	binary.BigEndian.PutUint64(bitLengths[:], 8*uint64(len(additionalData)))
	binary.BigEndian.PutUint64(bitLengths[8:], 8*uint64(len(ciphertext)))
	updateHash(&g.powers, &tag, additionalData)
	updateHash(&g.powers, &tag, ciphertext)
	updateHash(&g.powers, &tag, bitLengths[:])
	slices.Reverse(tag[:])
	g.applyKeystream(nonce, 1, tag[:], tag[:])
	return tag
}

// expandKey derives the round keys from the first.
//
//go:noescape
func expandKey(roundKeys *[11]block)

// xorKeystream applies AES-CTR, with a 32-bit big-endian counter at the end of the block. output is input or disjoint.
//
//go:noescape
func xorKeystream(roundKeys *[11]block, counter *block, output *byte, input []byte)

// updateHash adds data, padded with zeros to whole blocks, to the byte-reversed GHASH state.
//
//go:noescape
func updateHash(powers *[19]block, state *block, data []byte)
