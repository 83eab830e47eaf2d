package store

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/node/disk"
)

var (
	footprintPairCount = flag.Int("pairs", 2_600_000, "pairs in BenchmarkFootprint")
	footprintDirectory = flag.String(
		"footprint-directory",
		"",
		"store that BenchmarkFootprint filled, for its child process",
	)
	// The index does not depend on the size of a pair, so small pairs stand in for 6.6 TB.
	footprintParams = blob.Params{ShardCount: 4, PartitionCount: 256, StripeSize: blob.DefaultStripeSize}
)

func getFootprintContent(i int) []byte { return fmt.Append(nil, "blob ", i) }

// runConcurrently calls task for 0 to count-1 on workerCount goroutines.
func runConcurrently(b *testing.B, workerCount, count int, task func(int) error) {
	var workers errgroup.Group
	var next atomic.Int64
	for range workerCount {
		workers.Go(func() (err error) {
			for i := int(next.Add(1)) - 1; i < count && err == nil; i = int(next.Add(1)) - 1 {
				err = task(i)
			}
			return err
		})
	}
	require.NoError(b, workers.Wait())
}

// BenchmarkFootprint fills a store in TMPDIR. Then a fresh process opens it with an empty page
// cache, three times, and reports the time to open, disk reads, memory and idle CPU.
func BenchmarkFootprint(b *testing.B) {
	if *footprintDirectory != "" {
		measureFootprint(b)
		return
	}
	directory := b.TempDir()
	s, err := Open(Config{FS: vfs.Default, Directory: directory, Params: footprintParams})
	require.NoError(b, err)
	codec, err := erasure.NewCodec(footprintParams)
	require.NoError(b, err)
	// A handover arrives in the order of the IDs.
	const batchSize = 10_000
	order := make([]uint64, *footprintPairCount)
	for i := range order {
		id := blob.Sum(getFootprintContent(i))
		order[i] = uint64(binary.BigEndian.Uint32(id[:]))<<32 | uint64(i)
	}
	slices.Sort(order)
	runConcurrently(b, 8, *footprintPairCount/batchSize, func(batch int) error {
		appender := s.NewPairAppender()
		defer appender.Close()
		for _, key := range order[batch*batchSize:][:batchSize] {
			metadata, pairGroups, err := codec.EncodeBlob(getFootprintContent(int(uint32(key))))
			if err != nil {
				return err
			}
			_, err = s.MergeRecords(newTestRecord(metadata.GetID(), 0, blob.NoExpiry))
			if err := errors.Join(err, testBlob{metadata.GetID(), metadata, pairGroups}.appendGroups(appender, 0, 0, 0, 1)); err != nil {
				return err
			}
		}
		return commitBatch(appender)
	})
	b.ReportMetric(float64(*footprintPairCount)/b.Elapsed().Seconds(), "pairs/s")
	require.NoError(b, s.Close())
	for range 3 {
		evictPageCache(b, directory)
		output, err := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=Footprint", "-test.benchtime=1x",
			"-pairs", strconv.Itoa(*footprintPairCount), "-footprint-directory", directory).CombinedOutput()
		require.NoError(b, err, "%s", output)
		b.Logf("%s", regexp.MustCompile(`ns/op.*`).Find(output))
	}
}

func evictPageCache(b *testing.B, directory string) {
	require.NoError(b, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}))
}

func measureFootprint(b *testing.B) {
	var readCount atomic.Int64
	countingFS := errorfs.Wrap(disk.DefaultFS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
	s, err := Open(Config{FS: countingFS, Directory: *footprintDirectory, Params: footprintParams})
	require.NoError(b, err)
	defer s.Close()
	b.ReportMetric(b.Elapsed().Seconds(), "open-s")
	require.EqualValues(b, *footprintPairCount, s.GetUsage().PairCount)

	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	startCPU := getCPUTime(b)
	require.NoError(b, s.Run(ctx))
	b.ReportMetric((getCPUTime(b)-startCPU).Seconds()*100/10, "idle-CPU-%")

	const sampleCount = 200_000
	readCount.Store(0)
	startCPU = getCPUTime(b)
	runConcurrently(b, 16, sampleCount, func(int) error {
		return readFirstSliver(s, blob.ID(blob.Sum(getFootprintContent(rand.IntN(*footprintPairCount)))))
	})
	b.ReportMetric(float64(readCount.Load())/sampleCount, "reads/sliver")
	b.ReportMetric(float64((getCPUTime(b)-startCPU).Microseconds())/sampleCount, "CPU-us/sliver")
	startCPU = getCPUTime(b)
	pairs, err := s.listPairs(0, committee.NewFullSet(1))
	require.NoError(b, err)
	for groups := range s.batchGroups(pairs, scrubBatchBytes) {
		content, err := s.readStoredGroups(b.Context(), disk.Normal, groups, make([]bool, len(groups)))
		require.NoError(b, err)
		content.Release()
	}
	b.ReportMetric(float64((getCPUTime(b)-startCPU).Microseconds())/float64(len(pairs)), "scrub-CPU-us/pair")
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(b, err)
	peakKiB, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(b, err)
	b.ReportMetric(float64(peakKiB)/1024, "peak-RSS-MiB")
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func readFirstSliver(s *Store, id blob.ID) error {
	entry, _, _ := s.FindPublicPairs(id, time.Now())
	reader, err := s.OpenPair(entry, 0)
	if err != nil {
		return err
	}
	defer reader.Close()
	buffer, _, err := reader.ReadSlivers(0, 1, make([][]byte, 0, 1))
	bufferpool.Put(buffer)
	return err
}

func BenchmarkHotRead(b *testing.B) {
	s, err := Open(Config{FS: disk.DefaultFS, Directory: b.TempDir(), Params: blob.GetDefaultParams()})
	require.NoError(b, err)
	defer s.Close()
	stored := newTestBlob(b, blob.GetDefaultParams(), 0, 1<<20)
	require.NoError(b, stored.storePair(s, 0, 0))
	_, err = s.MergeRecords(newTestRecord(stored.id, 0, blob.NoExpiry))
	require.NoError(b, errors.Join(err, s.Sync(), s.index.db.Flush()))
	b.ReportAllocs()
	for b.Loop() && err == nil {
		err = readFirstSliver(s, stored.id)
	}
	require.NoError(b, err)
}

// BenchmarkIngest commits pairs from 32 goroutines to TMPDIR. The raw variant is the limit of the
// disk: each goroutine appends as many bytes to its own file and syncs it.
func BenchmarkIngest(b *testing.B) {
	const workerCount = 32
	params := blob.GetDefaultParams()
	for _, size := range []int{1 << 20, 36 << 20} {
		var blobs []testBlob
		for seed := range 4 {
			blobs = append(blobs, newTestBlob(b, params, seed, size))
		}
		pairSize := blobs[0].metadata.GetLayout().GetPairSize()
		b.Run(fmt.Sprintf("store/blob=%dMiB", size>>20), func(b *testing.B) {
			s, err := Open(Config{FS: vfs.Default, Directory: b.TempDir(), Params: params})
			require.NoError(b, err)
			defer s.Close()
			b.SetBytes(pairSize)
			b.ResetTimer()
			runConcurrently(
				b,
				workerCount,
				b.N,
				func(i int) error { return blobs[i%4].storePair(s, i/4%params.ShardCount, 0) },
			)
			b.StopTimer()
		})
		b.Run(fmt.Sprintf("raw/blob=%dMiB", size>>20), func(b *testing.B) {
			directory, data := b.TempDir(), make([]byte, pairSize)
			b.SetBytes(pairSize)
			runConcurrently(b, workerCount, workerCount, func(worker int) error {
				file, err := os.Create(filepath.Join(directory, strconv.Itoa(worker)))
				for i := worker; i < b.N && err == nil; i += workerCount {
					if _, err = file.Write(data); err == nil {
						err = unix.Fdatasync(int(file.Fd()))
					}
				}
				_ = file.Close()
				return err
			})
		})
	}
}
