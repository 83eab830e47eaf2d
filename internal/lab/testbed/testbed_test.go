package testbed

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/lab/network"
)

func TestPlacementDealsProcessesToTheirHosts(t *testing.T) {
	placement, err := ParsePlacement(t.Context(), []string{"192.0.2.1=gateway+load", "192.0.2.2=node", "192.0.2.3"}, 2)
	require.NoError(t, err)
	index, count := placement.GetGeneratorPosition()
	require.Equal(t, []int{1, 2}, []int{index, count})
	spec, err := cluster.NewSpec(cluster.Size{NodeCount: 4, GatewayCount: 2, ControllerCount: 1}, blob.GetDefaultParams())
	require.NoError(t, err)
	placement.assignAddresses(spec, network.Config{Subnet: 9})
	require.NoError(t, spec.Validate())
	require.Equal(t, "192.0.2.1:7000", spec.Controllers[0].Address)
	require.Equal(t, "192.0.2.3:8000", spec.Gateways[1].Address)
	require.Equal(t, cluster.ProcessSpec{ID: "n3", Host: "n3", Address: "192.0.2.3:10001", Listen: "10.9.0.2:10001", MetricsListen: "10.9.0.2:9100"}, spec.Nodes[3])
}

func TestInvalidPlacementIsRejected(t *testing.T) {
	for expected, entries := range map[string][]string{
		`no host has the part "load"`: {"192.0.2.1=gateway+node"},
		`has the part "disk"`:         {"192.0.2.1=disk"},
		"at most once":                {"192.0.2.1=node+node"},
		"distinct":                    {"192.0.2.1", "192.0.2.1"},
		"not loopback":                {"127.0.0.1"},
	} {
		_, err := ParsePlacement(t.Context(), entries, 0)
		require.ErrorContains(t, err, expected)
	}
	_, err := ParsePlacement(t.Context(), []string{"192.0.2.1"}, 1)
	require.ErrorContains(t, err, "host index is 1")
}

func TestScratchRemovesOnlyAbandonedDirectories(t *testing.T) {
	parent := t.TempDir()
	unrelated := filepath.Join(parent, "nodes")
	require.NoError(t, os.Mkdir(unrelated, 0o700))
	inUse, err := CreateScratch(parent)
	require.NoError(t, err)
	abandoned, err := CreateScratch(parent)
	require.NoError(t, err)
	require.NoError(t, abandoned.lock.Close())

	latest, err := CreateScratch(parent)
	require.NoError(t, err)
	require.NoDirExists(t, abandoned.Path)
	require.DirExists(t, inUse.Path)
	require.DirExists(t, unrelated)
	require.NoError(t, inUse.Remove())
	require.NoError(t, latest.Remove())
	require.NoDirExists(t, latest.Path)
}
