package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
)

// Bug 8000. The earlier disk has records of an era that the restore has forgotten, so they have the higher ranks.
func TestImportOfDisksFromBothSidesOfALossRestoresTheLaterWrites(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		backup, err := s.controller.GetBackup(t.Context())
		require.NoError(t, err)
		s.waitForEras(blob.RetainedEraCount / 2)
		s.tombstoneRetention = control.DefaultTombstoneRetention
		s.restartController()
		o, takenDown := s.storeOutrankedBlobs(), s.storeBlob(0)
		s.requireSuccess(takenDown, newOperation(history.DeleteAll, admin))
		s.restoreWithout('D', backup, o.saved, o.deleted, o.private, takenDown)
		earlierDisk := s.getNode('D').disk.cloneSyncedFiles()
		s.getNode('D').replaceDisk(vfs.NewCrashableMem())
		s.getNode('D').start()
		s.overwriteOutrankedBlobs(o)
		s.requireSuccess(takenDown, newOperation(history.Put, admin))

		s.advanceTime(time.Minute)
		laterDisks := s.swapDisks(newEmptyDisks("ABCE"))
		s.applyChange(control.Change{DeclareLost: getNodeIDs("ABCE")})
		s.requireSettled()
		input := vfs.NewMem()
		for path, source := range map[string]vfs.FS{"/earlier": earlierDisk, "/a": laterDisks['A'], "/b": laterDisks['B']} {
			_, err := vfs.Clone(source, input, storeDirectory, path)
			require.NoError(t, err)
		}
		s.importFiles(input, s.getLatestCommittee(), true, "/earlier", "/a", "/b")
		s.advanceTime(time.Minute)
		s.requireLaterWrites(o)
		require.Equal(t, http.StatusOK, s.reader.readBlob(takenDown))
	})
}
