package simulation

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/cluster/importer"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

type outcomeCounts = map[importer.Outcome]int

func (s script) importFiles(input vfs.FS, first *committee.Committee, restoresRecords bool, paths ...string) outcomeCounts {
	endpoint := rpc.NewEndpoint(rpc.Config{Network: s.network.NewHost(identity.Peer{Role: identity.RoleAdmin, ID: "operator"})})
	defer endpoint.Close()
	counts := outcomeCounts{}
	require.NoError(s.t, importer.ImportFiles(s.t.Context(), importer.Config{
		FS: input, Endpoint: endpoint, Now: time.Now, RestoresRecords: restoresRecords,
		GetCommittee: func(context.Context) (*committee.Committee, error) { return s.getLatestCommittee(), nil },
		OnResult:     func(result importer.Result) { counts[result.Outcome]++ },
	}, first, paths))
	return counts
}

func (d *disk) cloneSyncedFiles() *vfs.MemFS { return d.memory.CrashClone(vfs.CrashCloneCfg{}) }

func TestImportReplacesAPairWhoseDamageItsOwnerHasNotNoticed(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeDamagedBlob("")
		intact, damaged := s.getNode('A').disk.cloneSyncedFiles(), s.getNode('A').disk.cloneSyncedFiles()
		for path, content := range s.getNode('A').disk.readSegments(t) {
			content[len(content)/2]++
			require.NoError(t, durable.WriteFile(damaged, path, content))
		}
		for _, name := range "ABC" {
			s.getNode(name).disk.overwriteSegments(t)
		}
		require.Equal(t, outcomeCounts{importer.Damaged: 1}, s.importFiles(damaged, s.getLatestCommittee(), false, storeDirectory))
		require.Equal(t, outcomeCounts{importer.Stored: 1}, s.importFiles(intact, s.getLatestCommittee(), false, storeDirectory))
		require.Equal(t, outcomeCounts{importer.Present: 1}, s.importFiles(damaged, s.getLatestCommittee(), false, storeDirectory))
		s.advanceTime(10 * time.Minute)
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
	})
}

func TestImportOfAnOldDiskRevivesNoBlobAndFollowsItsSlot(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		kept, deleted, expired := s.storeBlob(0), s.storeBlob(0), s.storeBlob(time.Minute)
		s.advanceTime(time.Second)
		oldDisk, oldCommittee := s.getNode('A').disk.cloneSyncedFiles(), s.getLatestCommittee()
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(deleted))
		s.advanceTime(3 * time.Minute)
		s.moveSlots("A", "E")
		s.advanceTime(time.Minute)
		for _, restoresRecords := range []bool{false, true} {
			require.Equal(t, outcomeCounts{importer.Present: 1, importer.Deleted: 2}, s.importFiles(oldDisk, oldCommittee, restoresRecords, storeDirectory))
		}
		for _, absent := range []*blobHistory{deleted, expired} {
			require.Equal(t, http.StatusNotFound, s.readRepeatedly(absent, 5*time.Second))
			require.False(t, s.holdsPair('E', absent))
		}
		s.finishScript(kept)
	})
}

func TestImportFailsWithinOneTimeoutForAnOwnerThatIsDown(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		blobs := s.storeBlobs(40)
		s.advanceTime(time.Second)
		input := s.getNode('A').disk.cloneSyncedFiles()
		s.getNode('A').stop()
		startTime := time.Now()
		require.Equal(t, outcomeCounts{importer.Failed: len(blobs)}, s.importFiles(input, s.getLatestCommittee(), false, storeDirectory+"/segments"))
		require.Less(t, time.Since(startTime), time.Minute)
	})
}
