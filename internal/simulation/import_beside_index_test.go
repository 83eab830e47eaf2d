package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/cluster/importer"
)

// Bug 8660.
func TestImportReadsEverythingBesideTheFilesOfAnIndex(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.storeBlob(0)
		s.advanceTime(time.Second)
		input := vfs.NewMem()
		for _, copied := range []struct {
			node                rune
			source, destination string
		}{{'A', "/index", ""}, {'A', "/segments", ""}, {'B', "/segments", "/segments"}, {'C', "", "/other"}} {
			_, err := vfs.Clone(s.getNode(copied.node).disk.cloneSyncedFiles(), input, storeDirectory+copied.source, "/rescue"+copied.destination)
			require.NoError(t, err)
		}
		require.NoError(t, durable.WriteFile(input, "/rescue/notes.txt", []byte("notes")))
		require.Equal(t, outcomeCounts{importer.Present: 3}, s.importFiles(input, s.getLatestCommittee(), true, "/rescue"))

		require.NoError(t, durable.WriteFile(input, "/rescue/0000000099.segment", []byte("damaged")))
		require.Equal(t, outcomeCounts{importer.Present: 3, importer.Failed: 1}, s.importFiles(input, s.getLatestCommittee(), true, "/rescue"))
	})
}
