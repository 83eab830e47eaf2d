package daemon

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/rpc"
)

func TestOnlyAnIdleNodeReleasesItsGarbage(t *testing.T) {
	previousPercent := debug.SetGCPercent(-1)
	t.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	collector := new(idleCollector)
	handler := collector.wrapHandler(func(context.Context, *rpc.Call) error { return nil })
	debug.FreeOSMemory()
	garbage := make([]byte, 256<<20)
	runtime.KeepAlive(&garbage)
	require.False(t, collector.isReleaseDue(), "the process has allocated more than maxIdleAllocationSize")

	require.NoError(t, handler(t.Context(), &rpc.Call{Class: rpc.ClassRead}))
	require.False(t, collector.isReleaseDue(), "the node has served a read")
	require.NoError(t, handler(t.Context(), &rpc.Call{Class: rpc.ClassRepair}))
	require.True(t, collector.isReleaseDue(), "a peer's poll must not count as work")
	debug.FreeOSMemory()
	require.False(t, collector.isReleaseDue(), "no garbage remains")
}
