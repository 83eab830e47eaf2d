package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// Bug 7273.
func TestKeptConnectionClosesIfItsPingIsUnanswered(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.client.KeepConnected(nodeTarget, rpc.ClassStream)
		time.Sleep(time.Minute)
		f.network.Pause(nodePeer.ID)
		f.client.KeepConnected(nodeTarget, rpc.ClassStream)
		time.Sleep(15 * time.Second)
		require.False(t, f.client.IsConnected(nodeTarget, rpc.ClassStream))
		f.network.Resume(nodePeer.ID)
	})
}
