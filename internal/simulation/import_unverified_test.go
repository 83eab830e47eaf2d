package simulation

import (
	"context"
	"io/fs"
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

// Bug 8750.
func TestImportReportsACompressedFileUnlessItIsALog(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.storeBlob(0)
		s.advanceTime(time.Second)
		input := vfs.NewMem()
		_, err := vfs.Clone(s.getNode('A').disk.cloneSyncedFiles(), input, storeDirectory, "/input/store")
		require.NoError(t, err)
		for name, content := range map[string]string{"node.log.1.gz": "\x1f\x8b\x08log", "syslog.2.gz": "\x1f\x8b\x08log", "notes": "BZh"} {
			require.NoError(t, durable.WriteFile(input, "/input/"+name, []byte(content)))
		}
		require.Equal(t, outcomeCounts{importer.Present: 1}, s.importFiles(input, s.getLatestCommittee(), true, "/input"))
		for _, content := range []string{"\x1f\x8b\x08gzip", "BZh91AY&SYbzip2", "\xfd7zXZ\x00xz", "\x28\xb5\x2f\xfdzstd", "\x04\x22\x4d\x18lz4"} {
			require.NoError(t, durable.WriteFile(input, "/input/blog-backup", []byte(content)))
			require.Equal(t, outcomeCounts{importer.Present: 1, importer.Failed: 1}, s.importFiles(input, s.getLatestCommittee(), true, "/input"), "%q", content)
		}
	})
}

// Bug 8751.
func TestImportExtractsNoWholeCopyWhileNoOwnerAnswers(t *testing.T) {
	runCopyScript(t, func(t *testing.T, s script) {
		b, input := s.storeCopiedBlob()
		s.requireSuccess(b, newOperation(history.Delete, alice))
		current := s.getLatestCommittee()
		endpoint := rpc.NewEndpoint(rpc.Config{Network: s.network.NewHost(identity.Peer{Role: identity.RoleAdmin, ID: "extractor"})})
		endpoint.Close() // Every call fails, as without a route to the nodes.
		counts := outcomeCounts{}
		require.NoError(t, importer.ImportFiles(s.t.Context(), importer.Config{
			FS: input, Endpoint: endpoint, Now: time.Now, OutputDirectory: "/output",
			GetCommittee: func(context.Context) (*committee.Committee, error) { return current, nil },
			OnResult:     func(result importer.Result) { counts[result.Outcome]++ },
		}, current, []string{storeDirectory + "/copies"}))
		require.Equal(t, outcomeCounts{importer.Failed: 1}, counts)
		_, err := input.Stat("/output")
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}
