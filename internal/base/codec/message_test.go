package codec

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnmarshalMessageLimitsTheElementsOfAllArrays(t *testing.T) {
	nested := [][]bool{make([]bool, MaxElementCount), make([]bool, MaxElementCount-2)}
	require.NoError(t, UnmarshalMessage(Marshal(nested), new([][]bool)))
	nested[1] = append(nested[1], true)
	var decoded [][]bool
	require.ErrorContains(t, UnmarshalMessage(Marshal(nested), &decoded), "elements")
	require.Nil(t, decoded)

	arrayHeads := bytes.Repeat([]byte{0x97}, MaxMessageElementCount)
	require.NoError(t, UnmarshalMessage(Marshal(arrayHeads), new([]byte)), "the content of a byte string has no elements")
}

func countElements(value any) (count uint64) {
	switch typed := value.(type) {
	case []any:
		for _, element := range typed {
			count += 1 + countElements(element)
		}
	case map[any]any:
		for _, element := range typed {
			count += 1 + countElements(element)
		}
	}
	return count
}

func FuzzElementCountCoversTheDecodedValue(f *testing.F) {
	f.Add(Marshal(map[int]any{1: []any{1.5, "text", []byte{0x83}, uint64(1) << 40, -300, nil}, 2: make([]int, 300)}))
	f.Add([]byte{0x9b, 0xff})
	f.Add([]byte{0x9f, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		isAboveLength := hasMoreElements(data, uint64(len(data)))
		var value any
		if Unmarshal(data, &value) == nil {
			require.False(t, isAboveLength)
			count := countElements(value)
			require.True(t, count == 0 || hasMoreElements(data, count-1))
		}
	})
}
