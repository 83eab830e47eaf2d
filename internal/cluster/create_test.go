package cluster_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
)

func newLocalSpec(t *testing.T) cluster.Spec {
	spec, err := cluster.NewSpec(cluster.Size{NodeCount: 4, StandbyCount: 1, GatewayCount: 1, ControllerCount: 3}, blob.GetDefaultParams())
	require.NoError(t, err)
	require.NoError(t, spec.AssignLocalAddresses())
	return spec
}

func TestCreateOverwritesNothing(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "config.yaml")
	require.NoError(t, os.WriteFile(path, []byte("another program's"), 0o600))
	require.ErrorIs(t, cluster.Create(directory, newLocalSpec(t)), fs.ErrExist)

	require.NoError(t, os.Remove(path))
	spec := newLocalSpec(t)
	require.NoError(t, cluster.Create(directory, spec))
	require.ErrorIs(t, cluster.Create(directory, newLocalSpec(t)), fs.ErrExist)
	stored, err := cluster.ReadSpec(directory)
	require.NoError(t, err)
	require.Equal(t, spec.Nodes, stored.Nodes)

	// New keys would make the stored data unreadable.
	require.NoError(t, os.Remove(filepath.Join(directory, "spec.json")))
	require.ErrorIs(t, cluster.Create(directory, spec), fs.ErrExist)
}

func TestCreateSucceedsAfterFailedAttempt(t *testing.T) {
	directory, spec := t.TempDir(), newLocalSpec(t)
	spec.Nodes[4].Weight = -1
	require.ErrorContains(t, cluster.Create(directory, spec), "weight -1")
	require.NoError(t, cluster.Create(directory, newLocalSpec(t)))
}

func TestHostNamesListenOnEveryInterface(t *testing.T) {
	directory, spec := t.TempDir(), newLocalSpec(t)
	spec.Nodes[0].Address, spec.Nodes[1].Address = "store-1:7410", "127.0.0.2:7410"
	require.NoError(t, cluster.Create(directory, spec))
	for id, expected := range map[string]string{"n0": "0.0.0.0:7410", "n1": "127.0.0.2:7410"} {
		content, err := os.ReadFile(filepath.Join(directory, "nodes", id, "config.yaml"))
		require.NoError(t, err)
		require.Contains(t, string(content), "\nlisten: "+expected+"\n")
	}
}

func TestSpecRejectsDuplicates(t *testing.T) {
	spec := newLocalSpec(t)
	spec.Nodes[1].Address = spec.Controllers[2].PeerAddress
	require.ErrorContains(t, spec.Validate(), "c2 and n1 both use the address")
	spec.Nodes[1].ID = "n0"
	require.ErrorContains(t, spec.Validate(), `"n0" is used twice`)
}
