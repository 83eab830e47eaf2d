package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/daemon/config"
)

func TestDefaultLimitsFitTheMemoryAndTheDescriptors(t *testing.T) {
	for available, expected := range map[resources]gatewayLimits{
		{512 << 20, 1 << 20}: {64 << 20, 64 << 20, 512, 1 << 20},
		{32 << 30, 1 << 20}:  {1 << 30, 512 << 20, 32768, 1 << 20},
		{32 << 30, 20000}:    {1 << 30, 512 << 20, 11808, 20000},
		{32 << 30, 1024}:     {1 << 30, 512 << 20, 512, 1024},
	} {
		limits, err := ServingConfig{}.getLimits(available)
		require.NoError(t, err)
		require.Equal(t, expected, limits)
	}
}

func TestConfiguredLimitsAreKeptOrRefused(t *testing.T) {
	container := resources{512 << 20, 4096}
	limits, err := ServingConfig{CacheBytes: new(config.ByteCount), MaxConnections: 2000}.getLimits(container)
	require.NoError(t, err)
	require.Equal(t, gatewayLimits{0, 64 << 20, 2000, 4096}, limits)
	_, err = ServingConfig{CacheBytes: new(config.ByteCount(1 << 30))}.getLimits(container)
	require.ErrorContains(t, err, "--cache-bytes is 1073741824, but the machine or container has 536870912 bytes")
	_, err = ServingConfig{MaxConnections: 4000}.getLimits(container)
	require.ErrorContains(t, err, "4096 open files allows at most 2048")
}

func TestDescriptorsForClientsShrinkAsTheClusterGrows(t *testing.T) {
	for peerCount, expected := range map[int]int{0: 57344, 1200: 57344, 13_000: 35440, 20_000: 32768} {
		require.Equal(t, expected, getClientDescriptorCount(65536, peerCount), "%d peers", peerCount)
	}
}
