package rpc_test

import (
	"bytes"
	"runtime/debug"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

func TestFanOutRequestIsWrittenByItsCallerOnlyOnAnIdleConnection(t *testing.T) {
	authority := newAuthority(t)
	_, address := startServer(t, newTLSNetwork(t, authority, nodePeer), "127.0.0.1:0", new(fixture).handleCall)
	self, err := authority.Issue(gatewayPeer)
	require.NoError(t, err)
	var inlineCount atomic.Int64
	self.SetPeerCheck(func(identity.Credential) error { // It runs on the goroutine of each write.
		if bytes.Contains(debug.Stack(), []byte("StartInlineIfIdle")) {
			inlineCount.Add(1)
		}
		return nil
	})
	client := rpc.NewEndpoint(rpc.Config{Network: rpc.NewTLSNetwork(self)})
	t.Cleanup(client.Close)
	target := rpc.Target{Role: nodePeer.Role, ID: nodePeer.ID, Address: address}
	sendRequest := func() {
		receiver := newRecorder()
		client.StartInlineIfIdle(target, rpc.Request{Class: rpc.ClassRead, Header: []byte("request")}, receiver)
		require.NoError(t, receiver.waitForResult())
	}
	// The writer goroutine of the first request may outlast its reply.
	for requestCount := 0; inlineCount.Load() == 0; requestCount++ {
		require.Less(t, requestCount, 10_000)
		sendRequest()
	}

	inlineCount.Store(0)
	defer client.Start(target, rpc.Request{Method: methodBlock, Class: rpc.ClassRead}, newRecorder()).Cancel()
	for range 20 {
		sendRequest()
	}
	require.Zero(t, inlineCount.Load())
}
