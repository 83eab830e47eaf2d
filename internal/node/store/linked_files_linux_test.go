package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// openStoreWithLiveBlob returns a store on the real file system, and the path and content of its only segment.
func openStoreWithLiveBlob(t *testing.T) (s *Store, b testBlob, segmentPath string, content []byte) {
	s, err := Open(Config{FS: disk.DefaultFS, Directory: t.TempDir(), Params: testParams})
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	b = newTestBlob(t, testParams, 0, 100_000)
	require.NoError(t, b.storePair(s, 0, 0))
	_, err = s.MergeRecords(newTestRecord(b.id, 0, blob.NoExpiry))
	require.NoError(t, err)
	segmentPath = s.segments.getPath(1)
	content, err = os.ReadFile(segmentPath)
	require.NoError(t, err)
	return s, b, segmentPath, content
}

// eraseSetAsidePairs does what the collector does within minUnchangedTime.
func eraseSetAsidePairs(t *testing.T, s *Store) {
	for range 2 {
		s.collector.truncatedPairsCheckedAt = time.Time{}
		require.NoError(t, s.collector.eraseTruncatedPairs(t.Context()))
		for _, known := range s.collector.setAsideFiles {
			known.unchangedFrom = time.Time{}
		}
	}
}

func hasFileContent(t *testing.T, path string, expected []byte) bool {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content) == string(expected)
}

// Bug 8140.
func TestErasureInLostFoundFollowsNoLink(t *testing.T) {
	for name, createLink := range map[string]func(target, path string) error{
		"hard link":     os.Link,
		"symbolic link": os.Symlink,
		"linked directory": func(target, path string) error {
			if err := os.Remove(filepath.Dir(path)); err != nil {
				return err
			}
			return os.Symlink(filepath.Dir(target), filepath.Dir(path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, b, segmentPath, content := openStoreWithLiveBlob(t)
			directory := s.getPath(lostFoundDirectoryName)
			require.NoError(t, os.Mkdir(directory, 0o700))
			require.NoError(t, createLink(segmentPath, filepath.Join(directory, getSegmentName(1))))
			eraseSetAsidePairs(t, s)
			require.True(t, hasFileContent(t, segmentPath, content))
			require.NoError(t, b.readPair(t, s, 0))
		})
	}
}

// Bug 8140.
func TestErasureInLostFoundResumesAfterTheOtherLinkIsRemoved(t *testing.T) {
	s, _, _, content := openStoreWithLiveBlob(t)
	backupPath, path := s.getPath("backup"), filepath.Join(s.getPath(lostFoundDirectoryName), getSegmentName(7))
	require.NoError(t, os.WriteFile(backupPath, content, 0o600))
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	require.NoError(t, os.Link(backupPath, path))
	eraseSetAsidePairs(t, s)
	require.True(t, hasFileContent(t, backupPath, content))

	require.NoError(t, os.Remove(backupPath))
	eraseSetAsidePairs(t, s)
	require.False(t, hasFileContent(t, path, content))
}

// Bug 7943. The bytes belong to the other path too, so not even a deletion lets the store erase them.
func TestEndedBlobLeavesALinkedFileInLostFoundOnlyWithItsOtherLink(t *testing.T) {
	for name, createLink := range map[string]func(target, path string) error{"hard link": os.Link, "symbolic link": os.Symlink} {
		t.Run(name, func(t *testing.T) {
			_, b, _, content := openStoreWithLiveBlob(t)
			s, err := Open(Config{FS: disk.DefaultFS, Directory: t.TempDir(), Params: testParams})
			require.NoError(t, err)
			defer s.Close()
			backupPath, path := s.getPath("backup"), filepath.Join(s.getPath(lostFoundDirectoryName), getSegmentName(7))
			require.NoError(t, os.WriteFile(backupPath, content, 0o600))
			require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
			require.NoError(t, createLink(backupPath, path))
			s.SetEndedBlobs(map[blob.ID]Digest{b.id: {}})
			eraseSetAsidePairs(t, s)
			require.True(t, hasFileContent(t, backupPath, content))

			require.NoError(t, os.Remove(path))
			require.NoError(t, os.Rename(backupPath, path))
			eraseSetAsidePairs(t, s)
			require.True(t, hasFileContent(t, path, make([]byte, len(content))))
		})
	}
}

// Bug 8140. The operator has replaced a segment by a link to its backup, which lacks the second pair.
func TestErasureInAnUnlistedSegmentFollowsNoLink(t *testing.T) {
	for name, createLink := range map[string]func(target, path string) error{"hard link": os.Link, "symbolic link": os.Symlink} {
		t.Run(name, func(t *testing.T) {
			s, b, segmentPath, content := openStoreWithLiveBlob(t)
			require.NoError(t, newTestBlob(t, testParams, 1, 100_000).storePair(s, 0, 0))
			backupPath := s.getPath("backup")
			require.NoError(t, os.WriteFile(backupPath, content, 0o600))
			require.NoError(t, os.Remove(segmentPath))
			require.NoError(t, createLink(backupPath, segmentPath))
			s.segments.unlistSegment(1)
			require.NoError(t, s.DeletePair(b.id, 0))
			require.NoError(t, s.collector.eraseObsoletePairs(t.Context()))
			require.True(t, hasFileContent(t, backupPath, content))
		})
	}
}
