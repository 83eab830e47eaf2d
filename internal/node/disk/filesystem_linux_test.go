package disk

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDefaultFSReadsCachedAndEvictedBytes(t *testing.T) {
	const size = 2 * maxInlineReadSize
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	file, err := DefaultFS.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(content, 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())

	for _, evictedOffset := range []int64{size, 64 << 10, 0} {
		for _, extent := range [][2]int{{0, 0}, {1, 100 << 10}, {0, size}, {size - 10, 10}} {
			require.NoError(t, unix.Fadvise(int(file.Fd()), evictedOffset, 0, unix.FADV_DONTNEED))
			actual := make([]byte, extent[1])
			count, err := file.ReadAt(actual, int64(extent[0]))
			require.NoError(t, err)
			require.Equal(t, content[extent[0]:][:extent[1]], actual[:count])
		}
	}
	count, err := file.ReadAt(make([]byte, 20), size-10)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, 10, count)
}

func TestBatchReadsScatteredExtentsAndReportsShortOnes(t *testing.T) {
	const blockCount, tailSize = 300, 10
	content, path := make([]byte, blockCount*BlockSize+tailSize), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	for _, isDirect := range []bool{false, true} {
		file, err := DefaultFS.Open(path)
		require.NoError(t, err)
		isDirect = isDirect && BypassCache(file)
		var reads []Read
		buffer := GetBuffer((blockCount + 2) * BlockSize)
		for index, block := range rand.New(rand.NewPCG(1, 0)).Perm(blockCount + 2) {
			destination := buffer.Bytes[index*BlockSize:][:BlockSize]
			reads = append(reads, Read{File: file, Buffer: destination, Offset: int64(block) * BlockSize})
		}
		const invalidIndex = 70
		reads[invalidIndex].Offset = -BlockSize // The kernel stops the submission here.
		require.NoError(t, new(Scheduler).ReadInBackground(t.Context(), Normal, reads))
		for index, read := range reads {
			expected := []byte{}
			if offset := int(read.Offset); index != invalidIndex && offset < len(content) {
				expected = content[offset:min(offset+BlockSize, len(content))]
			}
			require.Equal(t, expected, read.Buffer[:read.Size], "read %d, direct I/O %t", index, isDirect)
		}
		buffer.Release()
		require.NoError(t, file.Close())
	}
}
