package diskcache

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
)

func TestStripesOutlastARestart(t *testing.T) {
	runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
		var blobs []testBlob
		for seed, size := range []int{0, 1, testStripeSize, testStripeSize + 1, 70 * testStripeSize} {
			b := newTestBlob(t, testParams, seed, size)
			h.queueBlob(b, false)
			require.Equal(t, len(b.stripes), h.countHits(b), "a queued stripe is a hit")
			blobs = append(blobs, b)
		}
		h.restartCache()
		for _, b := range blobs {
			require.Equal(t, len(b.stripes), h.countHits(b))
			require.Len(t, h.readStripes(b, 0, 100), len(b.stripes))
		}
		_, size := h.listPaths()
		require.Equal(t, size, h.getSize())
		require.Empty(t, h.ReadStripes(ReadRequest{ID: blobs[1].id, Params: testParams, StripeCount: 1, HasMemory: func() bool { return false }}))

		require.NoError(t, os.Mkdir(filepath.Join(h.directory, "lost+found"), 0o700))
		require.NoError(t, RemoveFiles(h.directory))
		entries, err := os.ReadDir(h.directory)
		require.NoError(t, err)
		require.Len(t, entries, 1)
	})
}

// Truncation and zeros are what a power loss leaves of an unsynced file.
func TestDamagedFileIsAMissAndIsWrittenAgain(t *testing.T) {
	for _, isPrivate := range []bool{false, true} {
		runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
			b, other := h.storeBlob(1, 5*testStripeSize, isPrivate), h.storeBlob(2, 5*testStripeSize, isPrivate)
			readFile := func(source testBlob, index int) []byte {
				content, err := os.ReadFile(h.getStripePath(source, index, isPrivate))
				require.NoError(t, err)
				return content
			}
			path, intact := h.getStripePath(b, 4, isPrivate), readFile(b, 4)
			damagedFiles := [][]byte{readFile(b, 3), readFile(other, 4), make([]byte, len(intact))}
			for offset := 0; offset < len(intact); offset += 1 + offset/32 {
				flipped := bytes.Clone(intact)
				flipped[offset] ^= 1
				damagedFiles = append(damagedFiles, intact[:offset], flipped)
			}
			for index, damaged := range damagedFiles {
				require.NoError(t, errors.Join(os.Remove(path), os.WriteFile(path, damaged, newFileMode)))
				require.Len(t, h.readStripes(b, 0, 5), 4, "damaged file %d", index)
				require.NoFileExists(t, path)
				h.AddStripe(b.id, b.stripes[4], isPrivate, blob.NoExpiry)
				synctest.Wait()
				require.Equal(t, 5, h.countHits(b))
				synctest.Wait()
			}
			require.Equal(t, len(damagedFiles), h.getErrorCount(causeCorrupt))
		})
	}
}

func TestPrivateContentIsEncryptedAndRemovedAtTheNextStart(t *testing.T) {
	runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
		b := h.storeBlob(1, 3*testStripeSize, true)
		require.Equal(t, 3, h.countHits(b))
		paths, _ := h.listPaths()
		require.Len(t, paths, 3)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NotContains(t, path, b.id.String()[:16])
			require.NotContains(t, path, b.id.String()[48:])
			for _, stripe := range b.stripes {
				require.False(t, bytes.Contains(content, stripe.Data[:16]) || bytes.Contains(content, stripe.Proof.Hashes[:16]))
			}
		}
		synctest.Wait()
		h.restartCache()
		paths, _ = h.listPaths()
		require.Empty(t, paths)
	})
}

func TestScanLeavesReusedStripesAndANewWorkingSetEnters(t *testing.T) {
	const fileCount = 128
	runInBubble(t, fileCount*blockSize, func(t *testing.T, h *harness) {
		h.evictor.ghosts = make([]atomic.Uint32, fileCount)
		readBlobs := func(firstSeed, count int) (hitCount int) {
			for seed := firstSeed; seed < firstSeed+count; seed++ {
				if h.countHits(newTestBlob(t, testParams, seed, 100)) == 1 {
					hitCount++
				} else {
					h.storeBlob(seed, 100, false)
				}
			}
			time.Sleep(time.Second) // Later hits get a later time.
			synctest.Wait()
			_, size := h.listPaths()
			require.LessOrEqual(t, size, h.capacity)
			return hitCount
		}
		const workingCount = fileCount * 2 / 3
		require.Zero(t, readBlobs(0, workingCount))
		require.Equal(t, workingCount, readBlobs(0, workingCount))
		require.Zero(t, readBlobs(1000, 5*fileCount))
		require.Equal(t, workingCount, readBlobs(0, workingCount))
		for range 4 {
			readBlobs(10000, workingCount)
		}
		require.Greater(t, readBlobs(10000, workingCount), workingCount*3/4)

		h.capacity /= 4
		h.restartCache()
		time.Sleep(2 * sizeCheckInterval)
		readBlobs(0, 0)
	})
}

func TestCacheLeavesSpaceToOtherUsersOfItsFileSystem(t *testing.T) {
	runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
		const totalSize = 100 * blockSize
		var otherSize atomic.Int64
		h.Close()
		h.createCache()
		h.usage.readSpace = func(string) (int64, int64, error) { return totalSize - otherSize.Load() - h.getSize(), totalSize, nil }
		h.Start()
		defer h.Close()
		for seed := range 150 {
			h.storeBlob(seed, 100, false)
		}
		paths, _ := h.listPaths()
		require.InDelta(t, 90, len(paths), 5)
		otherSize.Store(totalSize)
		time.Sleep(2 * sizeCheckInterval)
		require.Zero(t, h.countHits(h.storeBlob(200, 100, false)))
		paths, _ = h.listPaths()
		require.Empty(t, paths)
		otherSize.Store(0)
		require.Equal(t, 1, h.countHits(h.storeBlob(200, 100, false)))
	})
}

func TestFailedDiskIsAMissUntilItReturns(t *testing.T) {
	runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
		b := h.storeBlob(1, 100, false)
		require.NoError(t, errors.Join(os.RemoveAll(h.directory), os.WriteFile(h.directory, nil, 0o600)))
		require.Zero(t, h.countHits(b))
		require.Zero(t, h.countHits(h.storeBlob(2, 100, false)))
		require.NotZero(t, h.getErrorCount(causeIO))
		require.NoError(t, os.Remove(h.directory))
		require.Equal(t, 1, h.countHits(h.storeBlob(2, 100, false)))
	})
}

// A FIFO without a writer blocks its reader in the kernel, as a hung disk does.
func TestHungDiskIsAMissAndHoldsBoundedResources(t *testing.T) {
	h := &harness{t: t, directory: t.TempDir(), capacity: 1 << 30}
	h.createCache() // Its writers never start.
	h.config.QueueCapacity = 10 * testStripeSize
	b := newTestBlob(t, testParams, 1, 100)
	path := h.getStripePath(b, 0, false)
	require.NoError(t, errors.Join(os.Mkdir(filepath.Dir(path), 0o700), syscall.Mkfifo(path, 0o600)))
	hitCounts := make(chan int)
	for range 2 * maxConcurrentReadCount {
		go func() { hitCounts <- len(h.readStripes(b, 0, 1)) }()
	}
	for range 2 * maxConcurrentReadCount {
		require.Zero(t, <-hitCounts)
	}
	require.NotNil(t, h.reads.timeoutTime.Load(), "the disk is suspended")
	require.NotZero(t, h.getErrorCount(causeTimeout))

	h.queueBlob(newTestBlob(t, testParams, 2, 50*testStripeSize), false)
	require.LessOrEqual(t, h.queue.size.Load(), h.config.QueueCapacity+testStripeSize)
	require.GreaterOrEqual(t, testutil.ToFloat64(h.metrics.droppedWrites), 40.0)

	fifo, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, errors.Join(err, os.Remove(path)))
	require.NoError(t, fifo.Close())
	h.config.QueueCapacity = 1 << 20
	h.queueBlob(b, false)
	require.Eventually(t, func() bool { return len(h.readStripes(b, 0, 1)) == 1 }, time.Minute, 10*time.Millisecond)
}

func TestSweepRemovesWhatMayNotBeServed(t *testing.T) {
	runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
		const size = 70 * testStripeSize
		live, deleted, undecided := h.storeBlob(1, size, false), h.storeBlob(2, size, false), h.storeBlob(3, 100, false)
		blocked, blockedPrivate := h.storeBlob(4, 100, false), h.storeBlob(5, 100, true)
		recentPrivate, oldPrivate := h.storeBlob(6, 100, true), h.storeBlob(7, 100, true)
		for age, b := range map[time.Duration]testBlob{0: blockedPrivate, maxUncheckedAge / 2: recentPrivate, maxUncheckedAge: oldPrivate} {
			require.NoError(t, os.Chtimes(h.getStripePath(b, 0, true), time.Time{}, time.Now().Add(-age)))
		}
		require.Equal(t, 1, h.countHits(oldPrivate), "a hit precedes the liveness check, so it must not extend the lifetime")
		h.revoked.Store(deleted.id, nil)
		h.blocked.Store(blocked.id, nil)
		h.blocked.Store(blockedPrivate.id, nil)
		h.checkErrors.Store(undecided.id, io.ErrClosedPipe)
		h.waitForSweep()
		paths, _ := h.listPaths()
		require.Len(t, paths, 72)
		require.Equal(t, []int{70, 1, 1}, []int{h.countHits(live), h.countHits(undecided), h.countHits(recentPrivate)})

		h.Close()
		time.Sleep(maxUncheckedAge)
		h.restartCache()
		h.waitForSweep()
		require.Equal(t, []int{70, 0}, []int{h.countHits(live), h.countHits(undecided)})
	})
}

func TestSweepContinuesAfterEachRestart(t *testing.T) {
	runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
		const blobCount = int(3 * sweepSaveInterval / checkInterval)
		for seed := range blobCount {
			if b := h.storeBlob(seed, 100, false); seed%10 == 0 {
				h.revoked.Store(b.id, nil)
			}
		}
		for range 4 {
			time.Sleep(firstSweepDelay + sweepSaveInterval + time.Second)
			require.Zero(t, testutil.ToFloat64(h.metrics.sweeps))
			h.restartCache()
		}
		paths, _ := h.listPaths()
		require.Len(t, paths, blobCount*9/10)
	})
}

func FuzzDecodeFile(f *testing.F) {
	c, b := New(Config{}), newTestBlob(f, testParams, 1, 20*testStripeSize+5)
	for _, index := range []int{0, 17, 20} {
		f.Add(c.encodeFile(b.stripes[index], false), uint8(index), false)
		f.Add(c.encodeFile(b.stripes[index], true), uint8(index), true)
	}
	f.Fuzz(func(t *testing.T, file []byte, index uint8, isPrivate bool) {
		stripe, err := c.decodeFile(bytes.NewReader(file), c.getFileName(b.id, int(index), isPrivate), testParams)
		if err != nil {
			require.ErrorIs(t, err, errCorrupt)
			return
		}
		require.Equal(t, b.stripes[index].Data, stripe.Data)
	})
}

func FuzzParseFileName(f *testing.F) {
	f.Add(fileName{index: 7}.String())
	f.Add(fileName{blob.ID{1}, 65535, "ABCDEFGH", 0}.String())
	f.Add(fileName{index: 64, expiryTime: 1 << 31}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if name, isValid := parseFileName(text); isValid {
			require.Equal(t, text, name.String())
			require.GreaterOrEqual(t, name.getDirectoryIndex(), 0)
		}
	})
}

func FuzzParseSweepState(f *testing.F) {
	f.Add([]byte(`{"next_directory_index":5,"check_times":[1,-1,99999999999]}`))
	f.Add([]byte(`{"next_directory_index":1024}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		now := time.Unix(1e9, 0)
		state := parseSweepState(data, now)
		require.True(t, state.NextDirectoryIndex >= 0 && state.NextDirectoryIndex < directoryCount)
		for _, checkTime := range state.CheckTimes {
			require.True(t, checkTime > 0 && checkTime <= now.Unix())
		}
	})
}

// BenchmarkRead reads 128 MiB of files from the page cache.
func BenchmarkRead(b *testing.B) {
	for _, size := range []int{10_000, 200_000, 16 << 20} {
		for _, isPrivate := range []bool{false, true} {
			b.Run(fmt.Sprintf("size=%d/private=%t", size, isPrivate), func(b *testing.B) {
				h := &harness{t: b, directory: b.TempDir(), capacity: 1 << 30}
				h.startCache()
				var blobs []testBlob
				for seed := range (128 << 20) / size {
					blobs = append(blobs, newTestBlob(b, blob.GetDefaultParams(), seed, size))
					for h.queueBlob(blobs[seed], isPrivate); h.queue.size.Load() > 0; {
						time.Sleep(10 * time.Microsecond)
					}
					h.countHits(blobs[seed])
				}
				b.SetBytes(int64(size))
				for count := 0; b.Loop(); count++ {
					for current, index := blobs[count%len(blobs)], 0; index < len(current.stripes); {
						for _, stripe := range h.readStripes(current, index, 16) {
							bufferpool.Put(stripe.Data)
							index++
						}
					}
				}
			})
		}
	}
}
