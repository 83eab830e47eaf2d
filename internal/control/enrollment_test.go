package control

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func newGatewayEnrollment(keyName committee.NodeID) Change {
	publicKey := committeetest.GetSigningKey(keyName).Public().(ed25519.PublicKey)
	return Change{AddWriterKeys: []committee.WriterKey{{PublicKey: publicKey, Gateway: "g1"}}}
}

func TestEnrolledAdminCannotAddMembersOrWriterKeys(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		ctx := c.newCallerContext(c.enrollAdmin("second").Peer)
		for _, change := range []Change{newGatewayEnrollment("first"), {AddNodes: committeetest.NewMembers(5)[4:]}} {
			_, err := c.controller.Load().ApplyChange(ctx, change)
			require.ErrorContains(t, err, "only the directory from gimbal init")
		}
	})
}

func TestRecoveryDoesNotRevokeAReplacementCertificate(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		c.applyChange(newGatewayEnrollment("first"))
		c.gateway.stop()
		change := newGatewayEnrollment("second")
		change.Revoke = []identity.Peer{{Role: identity.RoleGateway, ID: "g1"}}
		setCutOff := func(isCutOff bool) {
			for _, process := range c.processes {
				process.isCutOff.Store(isCutOff)
			}
		}
		c.stopController()
		c.startControllerWithStore(observedStore{recordingStore{c.store, c}, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			setCutOff(c.committees[3] != nil)
		}})
		result, err := c.controller.Load().ApplyChange(t.Context(), change)

		c.restartController(&controltest.MemoryStore{})
		setCutOff(false)
		if err != nil {
			result, err = retryCall(c, (*Controller).ApplyChange, change)
		}
		require.NoError(t, err)
		time.Sleep(time.Minute)
		credential := identity.Credential{Peer: change.Revoke[0], EnrollmentEpoch: result.Epoch}
		require.NoError(t, credential.CheckRevocation(c.getCommittee(c.getStatus().Epoch).GetRevocationEpoch))
	})
}

// observedStore calls onWrite after each write.
type observedStore struct {
	StateStore
	onWrite func()
}

func (s observedStore) CompareAndSwap(ctx context.Context, version int64, data []byte) (int64, error) {
	defer s.onWrite()
	return s.StateStore.CompareAndSwap(ctx, version, data)
}
