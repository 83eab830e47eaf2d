package disk

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
)

func TestEraseRangeChangesExactlyItsBytes(t *testing.T) {
	for path, fileSystem := range map[string]vfs.FS{filepath.Join(t.TempDir(), "file"): DefaultFS, "/file": vfs.NewMem()} {
		for seed := range uint64(50) {
			random := rand.New(rand.NewPCG(seed, 0))
			expected := make([]byte, 1+random.IntN(8*BlockSize))
			for index := range expected {
				expected[index] = byte(1 + random.IntN(255))
			}
			file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt(expected, 0)
			require.NoError(t, err)
			for range 8 {
				start := random.IntN(len(expected))
				end := start + 1 + random.IntN(1<<random.IntN(15))
				require.NoError(t, EraseRange(file, int64(start), int64(end)))
				clear(expected[start:min(end, len(expected))])
				actual, err := durable.ReadFile(fileSystem, path)
				require.NoError(t, err)
				require.Equal(t, expected, actual, "seed %d, bytes %d to %d", seed, start, end)
			}
			require.NoError(t, file.Close())
		}
	}
}
