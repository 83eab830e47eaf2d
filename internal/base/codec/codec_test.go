package codec

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// Signatures and version hashes depend on it.
func TestMapsEncodeInKeyOrder(t *testing.T) {
	require.Equal(t, []byte{0xa4, 1, 0, 2, 0, 3, 0, 4, 0}, Marshal(map[int]int{4: 0, 2: 0, 3: 0, 1: 0}))
}

func TestUnmarshalRefusesInputBeyondItsLimits(t *testing.T) {
	require.NoError(t, Unmarshal(Marshal(make([]int, MaxElementCount)), new(any)))
	for name, data := range map[string][]byte{
		"long array":        Marshal(make([]int, MaxElementCount+1)),
		"deep nesting":      append(bytes.Repeat([]byte{0x81}, 17), 0),
		"indefinite length": {0x9f, 0xff},
		"trailing byte":     {0, 0},
	} {
		require.Error(t, Unmarshal(data, new(any)), name)
	}
}

// Callers release the buffers of messages that they have decoded.
func TestUnmarshalCopiesByteStrings(t *testing.T) {
	data := Marshal([]byte("content"))
	var decoded []byte
	require.NoError(t, Unmarshal(data, &decoded))
	clear(data)
	require.Equal(t, "content", string(decoded))
}
