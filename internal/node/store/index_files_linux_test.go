package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/disk"
)

func TestRecordsSurviveTheReplacementOfTheLogByACopy(t *testing.T) {
	config := Config{FS: disk.DefaultFS, Directory: t.TempDir(), Params: testParams}
	opened, err := Open(config)
	require.NoError(t, err)
	require.NoError(t, opened.Sync())
	paths, err := filepath.Glob(filepath.Join(config.Directory, indexDirectoryName, "*.log"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, durable.WriteFile(config.FS, path, content))
	}
	_, err = opened.MergeRecords(newTestRecord(blob.ID{}, 0, blob.NoExpiry))
	require.NoError(t, err)
	require.NoError(t, opened.Sync())
	require.NoError(t, opened.Close())

	opened, err = Open(config)
	require.NoError(t, err)
	require.Equal(t, 1, opened.GetRecordCount(0))
	require.NoError(t, opened.Close())
}
