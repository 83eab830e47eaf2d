package store

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/node/disk"
)

func TestScrubReturnsToEachPairAfterOnePass(t *testing.T) {
	const blobCount, passDuration = 36, 24 * time.Hour
	for _, restartInterval := range []time.Duration{12 * passDuration, passDuration / 5} {
		t.Run(fmt.Sprint(restartInterval), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				lastReadAt := map[errorfs.Op]time.Time{}
				for _, b := range f.storeBlobs(blobCount, scrubBatchBytes*5/4) {
					entry, err := f.GetEntry(b.id)
					require.NoError(t, err)
					position := entry.Pairs[0].location
					lastReadAt[errorfs.Op{Path: getSegmentName(position.segment), Offset: position.offset}] = time.Now()
				}
				rate := float64(f.GetUsage().LiveBytes) / passDuration.Seconds()
				var mutex sync.Mutex
				var maxGap time.Duration
				f.setInjector(func(op errorfs.Op) error {
					if op.Kind != errorfs.OpFileReadAt {
						return nil
					}
					mutex.Lock()
					defer mutex.Unlock()
					for start, readAt := range lastReadAt {
						maxGap = max(maxGap, time.Since(readAt))
						if strings.HasSuffix(op.Path, start.Path) && disk.AlignDown(op.Offset) == disk.AlignDown(start.Offset) {
							lastReadAt[start] = time.Now()
						}
					}
					return nil
				})
				f.stopStore()
				// Only the scrub runs, since the other tasks would take minutes for these days.
				for range 12 * passDuration / restartInterval {
					opened, err := Open(f.getConfig())
					require.NoError(t, err)
					opened.scrubber.rate = rate
					ctx, cancel := context.WithTimeout(t.Context(), restartInterval)
					opened.repeatTask(ctx, "scrub", scrubStartDelay, scrubPause, opened.scrubber.scrubPairs)
					cancel()
					require.NoError(t, opened.Close())
				}
				require.Less(t, maxGap, passDuration*7/6)
			})
		})
	}
}

func TestScrubSavesItsCursorOnlyWhileTheIndexHasSpace(t *testing.T) {
	// The reserve is 1 MiB, so both disks refuse new pairs.
	for availableBytes, expectsSave := range map[int64]bool{512 << 10: true, 64 << 10: false} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.storeBlobs(4, scrubBatchBytes*5/4)
			rate := float64(f.GetUsage().LiveBytes) / time.Hour.Seconds()
			f.stopStore()
			f.availableBytes.Store(availableBytes)
			opened, err := Open(f.getConfig())
			require.NoError(t, err)
			defer func() { require.NoError(t, opened.Close()) }()
			require.False(t, opened.GetUsage().Writable)
			opened.scrubber.rate = rate
			require.NoError(t, opened.scrubber.scrubPairs(t.Context()))
			require.NoError(t, opened.index.syncChanges())
			value, err := readValue(opened.index.db.DB, scrubProgressKey)
			require.NoError(t, err)
			require.Equal(t, expectsSave, value != nil, "with %d bytes available", availableBytes)
		})
	}
}
