package daemon

import (
	"fmt"
	"math"
	"syscall"

	"github.com/vanterra/gimbal/internal/base/memorysize"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/gateway"
)

const (
	maxDefaultCacheSize = 1 << 30
	// connectionSize is the memory for each default connection. One with a slow client takes up to half of it.
	connectionSize = 1 << 20
	// A gateway has two connections with each node and gateway, and keeps otherDescriptorCount for edges and files.
	otherDescriptorCount   = 4096
	minReservedDescriptors = 8192
)

// getClientDescriptorCount returns how many of descriptorCount remain for clients beside peerCount nodes and gateways.
// That is at least half.
func getClientDescriptorCount(descriptorCount, peerCount int) int {
	return descriptorCount - min(descriptorCount/2, max(minReservedDescriptors, otherDescriptorCount+2*peerCount))
}

// resources are what the machine, or the container, allows a process.
type resources struct {
	memorySize      int64
	descriptorCount int
}

func readResources() (resources, error) {
	var descriptorLimit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptorLimit)
	return resources{memorysize.GetAvailable(), int(min(descriptorLimit.Cur, math.MaxInt32))}, err
}

// gatewayLimits are the settings of a gateway or an edge with their defaults filled in.
type gatewayLimits struct {
	cacheSize, readMemorySize        int64
	connectionCount, descriptorCount int
}

func (c ServingConfig) getLimits(available resources) (gatewayLimits, error) {
	maxConnectionCount := getClientDescriptorCount(available.descriptorCount, 0)
	limits := gatewayLimits{
		cacheSize:       getSize(c.CacheBytes, min(available.memorySize/8, maxDefaultCacheSize)),
		readMemorySize:  getSize(c.ReadMemory, min(available.memorySize/8, gateway.DefaultMemoryBytes)),
		connectionCount: int(c.MaxConnections), descriptorCount: available.descriptorCount,
	}
	if limits.connectionCount == 0 {
		limits.connectionCount = min(int(available.memorySize/connectionSize), maxConnectionCount)
	}
	const memoryFormat = "%s is %d, but the machine or container has %d bytes of memory"
	switch {
	case limits.cacheSize > available.memorySize:
		return limits, fmt.Errorf(memoryFormat, "--cache-bytes", limits.cacheSize, available.memorySize)
	case limits.readMemorySize > available.memorySize:
		return limits, fmt.Errorf(memoryFormat, "--read-memory", limits.readMemorySize, available.memorySize)
	case limits.connectionCount > maxConnectionCount:
		return limits, fmt.Errorf("--max-connections is %d, but the limit of %d open files allows at most %d",
			limits.connectionCount, available.descriptorCount, maxConnectionCount)
	}
	return limits, nil
}

func getSize(configured *config.ByteCount, defaultSize int64) int64 {
	if configured == nil {
		return defaultSize
	}
	return int64(*configured)
}
