package simulation

import (
	"io/fs"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/cluster/importer"
)

// restrictedFS refuses to list one directory.
type restrictedFS struct {
	vfs.FS
	forbiddenPath string
}

func (r restrictedFS) List(path string) ([]string, error) {
	if path == r.forbiddenPath {
		return nil, fs.ErrPermission
	}
	return r.FS.List(path)
}

// Bug 8292.
func TestImportContinuesBesideTheLostAndFoundOfExt4(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.storeBlob(0)
		s.advanceTime(time.Second)
		input := vfs.NewMem()
		require.NoError(t, input.MkdirAll("/mount/lost+found", 0o700))
		_, err := vfs.Clone(s.getNode('A').disk.cloneSyncedFiles(), input, storeDirectory, "/mount/store")
		require.NoError(t, err)
		require.Equal(t, outcomeCounts{importer.Present: 1, importer.Failed: 1},
			s.importFiles(restrictedFS{input, "/mount/lost+found"}, s.getLatestCommittee(), true, "/mount"))
	})
}
