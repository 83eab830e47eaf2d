package simulation

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/cluster/importer"
)

// Bug 8293.
func TestImportAcceptsAFileWhosePairsAreAllErased(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		input, zeros := vfs.NewMem(), make([]byte, 3<<20)
		require.NoError(t, durable.WriteFile(input, "/erased", zeros))
		require.NoError(t, durable.WriteFile(input, "/other", append(zeros, 1)))
		require.Empty(t, s.importFiles(input, s.getLatestCommittee(), false, "/erased"))
		require.Equal(t, outcomeCounts{importer.Failed: 1}, s.importFiles(input, s.getLatestCommittee(), false, "/other"))
	})
}
