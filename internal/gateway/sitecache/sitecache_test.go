package sitecache

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/site"
)

var encodedManifest = []byte(`{"version":1,"files":{"a":{"blob_id":"` + blob.ID{1}.String() + `"}}}`)

func TestConcurrentReadsParseAManifestOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, errRead := NewManifests(1<<20), errors.New("the first reader has left")
		var readCount, failureCount atomic.Int64
		var readers sync.WaitGroup
		for range 100 {
			readers.Go(func() {
				_, err := c.GetManifest(t.Context(), blob.ID{}, 100, func() ([]byte, error) {
					if time.Sleep(time.Second); readCount.Add(1) == 1 {
						return nil, errRead
					}
					return encodedManifest, nil
				})
				if err != nil && assert.ErrorIs(t, err, errRead) {
					failureCount.Add(1)
				}
			})
		}
		readers.Wait()
		require.EqualValues(t, 2, readCount.Load())
		require.EqualValues(t, 1, failureCount.Load())
	})
}

func TestManifestsEvictsTheLeastRecentlyUsed(t *testing.T) {
	c := NewManifests(3 * manifestOverhead)
	var readIndexes []byte
	for _, index := range []byte{0, 1, 0, 2, 0, 2, 1} {
		_, err := c.GetManifest(t.Context(), blob.ID{index}, 100, func() ([]byte, error) {
			readIndexes = append(readIndexes, index)
			return [][]byte{encodedManifest, encodedManifest, []byte("invalid")}[index], nil
		})
		require.Equal(t, index == 2, errors.Is(err, site.ErrInvalidManifest))
	}
	require.Equal(t, []byte{0, 1, 2, 1}, readIndexes)
	require.Len(t, c.entries, 2)
	_, err := c.GetManifest(t.Context(), blob.ID{3}, site.MaxManifestSize+1, nil)
	require.ErrorIs(t, err, site.ErrInvalidManifest)
}

func TestReferencesRenewsInTheBackgroundAndCachesNoAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewReferences(func(result *cache.Result) bool { return time.Since(result.CheckTime) < fetch.MaxResultAge })
		defer c.Close()
		var isLive atomic.Bool
		var checkCount atomic.Int64
		checkReference := func() error {
			_, err := c.CheckReference(t.Context(), ReferenceKey{}, time.Now().Add(time.Hour), func(context.Context) (int64, time.Time, error) {
				checkCount.Add(1)
				checkTime, wasLive := time.Now(), isLive.Load()
				if time.Sleep(100 * time.Millisecond); !wasLive {
					return 0, checkTime, liveness.ErrNotFound
				}
				return blob.NoExpiry, checkTime, nil
			})
			return err
		}
		go func() { assert.ErrorIs(t, checkReference(), liveness.ErrNotFound) }()
		synctest.Wait()
		isLive.Store(true)
		require.NoError(t, checkReference(), "the running check began before the write")
		startTime := time.Now()
		for range 40 {
			time.Sleep(time.Second)
			require.NoError(t, checkReference())
		}
		require.Equal(t, 40*time.Second, time.Since(startTime))
		require.EqualValues(t, 4, checkCount.Load())
		isLive.Store(false)
		time.Sleep(fetch.MaxResultAge)
		require.ErrorIs(t, checkReference(), liveness.ErrNotFound)
	})
}
