package e2e_test

import (
	"database/sql"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// postgresSetup is an s3Setup with its own PostgreSQL server.
type postgresSetup struct {
	s3Setup
	location string
	database *sql.DB
}

func startPostgresSetup(t *testing.T) postgresSetup {
	location := catalogtest.StartPostgres(t, "fsync=on")
	database, err := sql.Open("pgx", location)
	require.NoError(t, err)
	t.Cleanup(func() { database.Close() })
	return postgresSetup{startS3Setup(t, location), location, database}
}

// countWaitingSessions returns the number of sessions with waitEvent, as pg_stat_activity names it.
func (s postgresSetup) countWaitingSessions(t require.TestingT, waitEvent string) (sessionCount int) {
	require.NoError(t,
		s.database.QueryRow("SELECT count(*) FROM pg_stat_activity WHERE wait_event = $1", waitEvent).Scan(&sessionCount))
	return sessionCount
}

func (s postgresSetup) beginTransaction(t *testing.T, statement string) *sql.Tx {
	transaction, err := s.database.BeginTx(t.Context(), nil)
	require.NoError(t, err)
	_, err = transaction.Exec(statement)
	require.NoError(t, err)
	return transaction
}

func (s postgresSetup) setStandby(t *testing.T, name string) {
	for _, statement := range []string{"ALTER SYSTEM SET synchronous_standby_names = '" + name + "'", "SELECT pg_reload_conf()"} {
		_, err := s.database.Exec(statement)
		require.NoError(t, err)
	}
}

// disconnectStandby returns once commits wait for a synchronous replica that does not exist.
func (s postgresSetup) disconnectStandby(t *testing.T) {
	s.setStandby(t, "unreachable")
	// The setting is in force once a commit waits.
	waitUntil(t, func(c *assert.CollectT) {
		go s.database.Exec("SELECT pg_logical_emit_message(TRUE, 'test', '')") //nolint:errcheck // Only its wait matters.
		require.Positive(c, s.countWaitingSessions(c, "SyncRep"))
	})
}

// A commit whose wait for the replica was cancelled is visible, so the state that a repeated write finds proves nothing.
func TestS3RepeatedWriteWaitsForTheSynchronousReplica(t *testing.T) {
	t.Parallel()
	s := startPostgresSetup(t)
	target, body := uploadSinglePart(t, createS3Bucket(t, s.server.url, s.alice, "bucket", ""), "content")
	s.sendSigned(t, http.MethodPost, target, body).requireStatus(t, http.StatusOK)
	s.server.waitUntilCollected(t)
	s.disconnectStandby(t)
	requests := []*http.Request{
		s.signRequest(t, http.MethodPost, target, body),
		s.signRequest(t, http.MethodDelete, "/bucket/absent", ""),
		s.signRequest(t, http.MethodPut, "/bucket/key?acl", "", "X-Amz-Acl", "private"),
	}
	statuses := make(chan int, len(requests))
	for _, request := range requests {
		go func() {
			response, err := s.byKey.client.Do(request)
			if err == nil {
				response.Body.Close()
				statuses <- response.StatusCode
			}
		}()
	}
	require.Never(t, func() bool { return len(statuses) > 0 }, 3*time.Second, 10*time.Millisecond)
	s.setStandby(t, "")
	waitUntil(t, func(c *assert.CollectT) { require.Len(c, statuses, len(requests)) })
	for range requests {
		require.Less(t, <-statuses, http.StatusMultipleChoices)
	}
}

func TestS3KeyListLeavesNoSessionWhileTheReplicaIsDown(t *testing.T) {
	t.Parallel()
	s := startPostgresSetup(t)
	s.disconnectStandby(t)
	s.server.catalogFlags = []string{"--catalog", s.location + "&application_name=command"}
	var commands sync.WaitGroup
	for range 20 {
		commands.Go(func() {
			output, err := s.server.runCommand("key", "list")
			assert.NoError(t, err, output)
		})
	}
	commands.Wait()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		var sessionCount int
		require.NoError(c,
			s.database.QueryRow("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'command'").Scan(&sessionCount))
		require.Zero(c, sessionCount)
	}, 15*time.Second, 100*time.Millisecond)
}

func TestS3PausedInstanceBlocksAKeyOnlyOnce(t *testing.T) {
	t.Parallel()
	const queuedCount = 7
	s := startPostgresSetup(t)
	s.createBucketWithObject(t, "bucket")
	other := startS3Server(t, s.localCluster, s.Gateways[0].URL, s.location)
	// The first deletion holds the key's lock while it waits for this one, and the others wait for the key.
	tableLock := s.beginTransaction(t, "LOCK TABLE objects IN SHARE MODE")
	for range queuedCount + 1 {
		s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodDelete, "/bucket/key", "")))
	}
	waitUntil(t, func(c *assert.CollectT) { require.Equal(c, queuedCount, s.countWaitingSessions(c, "advisory")) })
	require.NoError(t, s.server.process.command.Process.Signal(syscall.SIGSTOP))
	defer s.server.process.stopWithSignal(t, syscall.SIGKILL)
	require.NoError(t, tableLock.Commit())
	require.NoError(t, newS3Bucket(t, other.url, s.alice, "bucket").putObject("key", []byte("next")))
}

func TestS3ListPartsOfAnUploadThatEndsMeanwhileIsRefused(t *testing.T) {
	t.Parallel()
	s := startPostgresSetup(t)
	target, _ := uploadSinglePart(t, createS3Bucket(t, s.server.url, s.alice, "bucket", ""), "content")
	// This transaction changes what a completion does. Its lock holds ListParts between its two queries.
	completion := s.beginTransaction(t, "LOCK TABLE parts; DELETE FROM parts; UPDATE uploads SET is_complete = TRUE")
	connection := s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodGet, target, "")))
	waitUntil(t, func(c *assert.CollectT) {
		var queryCount int
		require.NoError(c, s.database.QueryRow(`SELECT count(*) FROM pg_stat_activity
			WHERE wait_event = 'relation' AND query LIKE 'SELECT details FROM parts%'`).Scan(&queryCount))
		require.Positive(c, queryCount)
	})
	require.NoError(t, completion.Commit())
	receiveResponse(t, connection).requireStatus(t, http.StatusNotFound)
}
