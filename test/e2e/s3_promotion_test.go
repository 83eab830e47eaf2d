package e2e_test

import (
	"net/http"
	"net/url"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// promoteReplica starts and promotes a synchronous replica, and returns its URL. The primary keeps running.
func (s postgresSetup) promoteReplica(t *testing.T) string {
	location, err := url.Parse(s.location)
	require.NoError(t, err)
	location.Host = catalogtest.StartReplica(t, s.database, s.location, "synchronous_standby_names=")
	s.setStandby(t, "*")
	waitUntil(t, func(c *assert.CollectT) {
		require.NoError(c, s.database.QueryRow("SELECT pid FROM pg_stat_replication WHERE sync_state = 'sync'").Scan(new(int)))
	})
	_, err = s.database.Exec("SELECT pg_logical_emit_message(TRUE, 'test', '')") // The replica confirms all earlier commits with it.
	require.NoError(t, err)
	catalogtest.PromoteReplica(t, location.String())
	return location.String()
}

// leaseSetup has the public object /bucket/key, and an instance behind link that has no reason to replace its checkpoint.
type leaseSetup struct {
	postgresSetup
	link      *faultyLink
	anonymous gatewayClient
}

func startLeaseSetup(t *testing.T) leaseSetup {
	s := leaseSetup{postgresSetup: startPostgresSetup(t)}
	require.NoError(t, createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read").putObject("key", []byte("content")))
	s.server.stopAfterCheckpoint(t)
	s.link = startFaultyLink(t, s.localCluster)
	s.link.handlesCheckpoints.Store(true)
	s.server = startS3Server(t, s.localCluster, s.link.url, s.location)
	s.anonymous = newAnonymousS3Client(s.server)
	waitForStatusCode(t, s.anonymous, http.MethodHead, "/bucket/key", http.StatusOK)
	return s
}

func (s leaseSetup) refuseCheckpointRequests() {
	s.link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if isCheckpointRequest(r) {
			http.Error(w, "no quorum", http.StatusServiceUnavailable)
			return
		}
		s.link.gateway.ServeHTTP(w, r)
	})
}

// Bug 7557.
func TestS3FormerPrimaryServesNothingAfterAPromotion(t *testing.T) {
	t.Parallel()
	for name, readsCheckpoints := range map[string]bool{"with checkpoints": true, "without checkpoints": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startLeaseSetup(t)
			if !readsCheckpoints {
				s.refuseCheckpointRequests()
			}
			promoted := startS3Server(t, s.localCluster, s.Gateways[0].URL, s.promoteReplica(t))
			defer s.server.process.stopWithSignal(t, syscall.SIGKILL)
			waitForStatusCode(t, newAnonymousS3Client(promoted), http.MethodHead, "/bucket/key", http.StatusOK)
			waitUntil(t, func(c *assert.CollectT) {
				require.NoError(c, newS3Bucket(t, promoted.url, s.alice, "bucket").deleteObject("key"))
			})
			// The instance exits once it has found its catalog outdated.
			if response, err := s.anonymous.client.Head(s.server.url + "/bucket/key"); err == nil {
				defer response.Body.Close()
				require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
			}
		})
	}
}

// requireLeaseRenewal requires that the instance serves after its current lease of 10 s has ended.
func (s leaseSetup) requireLeaseRenewal(t *testing.T) {
	time.Sleep(11 * time.Second)
	waitForStatusCode(t, s.anonymous, http.MethodHead, "/bucket/key", http.StatusOK)
}

func TestS3RenewsItsLeaseWhileTheReplicaIsDown(t *testing.T) {
	t.Parallel()
	s := startLeaseSetup(t)
	s.disconnectStandby(t)
	defer s.setStandby(t, "")
	s.requireLeaseRenewal(t)
}

func TestS3RenewsItsLeaseWhileTheClusterConfirmsNoCheckpoint(t *testing.T) {
	t.Parallel()
	s := startLeaseSetup(t)
	s.refuseCheckpointRequests()
	s.requireLeaseRenewal(t)
}
