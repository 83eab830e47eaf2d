package e2e_test

import (
	"database/sql"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// legacyS3Commit is the last release whose objects have one reference.
const legacyS3Commit = "81d8f49"

var buildLegacyS3Executable = sync.OnceValues(func() (string, error) { return buildS3Release(legacyS3Commit) })

func buildS3Release(commit string) (string, error) {
	directory := filepath.Join(filepath.Dir(executablePath), "s3-"+commit)
	script := `mkdir "$2" && git -C ../.. archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath -o gimbal-s3 ./cmd/gimbal-s3`
	if output, err := exec.Command("sh", "-c", script, "sh", commit, directory).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return filepath.Join(directory, "gimbal-s3"), nil
}

// startLegacyS3Setup is startS3Setup with the gimbal-s3 of legacyS3Commit, and without bob.
func startLegacyS3Setup(t *testing.T, catalogLocation string, flags ...string) s3Setup {
	if testing.Short() {
		t.Skip("it builds an earlier release")
	} else if exec.Command("git", "cat-file", "-e", legacyS3Commit+"^{commit}").Run() != nil {
		t.Skipf("the git history lacks commit %s", legacyS3Commit)
	}
	s := s3Setup{localCluster: startCluster(t, t.TempDir(), smallClusterFlags...)}
	path, err := buildLegacyS3Executable()
	require.NoError(t, err)
	s.proxy = startInterceptor(t, s.localCluster)
	address, metricsAddress := porttest.ReserveAddress(t, "127.0.0.1"), porttest.ReserveAddress(t, "127.0.0.1")
	s.server = &s3Server{
		executablePath: path, url: "http://" + address, metricsURL: "http://" + metricsAddress,
		catalogFlags: []string{"--dir", t.TempDir(), "--catalog", catalogLocation}, gatewayFlags: []string{"--gateway", s.proxy.url},
		serveFlags: append([]string{"serve", "--listen", address, "--metrics-listen", metricsAddress}, flags...),
	}
	s.server.startProcess(t)
	s.alice = s.server.createKey(t, s.createToken(t, "alice", "--allow-delete"))
	s.byKey, s.byID = newAnonymousS3Client(s.server), newGatewayClient(s.Gateways[0].URL, "")
	return s
}

// startUpgradedServer returns s with an instance of this release, beside the one that s has.
func (s s3Setup) startUpgradedServer(t *testing.T, flags ...string) s3Setup {
	s.server = startS3Server(t, s.localCluster, s.proxy.url, s.server.catalogFlags[len(s.server.catalogFlags)-1], flags...)
	s.byKey = newAnonymousS3Client(s.server)
	return s
}

func (s *s3Server) waitUntilMigrated(t *testing.T) {
	waitUntil(t, func(c *assert.CollectT) { require.Contains(c, s.process.getOutput(), "migrated all public objects") })
}

func TestS3MigratesACatalogWhileItServes(t *testing.T) {
	t.Parallel()
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		old := startLegacyS3Setup(t, newLocation(t), "--deletion-delay=1h")
		oldBucket := createS3Bucket(t, old.server.url, old.alice, "bucket", "public-read")
		publicKeys := []string{"key", "republished", "same bytes"}
		for index := range 20 {
			publicKeys = append(publicKeys, fmt.Sprint("public-", index))
		}
		var uploads errgroup.Group
		for _, key := range append([]string{"private", "old deletion", "deleted", "withdrawn", "stalled"}, publicKeys...) {
			uploads.Go(func() error { return oldBucket.putObject(key, []byte(key)) })
		}
		require.NoError(t, uploads.Wait())
		for _, key := range []string{"private", "republished", "stalled"} {
			require.NoError(t, oldBucket.setACL(key, privateACL))
		}
		require.NoError(t, oldBucket.setACL("republished", publicACL))
		require.NoError(t, oldBucket.deleteObject("old deletion"))
		selfCopy := oldBucket.copyPartOntoOwnKey(t)
		// Every attempt is held, since the old instance repeats one that stalls while the migration waits for its lock.
		isPublished, isPublicationReleased := make(chan struct{}, 1), make(chan struct{})
		finishPublication := sync.OnceFunc(func() { close(isPublicationReleased) })
		defer finishPublication()
		holdPublication := func(r *http.Request) {
			if strings.HasSuffix(r.URL.Path, computeID([]byte("stalled"))+"/extend") {
				wait.SendSignal(isPublished)
				<-isPublicationReleased
			}
		}
		old.proxy.setHandler(func(r *http.Request, forward func() int) {
			holdPublication(r)
			forward()
		})
		publication := old.startSigned(t, http.MethodPut, "/bucket/stalled?acl", "X-Amz-Acl", "public-read")
		<-isPublished

		// Commands of the new release, and a serve without a service token, leave the old instance working.
		commands := *old.server
		commands.executablePath, _ = buildS3Executable()
		output, err := commands.runCommand("key", "list")
		require.NoError(t, err, output)
		for _, arguments := range [][]string{{"purge", "bucket"}, {"serve", "--token", old.Token, "--gateway", old.proxy.url}} {
			output, err = commands.runCommand(arguments...)
			require.Error(t, err, output)
		}
		require.NoError(t, oldBucket.putObject("same bytes", []byte("same bytes")))

		// The migration is stalled, except for the object whose withdrawal needs it.
		_, resumeMigration := old.proxy.holdWrites(t, func(r *http.Request) bool {
			holdPublication(r)
			return strings.Contains(r.URL.Query().Get("reference"), "/0-") && r.Method == http.MethodPost &&
				!strings.Contains(r.URL.Path, computeID([]byte("withdrawn")))
		})
		s := old.startUpgradedServer(t)
		b := newS3Bucket(t, s.server.url, s.alice, "bucket")
		finishPublication()
		require.GreaterOrEqual(t, receiveResponse(t, publication).status, http.StatusBadRequest)
		for name, writeKey := range laterWrites {
			require.Equal(t, "ServiceUnavailable", getErrorCode(writeKey(oldBucket)), name)
		}
		require.NoError(t, b.setACL("withdrawn", privateACL))
		require.NoError(t, b.deleteObject("deleted"))
		require.NoError(t, b.putObject("same bytes", []byte("same bytes")))
		require.NoError(t, b.putObject("new", []byte("new")))
		require.NoError(t, b.copyObject("copy", b, "public-0"))
		require.NoError(t, b.deleteObject("copy"))
		publicKeys, privateKeys := append(publicKeys, "new"), []string{"private", "withdrawn", "stalled"}
		requireObjects := func(s s3Setup) {
			for _, key := range slices.Concat(publicKeys, privateKeys) {
				require.Equal(t, computeID([]byte(key)), newS3Bucket(t, s.server.url, s.alice, "bucket").getContentID(t, key))
				if slices.Contains(publicKeys, key) {
					s.requireAnonymousStatuses(t, "/bucket/"+key, []byte(key), http.StatusOK, http.StatusOK)
				} else {
					s.requireAnonymousStatuses(t, "/bucket/"+key, []byte(key), http.StatusForbidden, http.StatusNotFound)
				}
			}
			for _, key := range []string{"old deletion", "deleted"} {
				s.requireAnonymousStatuses(t, "/bucket/"+key, []byte(key), http.StatusNotFound, http.StatusNotFound)
			}
		}
		s.server.waitUntilCollected(t)
		requireObjects(s)
		requireObjects(old)

		s.server.process.stopWithSignal(t, syscall.SIGKILL)
		resumeMigration()
		s.server.startProcess(t)
		s.server.waitUntilMigrated(t)
		requireObjects(old)
		_, err = b.CompleteMultipartUpload(b.ctx, selfCopy)
		require.NoError(t, err)
		s.server.pruneReferences(t)
		requireObjects(s)
		require.Len(t, s.listObjectReferences(t, t), 2*len(publicKeys)+len(privateKeys))
		for _, key := range publicKeys {
			require.NoError(t, b.setACL(key, privateACL))
		}
		publicKeys, privateKeys = nil, slices.Concat(publicKeys, privateKeys)
		requireObjects(s)
	})
}

func TestS3MigrationKeepsAWithdrawalThatAnEarlierRestoreHasLost(t *testing.T) {
	t.Parallel()
	old := startLegacyS3Setup(t, catalogtest.NewSQLiteLocation(t), "--deletion-delay=0s")
	b := createS3Bucket(t, old.server.url, old.alice, "bucket", "public-read")
	require.NoError(t, b.putObject("key", []byte("content")))
	backupPath := filepath.Join(t.TempDir(), "backup.db")
	output, err := old.server.runCommand("backup", backupPath)
	require.NoError(t, err, output)
	require.NoError(t, b.setACL("key", privateACL))
	old.waitUntilPrivateByID(t, "content")
	old.server.catalogFlags[len(old.server.catalogFlags)-1] = backupPath
	old.server.restartWithFlag(t, "--access-log")
	waitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, old.server.process.getOutput(), "checked all restored objects")
	})
	old.server.process.stopWithSignal(t, syscall.SIGTERM)
	// A catalog with this mark needs finish-restore. A dump that was served without it has none.
	database, err := sql.Open("sqlite", backupPath)
	require.NoError(t, err)
	_, err = database.Exec("DELETE FROM restores")
	require.NoError(t, errors.Join(err, database.Close()))

	isHeld, resumeMigration := old.proxy.holdWrites(t, func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/references") })
	s := old.startUpgradedServer(t)
	<-isHeld
	s.requireAnonymousStatuses(t, "/bucket/key", []byte("content"), http.StatusGone, http.StatusNotFound)
	resumeMigration()
	s.server.waitUntilMigrated(t)
	s.requireAnonymousStatuses(t, "/bucket/key", []byte("content"), http.StatusForbidden, http.StatusNotFound)
	require.Equal(t, computeID([]byte("content")), newS3Bucket(t, s.server.url, s.alice, "bucket").getContentID(t, "key"))
}
