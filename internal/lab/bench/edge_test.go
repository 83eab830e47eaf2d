package bench

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestApplySysctlFileWritesOnlyNetworkKeys(t *testing.T) {
	sysctlDirectory, path := t.TempDir(), filepath.Join(t.TempDir(), "sysctl.conf")
	require.NoError(t, os.MkdirAll(filepath.Join(sysctlDirectory, "net/ipv4"), 0o700))
	require.NoError(t, applySysctlFile("../../../test/e2e/testdata/nginx-81d8f49/sysctl.conf", sysctlDirectory))
	value, err := os.ReadFile(filepath.Join(sysctlDirectory, "net/ipv4/tcp_notsent_lowat"))
	require.NoError(t, err)
	require.Equal(t, "131072", string(value))

	require.NoError(t, applySysctlFile(path, sysctlDirectory), "the file is optional")
	for _, line := range []string{"vm.swappiness = 1", "net.ipv4.tcp_notsent_lowat"} {
		require.NoError(t, os.WriteFile(path, []byte(line), 0o600))
		require.ErrorContains(t, applySysctlFile(path, sysctlDirectory), "expected net.KEY = VALUE")
	}
}
