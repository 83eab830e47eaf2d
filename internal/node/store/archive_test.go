package store

import (
	"bytes"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// archiveBlobs writes one archive of blobs, and deletes their pairs if that succeeds.
func (f *fixture) archiveBlobs(blobs []testBlob) (ArchiveHeader, error) {
	header := ArchiveHeader{Partition: 1, Marker: Marker{Era: 9, Epoch: 20}}
	var entries []Entry
	var ids []blob.ID
	for _, b := range blobs {
		entry, err := f.GetEntry(b.id)
		require.NoError(f.t, err)
		entries, ids = append(entries, f.IncludeUnreadablePairs(entry)), append(ids, b.id)
		header.Records = append(header.Records, *entry.Record)
	}
	if err := f.WriteArchive(f.t.Context(), header, entries); err != nil {
		return header, err
	}
	return header, f.DeletePairs(ids, func(int, *blob.Record, Pair) bool { return true })
}

func TestArchiveHasItsHeaderAndPairsOfEveryLayout(t *testing.T) {
	for _, isLean := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			blobs := f.storeConvertibleBlobs(isLean, 0, 100, 40*testParams.StripeSize, 9<<20)
			for _, b := range blobs {
				_, err := f.MergeRecords(newTestRecord(b.id, 0, blob.NoExpiry))
				require.NoError(t, err)
			}
			expected, err := f.archiveBlobs(blobs)
			require.NoError(t, err)
			advanceTime(time.Minute)
			f.requireImportableBlobs(blobs)
			content := f.readLostFoundFiles()[0]
			header, err := ReadArchiveHeader(bytes.NewReader(content))
			require.NoError(t, err)
			require.Equal(t, expected, *header)
			content[archivePrefixSize+3]++
			_, err = ReadArchiveHeader(bytes.NewReader(content))
			require.ErrorIs(t, err, errChecksumMismatch)
		})
	}
}

func TestPowerLossKeepsEachPairIndexedOrArchived(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(3)
		require.NoError(t, f.Sync())
		f.runAfterEveryPowerLoss(func() {
			_, err := f.archiveBlobs(blobs)
			require.NoError(t, err)
			advanceTime(10 * time.Second)
		}, func() {
			advanceTime(time.Minute)
			for _, b := range blobs {
				if b.readPair(t, f.Store, 0) != nil {
					f.requireImportableBlobs([]testBlob{b})
				}
			}
			require.Empty(t, f.listFiles("/data", partialArchiveName))
		})
	})
}

func TestArchiveFailsWithoutSpace(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(3)
		f.availableBytes.Store(1)
		f.expireFreeSpace()
		_, err := f.archiveBlobs(blobs)
		require.ErrorIs(t, err, ErrFull)
		f.requireReadableBlobs(blobs)
	})
}

func TestArchiveSetsAsideTheSegmentOfAnUnreadablePair(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(1)
		f.failSegmentOperations(syscall.EIO, errorfs.OpFileReadAt)
		_, err := f.archiveBlobs(blobs)
		require.ErrorIs(t, err, ErrCorrupt)
		_, err = f.archiveBlobs(blobs)
		require.NoError(t, err)
		advanceTime(time.Minute)
		f.requireImportableBlobs(blobs)
	})
}

func FuzzReadArchiveHeader(f *testing.F) {
	f.Add([]byte(archiveMagic + "\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Add([]byte(archiveMagic + "\xff\xff\xff\xff\x00\x00\x00\x00\xa0"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if header, err := ReadArchiveHeader(bytes.NewReader(content)); err == nil && header != nil {
			require.True(t, bytes.HasPrefix(content, []byte(archiveMagic)))
		}
	})
}
