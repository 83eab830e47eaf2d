package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseSliverHeader(f *testing.F) {
	f.Add(SliverHeader{Shard: 255, Stripe: 1 << 24}.AppendTo(nil))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, data []byte) {
		header, err := ParseSliverHeader(data)
		require.Equal(t, len(data) == SliverHeaderSize, err == nil)
		if err == nil {
			require.Equal(t, data, header.AppendTo(nil))
		}
	})
}
