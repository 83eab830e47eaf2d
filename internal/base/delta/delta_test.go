package delta

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizeFollowsTheChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	base := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(base)
	for _, changeCount := range []int{0, 1, 10, 1000} {
		target := slices.Clone(base)
		for range changeCount {
			offset := random.IntN(len(target) - 35)
			target = slices.Replace(target, offset, offset+35*random.IntN(2), make([]byte, 35*random.IntN(2))...)
		}
		delta := Compute(base, target)
		require.Less(t, len(delta), (changeCount+1)*(35+2*blockSize+10))
		result, err := Apply(base, delta, len(target))
		require.NoError(t, err)
		require.True(t, bytes.Equal(target, result))
		_, err = Apply(base, delta, len(target)-1)
		require.Error(t, err)
	}
}

func FuzzDelta(f *testing.F) {
	f.Add([]byte{}, []byte{})
	f.Add([]byte("base"), []byte{1, 2, 2, 'x'})
	f.Add([]byte("base"), []byte{0, 2, 3})
	f.Add(make([]byte, 200), append([]byte{9}, make([]byte, 300)...))
	f.Fuzz(func(t *testing.T, base, other []byte) {
		result, err := Apply(base, Compute(base, other), len(other))
		require.NoError(t, err)
		require.True(t, bytes.Equal(other, result))
		result, _ = Apply(base, other, 100)
		require.LessOrEqual(t, len(result), 100)
	})
}
