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
				_, err := c.GetManifest(t.Context(), blob.ID{}, 100, time.Now().Add(time.Minute), func(context.Context) ([]byte, error) {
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
		_, err := c.GetManifest(t.Context(), blob.ID{index}, 100, time.Now().Add(time.Minute), func(context.Context) ([]byte, error) {
			readIndexes = append(readIndexes, index)
			return [][]byte{encodedManifest, encodedManifest, []byte("invalid")}[index], nil
		})
		require.Equal(t, index == 2, errors.Is(err, site.ErrInvalidManifest))
	}
	require.Equal(t, []byte{0, 1, 2, 1}, readIndexes)
	require.Len(t, c.entries, 2)
	_, err := c.GetManifest(t.Context(), blob.ID{3}, site.MaxManifestSize+1, time.Time{}, nil)
	require.ErrorIs(t, err, site.ErrInvalidManifest)
}
