package e2e_test

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3RefusesARestoredCatalogThatHadNotServedBeforeAnotherRestore(t *testing.T) {
	t.Parallel()
	s := startSnapshotSetup(t)
	backupPath := s.server.writeUnmarkedCopy(t)
	s.crashInstance(t, syscall.SIGKILL)
	s.server.replaceServiceToken(t, s.localCluster)
	first, second := s.server.copyWithCatalog(t, backupPath), s.server.copyWithCatalog(t, backupPath)
	for _, restored := range []*s3Server{first, second} {
		output, err := restored.runServiceCommand("finish-restore")
		require.NoError(t, err, output)
	}
	first.requireOutdated(t)
	second.startProcess(t)
}

// The first copy has replaced the checkpoint that both share, and the second starts before that has ended.
func TestS3RefusesOneOfTwoCopiesOfTheEarlierReleaseThatStartTogether(t *testing.T) {
	t.Parallel()
	old := startLegacyS3Setup(t, catalogtest.NewSQLiteLocation(t))
	createS3Bucket(t, old.server.url, old.alice, "bucket", "")
	copyPath := old.server.writeUnmarkedCopy(t)
	old.server.process.stopWithSignal(t, syscall.SIGTERM)
	s := snapshotSetup{localCluster: old.localCluster, link: startFaultyLink(t, old.localCluster)}
	s.link.handlesCheckpoints.Store(true)
	s.refuseRequests(func(*http.Request) bool { return false })
	s.server = startS3Server(t, s.localCluster, s.link.url, old.server.catalogFlags[len(old.server.catalogFlags)-1])
	waitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, s.server.process.getOutput(), "recording the catalog in the cluster failed")
	})
	s.crashInstance(t, syscall.SIGTERM)
	s.server.copyWithCatalog(t, copyPath).requireOutdated(t)
	s.server.startProcess(t)
}
