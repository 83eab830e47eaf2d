package store

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// lossyFile fails a fifth of its operations. Like Linux, it loses the unsynced writes when a sync fails.
type lossyFile struct {
	vfs.File
	random          *rand.Rand
	written, synced []byte
}

func (f *lossyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.random.IntN(5) == 0 {
		return 0, syscall.EIO
	}
	f.written = append(f.written, make([]byte, max(int(offset)+len(data)-len(f.written), 0))...)
	return copy(f.written[offset:], data), nil
}

func (f *lossyFile) Sync() error {
	if f.random.IntN(5) == 0 {
		f.written = slices.Clone(f.synced)
		return syscall.EIO
	}
	f.synced = slices.Clone(f.written)
	return nil
}

func TestSyncedFileIsCompleteWhicheverWritesAndSyncsFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := rand.NewChaCha8([32]byte{})
		base := &lossyFile{random: rand.New(source)}
		file := &retryFile{File: base, fs: newRetryFS(nil, func(error) {})}
		sizes := []int{0, 1, writeChunkSize - 1, writeChunkSize, 2*writeChunkSize + 1}
		var expected []byte
		for range 50 {
			for range base.random.IntN(4) {
				data := make([]byte, sizes[base.random.IntN(len(sizes))])
				_, _ = source.Read(data)
				_, err := file.Write(data)
				require.NoError(t, err)
				expected = append(expected, data...)
			}
			require.NoError(t, file.Sync())
			require.True(t, slices.Equal(expected, base.synced))
		}
	})
}

func TestTableRateKeepsUpWithTheLogRate(t *testing.T) {
	for _, logRate := range []int{0, 100 << 10, 500 << 10, 50 << 20} {
		synctest.Test(t, func(t *testing.T) {
			var pacer tablePacer
			pacer.isEnabled.Store(true)
			for range 60 {
				time.Sleep(time.Second)
				pacer.addLogBytes(logRate)
			}
			pause := pacer.getPause(writeChunkSize)
			require.LessOrEqual(t, pause.Seconds()*float64(maxWriteAmplification*logRate), float64(writeChunkSize))
			require.Equal(t, logRate < 1<<20, pause > 0, "log rate %d", logRate)
		})
	}
}
