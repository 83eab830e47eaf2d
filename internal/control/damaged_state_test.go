package control

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
)

func newStoreWithValue(t *testing.T, data []byte) *controltest.MemoryStore {
	store := &controltest.MemoryStore{}
	_, err := store.CompareAndSwap(t.Context(), 0, data)
	require.NoError(t, err)
	return store
}

func flipBit(data []byte, index int) []byte {
	data = slices.Clone(data)
	data[index] ^= 1
	return data
}

// Bug 8706.
func TestLeaderRecoversFromADamagedStoredState(t *testing.T) {
	for name, encodeDamaged := range map[string]func(membership.Documents) []byte{
		"policy": func(d membership.Documents) []byte {
			d.Policy = flipBit(d.Policy, len(d.Policy)-1)
			return codec.Marshal(d)
		},
		"checkpoint": func(d membership.Documents) []byte {
			d.Checkpoint = flipBit(d.Checkpoint, 0)
			return codec.Marshal(d)
		},
		"committee": func(d membership.Documents) []byte {
			d.Committee = flipBit(d.Committee, len(d.Committee)-1)
			return codec.Marshal(d)
		},
		"truncated committee": func(d membership.Documents) []byte {
			d.Committee = d.Committee[:len(d.Committee)-1]
			return codec.Marshal(d)
		},
		"truncated value": func(d membership.Documents) []byte { return codec.Marshal(d)[:100] },
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 4, 1, nil, func(t *testing.T, c *testCluster) {
				admin := c.enrollAdmin("alice")
				epoch := c.rotateEpoch(RotateRequest{}).Epoch
				c.waitForHandover()
				c.restartController(newStoreWithValue(t, encodeDamaged(c.getBackup())))
				c.waitForStatus(func(status Status) bool { return status.Epoch >= epoch && !status.IsStalled })
				c.requireAccess(admin, nil)
				require.Greater(t, c.rotateEpoch(RotateRequest{}).Epoch, epoch)
			})
		})
	}
}

// Bug 8706.
func TestLeaderRefusesAnIntactStateThatItCannotParse(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		config, documents := c.config, c.getBackup()
		config.StateStore, config.ClusterKey = newStoreWithValue(t, codec.Marshal(documents)), ed25519.NewKeyFromSeed(slices.Repeat([]byte{99}, ed25519.SeedSize))
		_, err := loadLeaderState(t.Context(), config)
		require.ErrorContains(t, err, "not signed by the cluster key", "the state of another cluster")

		documents.Checkpoint = membership.SignDocument(c.config.ClusterKey, membership.Checkpoint{State: codec.Marshal("a later format")})
		config.StateStore, config.ClusterKey = newStoreWithValue(t, codec.Marshal(documents)), c.config.ClusterKey
		_, err = loadLeaderState(t.Context(), config)
		require.ErrorContains(t, err, "parse the stored state")
	})
}
