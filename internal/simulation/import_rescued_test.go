package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/cluster/importer"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// Bug 8700.
func TestImportReadsSegmentsInAnyDirectory(t *testing.T) {
	for _, directory := range []string{
		"/input/store/index-damaged", "/input/store/copies/monday", "/input/store/reserve", "/input/identity",
	} {
		t.Run(directory, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				s.storeBlob(0)
				s.advanceTime(time.Second)
				input := vfs.NewMem()
				_, err := vfs.Clone(s.getNode('A').disk.cloneSyncedFiles(), input, storeDirectory, "/input/store")
				require.NoError(t, err)
				_, err = vfs.Clone(s.getNode('B').disk.cloneSyncedFiles(), input, storeDirectory+"/segments", directory)
				require.NoError(t, err)
				require.Equal(t, outcomeCounts{importer.Present: 2}, s.importFiles(input, s.getLatestCommittee(), true, "/input"))
			})
		})
	}
}

// Bug 8700. The file is compressed, or belongs to a cluster with other parameters.
func TestImportReportsASegmentWithoutPairsInAnyDirectory(t *testing.T) {
	for _, path := range []string{"/input/0000000001.segment", "/input/0000000001.segment.gz", "/input/0-id.archive.1", "/input/store/backup.tar.zst"} {
		t.Run(path, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				s.storeBlob(0)
				s.advanceTime(time.Second)
				input := vfs.NewMem()
				_, err := vfs.Clone(s.getNode('A').disk.cloneSyncedFiles(), input, storeDirectory, "/input/store")
				require.NoError(t, err)
				require.NoError(t, durable.WriteFile(input, path, []byte("no readable pair")))
				require.Equal(t, outcomeCounts{importer.Present: 1, importer.Failed: 1}, s.importFiles(input, s.getLatestCommittee(), true, "/input"))
			})
		})
	}
}

// storeCopiedBlob returns a new blob, and all files of the node that has its whole copy.
func (s script) storeCopiedBlob() (*blobHistory, *vfs.MemFS) {
	b := s.newBlob(3000)
	s.requireSuccess(b, newOperation(history.Put, alice))
	s.requireCopyRead("", b)
	s.advanceTime(time.Minute)
	holder := s.getCopyHolder(b)
	input := s.getNode(rune(holder[0])).disk.cloneSyncedFiles()
	_, err := vfs.Clone(s.getNode(rune(holder[0])).disk.memory, input, storeDirectory+"/copies", storeDirectory+"/copies")
	require.NoError(s.t, err)
	require.Len(s.t, listAllFiles(input, storeDirectory+"/copies"), 1)
	return b, input
}

// Bug 8703.
func TestImportExtractsTheWholeCopyOfALostBlob(t *testing.T) {
	runCopyScript(t, func(t *testing.T, s script) {
		b, input := s.storeCopiedBlob()
		s.loseEveryIndex(b)
		endpoint := rpc.NewEndpoint(rpc.Config{Network: s.network.NewHost(identity.Peer{Role: identity.RoleAdmin, ID: "extractor"})})
		defer endpoint.Close()
		extractFiles := func(path string) outcomeCounts {
			counts := outcomeCounts{}
			require.NoError(t, importer.ImportFiles(s.t.Context(), importer.Config{
				FS: input, Endpoint: endpoint, Now: time.Now, OutputDirectory: "/output",
				GetCommittee: func(context.Context) (*committee.Committee, error) { return s.getLatestCommittee(), nil },
				OnResult:     func(result importer.Result) { counts[result.Outcome]++ },
			}, s.getLatestCommittee(), []string{path}))
			return counts
		}
		require.Equal(t, outcomeCounts{importer.Stored: 1, importer.Failed: 1}, s.importFiles(input, s.getLatestCommittee(), true, storeDirectory))
		require.Equal(t, outcomeCounts{importer.Present: 1, importer.Extracted: 1}, extractFiles(storeDirectory))
		extracted, err := durable.ReadFile(input, "/output/"+b.id.String())
		require.NoError(t, err)
		require.Equal(t, b.content, extracted)
	})
}

// Bug 8703.
func TestImportSkipsTheWholeCopyOfADecodableOrDeletedBlob(t *testing.T) {
	runCopyScript(t, func(t *testing.T, s script) {
		b, input := s.storeCopiedBlob()
		require.Equal(t, outcomeCounts{importer.Present: 1}, s.importFiles(input, s.getLatestCommittee(), true, storeDirectory))
		s.requireSuccess(b, newOperation(history.Delete, alice))
		s.advanceTime(time.Minute)
		require.Equal(t, outcomeCounts{importer.Deleted: 1}, s.importFiles(input, s.getLatestCommittee(), true, storeDirectory))
	})
}
