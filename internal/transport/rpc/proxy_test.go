package rpc_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// addSender adds an endpoint of role that serves no calls, and returns its index.
func (s *star) addSender(role identity.Role) int {
	sender := rpc.NewEndpoint(rpc.Config{Network: s.network.NewHost(identity.Peer{Role: role, ID: "sender"})})
	s.t.Cleanup(sender.Close)
	s.nodes = append(s.nodes, sender)
	return len(s.nodes) - 1
}

func requireUploadsThroughProxy(t *testing.T, role identity.Role) {
	measureUploads := func(isProxied bool) int64 {
		var sentSize atomic.Int64
		runStar(t, 1, func(_ *testing.T, s *star) {
			s.network.SetDelay(15*time.Millisecond, 15*time.Millisecond)
			s.network.SetProxied(isProxied)
			s.startUploads(s.addSender(role), 8, 256<<10, &sentSize)
			time.Sleep(3 * time.Second)
		})
		return sentSize.Load()
	}
	require.Greater(t, measureUploads(true), measureUploads(false)/2)
}

// Bug 6601.
func TestTCPProxyDoesNotSlowTheUploadOfADistantEdge(t *testing.T) {
	requireUploadsThroughProxy(t, identity.RoleEdge)
}

func TestTCPProxyDoesNotSlowADistantUpload(t *testing.T) {
	knownbug.ExpectFailure(t, 6601)
	requireUploadsThroughProxy(t, identity.RoleGateway)
}

// The delay of the first answers looks like a proxy's, and would hide a queue of that length.
func TestUploadsOfAnEdgeKeepDownlinkQueueShortAfterLateAnswers(t *testing.T) {
	runStar(t, 2, func(_ *testing.T, s *star) {
		var sentSize atomic.Int64
		s.network.SetDownlinkRate("node-0", linkRate)
		s.network.SetProxied(true)
		s.network.SetDelay(15*time.Millisecond, 15*time.Millisecond)
		s.startUploads(s.addSender(identity.RoleEdge), 8, 256<<10, &sentSize)
		time.Sleep(500 * time.Millisecond)
		s.network.SetDelay(100*time.Microsecond, 200*time.Microsecond)
		s.requireSharedLink(s.network.SetDownlinkRate, 1, &sentSize, linkTargets{8 * time.Millisecond, 50 * time.Millisecond, 0.75})
	})
}
