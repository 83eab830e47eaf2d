package store

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// pairFactory makes any number of pairs from a few encoded blobs, by giving them new IDs. It skips the hash check.
type pairFactory struct{ templates []testBlob }

// newPairFactory returns blobs with the sizes of the standard corpus's quantiles, times scale.
func newPairFactory(b *testing.B, scale float64) (factory pairFactory) {
	const templateCount = 16
	for index := range templateCount {
		quantile := math.Sqrt2 * math.Erfinv(2*(float64(index)+0.5)/templateCount-1)
		size := scale * max(200_000, 600_000*math.Exp(0.8*quantile))
		factory.templates = append(factory.templates, newTestBlob(b, blob.GetDefaultParams(), index, int(size)))
	}
	return factory
}

func (f pairFactory) getPair(index, partition, shard int) (identifiedPair, testBlob) {
	id := blob.ID(blob.Sum(fmt.Append(nil, index)))
	template := f.templates[int(id[5])%len(f.templates)]
	id[0] = byte(partition)
	return identifiedPair{id, Pair{Shard: shard, BlobSize: template.metadata.GetLayout().Size}}, template
}

// uploadPair is CreatePair, WriteGroup and Commit.
func (f pairFactory) uploadPair(s *Store, pair identifiedPair, template testBlob) error {
	length, group := s.getPairLength(pair.Pair), s.getSegmentGroup(pair.id, pair.Shard)
	target, position, err := s.segments.allocateExtent(group, length)
	if err != nil {
		return err
	}
	pair.location = position
	seed, layout := getChecksumSeed(pair.id, pair.Pair), template.metadata.GetLayout()
	stored := seed.appendBlocks(make([]byte, 0, length), getMetadataRun(layout), template.metadata.Bytes())
	for group, pairGroups := range template.pairGroups {
		primaries, secondaries := getGroupRuns(layout, group)
		stored = seed.appendBlocks(stored, primaries, pairGroups[0])
		stored = seed.appendBlocks(stored, secondaries, pairGroups[0][primaries.getDataLength():])
	}
	if err := target.writeBytes(stored, position.offset); err != nil {
		return err
	}
	return (&PairWriter{store: s, id: pair.id, pair: pair.Pair, segment: target, maxUpdateTime: math.MaxInt64}).Commit()
}

// getWrittenBytes returns what this process has sent to the disk, without the file system's journal.
func getWrittenBytes(b *testing.B) float64 {
	content, err := os.ReadFile("/proc/self/io")
	require.NoError(b, err)
	count, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^write_bytes: (\d+)`).FindSubmatch(content)[1]), 64)
	require.NoError(b, err)
	return count
}

// BenchmarkRelease uploads 1.8 GB of the standard corpus's pairs to TMPDIR from 64 goroutines, with segments by slot
// or shared. It then deletes a tenth of the slots, and half of the remaining pairs, and returns their space.
func BenchmarkRelease(b *testing.B) {
	const pairCount = 30_000
	factory := newPairFactory(b, 1)
	for _, slotCount := range []int{16, 64, 1024} {
		for _, layout := range []string{"slot", "shared"} {
			b.Run(fmt.Sprintf("slots=%d/%s", slotCount, layout), func(b *testing.B) {
				config := Config{
					FS:              disk.DefaultFS,
					Directory:       b.TempDir(),
					Params:          blob.GetDefaultParams(),
					MaxOpenSegments: 4096,
				}
				if layout == "slot" {
					config.GetSlotCount = func() int { return 1 }
				}
				s, err := Open(config)
				require.NoError(b, err)
				defer s.Close()
				getPair := func(index int) (identifiedPair, testBlob) {
					slot := int(blob.Sum(fmt.Append(nil, "slot", index))[0])<<2 | index%4
					return factory.getPair(index, slot%slotCount%256, slot%slotCount/256)
				}
				startTime := time.Now()
				runConcurrently(b, 64, pairCount, func(index int) error {
					pair, template := getPair(index)
					return factory.uploadPair(s, pair, template)
				})
				b.ReportMetric(pairCount/time.Since(startTime).Seconds(), "uploads/s")
				deletePairs := func(name string, isDeleted func(int, identifiedPair) bool) {
					unix.Sync()
					before, writtenBytes, startTime := s.GetUsage(), getWrittenBytes(b), time.Now()
					for index := range pairCount {
						if pair, _ := getPair(index); isDeleted(index, pair) {
							require.NoError(b, s.DeletePair(pair.id, pair.Shard))
						}
					}
					for _, target := range s.segments.segments {
						target.lastGarbageAt = time.Time{}
					}
					require.NoError(b, s.collector.collectGarbage(b.Context()))
					require.NoError(b, s.collector.removeEmptySegments(b.Context()))
					after := s.GetUsage()
					deletedBytes := float64(before.LiveBytes - after.LiveBytes)
					b.ReportMetric(time.Since(startTime).Seconds()/deletedBytes*1e9, name+"-s/GB")
					b.ReportMetric(100*(getWrittenBytes(b)-writtenBytes)/deletedBytes, name+"-written-%")
					b.ReportMetric(100*float64(before.StoredBytes-after.StoredBytes)/deletedBytes, name+"-returned-%")
				}
				deletePairs("release", func(_ int, pair identifiedPair) bool { return pair.id[0]%10 == 3 })
				deletePairs("delete", func(_ int, pair identifiedPair) bool { return pair.id[9]%2 == 0 })
			})
		}
	}
}

// BenchmarkStream appends 4 GB of pairs of about 2.5 MB to TMPDIR in four streams, and reads them back. It does so
// on an idle disk, and beside 2,000 cold sliver reads a second, whose p99 it reports, without and with urgency.
func BenchmarkStream(b *testing.B) {
	const streamCount, streamBytes, batchBytes = 4, 1 << 30, 64 << 20
	factory := newPairFactory(b, 40)
	s, err := Open(Config{FS: disk.DefaultFS, Directory: b.TempDir(), Params: blob.GetDefaultParams()})
	require.NoError(b, err)
	defer s.Close()
	appendSlot := func(partition int) (err error) {
		appender := s.NewPairAppender()
		defer appender.Close()
		for index, size := partition<<20, int64(0); size < streamBytes && err == nil; index++ {
			pair, template := factory.getPair(index, partition, 0)
			for group := 0; group < len(template.pairGroups) && err == nil; group++ {
				err = appender.appendGroup(b.Context(), appendedPair{identifiedPair: pair}, group,
					template.metadata.Bytes(), template.pairGroups[group][0])
			}
			length := s.getPairLength(pair.Pair)
			if size += length; size%batchBytes < length && err == nil {
				err = commitBatch(appender)
			}
		}
		return err
	}
	readSlot := func(partition int) error {
		pairs, err := s.listPairs(partition, committee.NewShardSet(0))
		var keys []GroupKey
		for _, pair := range pairs {
			for group := range s.getLayout(Pair{BlobSize: pair.BlobSize}).GetGroupCount() {
				keys = append(keys, GroupKey{ID: pair.id, Group: group})
			}
		}
		for batch := range slices.Chunk(keys, 13) {
			content, err := s.ReadGroups(b.Context(), disk.Normal, 0, batch, math.MaxInt)
			if err != nil {
				return err
			}
			content.Release()
		}
		return err
	}
	for round, name := range []string{"idle", "shared", "urgent"} {
		s.SetHandoverUrgency(float64(round / 2))
		for _, step := range []struct {
			name string
			run  func(int) error
		}{{"write", appendSlot}, {"read", readSlot}} {
			stopReads := func() float64 { return 0 }
			if round > 0 {
				stopReads = startColdReads(b, s)
			}
			startTime, startCPU := time.Now(), getCPUTime(b)
			runConcurrently(
				b,
				streamCount,
				streamCount,
				func(stream int) error { return step.run(round*streamCount + stream) },
			)
			gigabytes, prefix := streamCount*streamBytes/1e9, name+"-"+step.name
			b.ReportMetric(gigabytes/time.Since(startTime).Seconds(), prefix+"-GB/s")
			if p99 := stopReads(); round > 0 {
				b.ReportMetric(p99, prefix+"-p99-ms")
			} else {
				b.ReportMetric((getCPUTime(b)-startCPU).Seconds()/gigabytes, prefix+"-CPU-s/GB")
			}
		}
	}
	stopReads := startColdReads(b, s)
	time.Sleep(2 * time.Second)
	b.ReportMetric(stopReads(), "alone-p99-ms")
}

// startColdReads reads random slivers of the pairs in partition 0 until stop, which returns their p99 in ms.
func startColdReads(b *testing.B, s *Store) (stop func() float64) {
	const readerCount, period = 16, 8 * time.Millisecond
	evictPageCache(b, s.config.Directory)
	pairs, err := s.listPairs(0, committee.NewShardSet(0))
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	var readers sync.WaitGroup
	latencies := make([][]time.Duration, readerCount)
	for index := range readerCount {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(index), 0))
			for ; ctx.Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(2 * period)))) {
				id, startTime := pairs[random.IntN(len(pairs))].id, time.Now()
				pair, _, _ := s.findPair(id, 0)
				reader, err := s.OpenPair(Entry{ID: id, Pairs: []Pair{pair}}, 0)
				if err == nil {
					_, _, err = reader.ReadSlivers(random.IntN(reader.GetLayout().GetStripeCount()), 1, nil)
					reader.Close()
				}
				if latencies[index] = append(latencies[index], time.Since(startTime)); err != nil {
					b.Error(err)
				}
			}
		})
	}
	time.Sleep(100 * time.Millisecond)
	return func() float64 {
		cancel()
		readers.Wait()
		sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
		return sorted[len(sorted)*99/100].Seconds() * 1000
	}
}
