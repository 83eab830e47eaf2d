package control

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestAdminsCallIsRecordedUntilItsRevocation(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		alice := identity.Peer{Role: identity.RoleAdmin, ID: "alice"}
		observeOldKey := func() {
			c.controller.Load().observeAdminCall(identity.Credential{Peer: alice}, &x509.Certificate{RawSubjectPublicKeyInfo: []byte("old")})
			time.Sleep(time.Second)
		}
		observeOldKey()
		c.restartController(&controltest.MemoryStore{})
		approval := Change{AddAdmin: alice.ID, AdminKey: []byte("new")}
		_, err := retryCall(c, (*Controller).ApplyChange, approval)
		require.ErrorContains(t, err, "--replace")

		observeOldKey()
		c.applyChange(Change{Revoke: []identity.Peer{alice}})
		requireCall(c, (*Controller).ApplyChange, approval)
		observeOldKey()
		requireCall(c, (*Controller).ApplyChange, approval)
	})
}
