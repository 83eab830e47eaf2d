package committee

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
)

func TestOnlyFormat1BodiesDecodeInAFormat1Program(t *testing.T) {
	for format := 1; format <= LatestFormat; format++ {
		content := body{Members: []Member{{ID: "n0", Host: "machine"}}, Format: format, ConfirmedFormat: 1}
		require.Equal(t, format == 1, codec.Unmarshal(content.encode(), new(format1Body)) == nil)
		decoded, err := decodeBody(content.encode())
		require.NoError(t, err)
		require.Equal(t, content, decoded)
	}
}
