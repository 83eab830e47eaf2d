package simulation

import (
	"context"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/cluster/importer"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

func TestImportExtractsNoWholeCopyWhileOnlyAStaleOwnerAnswers(t *testing.T) {
	requireNoExtractionOfADeletedCopy(t, "ABC")
}

func TestImportExtractsNoWholeCopyWhileOnlyAStaleAndAnEmptyOwnerAnswer(t *testing.T) {
	knownbug.ExpectFailure(t, 8782)
	requireNoExtractionOfADeletedCopy(t, "AB", 'C')
}

// requireNoExtractionOfADeletedCopy imports a whole copy whose deletion D has missed, while the other owners are stopped or emptied.
func requireNoExtractionOfADeletedCopy(t *testing.T, stoppedNodes string, emptiedNodes ...rune) {
	runCopyScript(t, func(t *testing.T, s script) {
		b, input := s.storeCopiedBlob()
		current := s.getLatestCommittee()
		s.getNode('D').stop()
		s.requireSuccess(b, newOperation(history.Delete, alice))
		for _, name := range stoppedNodes {
			s.getNode(name).stop()
		}
		for _, name := range emptiedNodes {
			s.wipeNode(name)
		}
		s.getNode('D').start()
		s.advanceTime(3 * time.Second)
		endpoint := rpc.NewEndpoint(rpc.Config{Network: s.network.NewHost(identity.Peer{Role: identity.RoleAdmin, ID: "extractor"})})
		defer endpoint.Close()
		counts := outcomeCounts{}
		require.NoError(t, importer.ImportFiles(s.t.Context(), importer.Config{
			FS: input, Endpoint: endpoint, Now: time.Now, OutputDirectory: "/output",
			GetCommittee: func(context.Context) (*committee.Committee, error) { return current, nil },
			OnResult:     func(result importer.Result) { counts[result.Outcome]++ },
		}, current, []string{storeDirectory + "/copies"}))
		for _, name := range stoppedNodes {
			s.getNode(name).start()
		}
		require.Equal(t, outcomeCounts{importer.Failed: 1}, counts)
		_, err := input.Stat("/output")
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}
