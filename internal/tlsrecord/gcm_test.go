package tlsrecord

import (
	"bytes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateBytes(random *rand.ChaCha8, size int) []byte {
	data := make([]byte, size)
	_, _ = random.Read(data)
	return data
}

// checkGCM compares newAES128GCM with crypto/cipher, and checks that it rejects a flipped bit.
func checkGCM(t *testing.T, key, nonce, plaintext, additionalData []byte, bitIndex uint) {
	actual, err := newAES128GCM(key)
	require.NoError(t, err)
	reference, err := newStandardGCM(key)
	require.NoError(t, err)
	expected := reference.Seal(nil, nonce, plaintext, additionalData)

	guard := bytes.Repeat([]byte{0xa5}, 64)
	buffer := slices.Concat(guard, plaintext, make([]byte, tagSize), guard)
	sealed := actual.Seal(buffer[:64], nonce, buffer[64:][:len(plaintext)], additionalData)[64:]
	require.True(t, bytes.Equal(slices.Concat(guard, expected, guard), buffer), "plaintext of %d bytes", len(plaintext))
	opened, err := actual.Open(sealed[:0], nonce, sealed, additionalData)
	require.NoError(t, err)
	require.True(t, bytes.Equal(plaintext, opened))

	message := slices.Concat(nonce, additionalData, expected)
	message[bitIndex/8%uint(len(message))] ^= 1 << (bitIndex % 8)
	_, err = actual.Open(nil, message[:nonceSize], message[nonceSize+len(additionalData):], message[nonceSize:][:len(additionalData)])
	require.Error(t, err)
	_, err = actual.Open(nil, nonce, expected[:tagSize-1], additionalData)
	require.Error(t, err)
}

func TestGCMMatchesTheStandardLibraryAtEveryTailLength(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, base := range []int{0, 3900, maxContentSize - 512} { // the counter's low byte overflows at 4,064 bytes
		for size := base; size <= base+600; size++ {
			checkGCM(t, generateBytes(random, 16), generateBytes(random, nonceSize), generateBytes(random, size),
				generateBytes(random, size%293), uint(random.Uint64()))
		}
	}
}

func FuzzGCM(f *testing.F) {
	f.Add(make([]byte, 16+nonceSize), []byte{}, []byte{}, uint(0))
	f.Add(bytes.Repeat([]byte{0xff}, 16+nonceSize), bytes.Repeat([]byte{0xff}, 600), []byte("header"), uint(300))
	f.Fuzz(func(t *testing.T, keyAndNonce, plaintext, additionalData []byte, bitIndex uint) {
		keyAndNonce = slices.Concat(keyAndNonce, make([]byte, 16+nonceSize))
		checkGCM(t, keyAndNonce[:16], keyAndNonce[16:][:nonceSize], plaintext, additionalData, bitIndex)
	})
}

func BenchmarkGCM(b *testing.B) {
	for name, newAEAD := range map[string]func([]byte) (cipher.AEAD, error){"standard": newStandardGCM, "selected": newAES128GCM} {
		for _, size := range []int{100, maxContentSize} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				aead, err := newAEAD(make([]byte, 16))
				require.NoError(b, err)
				data, nonce := make([]byte, size, size+tagSize), make([]byte, nonceSize)
				b.SetBytes(int64(size))
				for b.Loop() {
					aead.Seal(data[:0], nonce, data, nonce[:HeaderSize])
				}
			})
		}
	}
}
