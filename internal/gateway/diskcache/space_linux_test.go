package diskcache

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Bug 7355.
func TestSpaceIsCountedInFragments(t *testing.T) {
	freeSize, totalSize := getSpace(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 10, Bavail: 3})
	require.Equal(t, []int64{3 * 4096, 10 * 4096}, []int64{freeSize, totalSize})
}
