package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestCommitWhoseReplicationWaitIsCancelledFails(t *testing.T) {
	t.Parallel()
	// This setting would hide the warning from a session that does not override it.
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on")+"&client_min_messages=error")
	f.writer.SetMaxOpenConns(1)
	upload := f.beginUpload(t, "key")
	f.disconnectStandby(t)
	result := make(chan error, 1)
	go func() { result <- f.commitUpload(t.Context(), upload) }()
	require.Eventually(t, func() bool { return f.countWaitingCommits(t) > 0 }, time.Minute, 50*time.Millisecond)
	_, err := f.reader.Exec("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	require.NoError(t, err)
	err = <-result
	require.True(t, IsUnavailable(err), "error %v, expected one with an unknown outcome", err)

	f.setStandby(t, "")
	require.NoError(t, f.waitForReplicas(t.Context()), "the warning fails the next transaction of its connection")
}
