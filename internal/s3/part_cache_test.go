package s3

import (
	"io"
	"math"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func createSpoolFile(t *testing.T, directory, content string) *spoolFile {
	created, err := (&spool{directory: directory}).createFile()
	require.NoError(t, err)
	t.Cleanup(func() { _ = created.Close() })
	file := &spoolFile{File: created}
	_, err = file.writeContent(strings.NewReader(content))
	require.NoError(t, err)
	return file
}

func requireClosed(t *testing.T, file *spoolFile) {
	_, err := file.Stat()
	require.ErrorIs(t, err, os.ErrClosed)
}

func TestPartCacheEvictsTheOldestPartsBeyondItsShareOfTheFreeSpace(t *testing.T) {
	freeSize, directory := int64(8*freeSizeFactor), t.TempDir()
	cache := &partCache{maxCount: maxCachedPartCount, getFreeSize: func() int64 { return freeSize }}
	first, second, third := createSpoolFile(t, directory, "1111"), createSpoolFile(t, directory, "2222"), createSpoolFile(t, directory, "3333")
	cache.addPart("a", first)
	cache.addPart("a", second)
	cache.addPart("b", third)
	requireClosed(t, first)
	require.Equal(t, []*spoolFile{second}, cache.takeFiles("a"))

	freeSize = 0
	cache.evictParts()
	requireClosed(t, third)
	_, err := second.Stat()
	require.NoError(t, err, "a taken file must stay open")
	cache.releaseFiles(second)
	require.Zero(t, cache.openSize)
}

func TestPartCacheLeavesRoomForFilesThatAreBeingWritten(t *testing.T) {
	cache, directory := &partCache{maxCount: maxCachedPartCount, getFreeSize: func() int64 { return 4 * freeSizeFactor }}, t.TempDir()
	first, second := createSpoolFile(t, directory, "1111"), createSpoolFile(t, directory, "2222")
	cache.addPart("a", first)
	endReservation := cache.reserveSpace(1)
	requireClosed(t, first)
	endReservation()
	cache.addPart("a", second)
	require.Equal(t, []*spoolFile{second}, cache.takeFiles("a"))
}

func TestPartCacheLimitsTheCountAndTheAgeOfItsFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := &partCache{maxCount: maxCachedPartCount, getFreeSize: func() int64 { return math.MaxInt64 }}
		for range maxCachedPartCount + 1 {
			cache.addPart("a", new(spoolFile))
		}
		require.Equal(t, maxCachedPartCount, cache.openCount)
		time.Sleep(partCacheTimeout)
		cache.evictParts()
		require.Zero(t, cache.openCount)
	})
}

func TestJoinedPartsAreReadInOrderAndVerified(t *testing.T) {
	var parts joinedParts
	var file *spoolFile
	content := ""
	for _, text := range []string{"", "first", "", "2", "the third", "last"} {
		file, content = createSpoolFile(t, t.TempDir(), text), content+text
		parts = append(parts, localPart{io.NewSectionReader(file, 0, file.size), int64(len(content)), file.checksum})
		require.NoError(t, iotest.TestReader(io.NewSectionReader(parts, 0, int64(len(content))), []byte(content)))
	}
	expectedID, err := client.ComputeID(strings.NewReader(content))
	require.NoError(t, err)
	id, err := parts.computeID()
	require.NoError(t, err)
	require.Equal(t, expectedID, id)

	_, err = file.WriteAt([]byte("L"), 0)
	require.NoError(t, err)
	_, err = parts.computeID()
	require.ErrorContains(t, err, "checksum")
}
