package rpc_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// gatedWriter blocks while its gate is locked.
type gatedWriter struct {
	io.Writer
	gate *sync.Mutex
}

func (w gatedWriter) Write(data []byte) (int, error) {
	w.gate.Lock()
	defer w.gate.Unlock()
	return w.Writer.Write(data)
}

// startGatedProxy forwards one connection to address. It reads no further requests while gate is locked.
func startGatedProxy(t *testing.T, address string, gate *sync.Mutex) (proxyAddress string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = listener.Close(), server.Close() })
	go func() {
		if client, err := listener.Accept(); err == nil {
			defer client.Close()
			_ = client.(*net.TCPConn).SetReadBuffer(64 << 10) // A larger buffer would only weaken the test.
			go func() { _, _ = io.Copy(client, server) }()
			_, _ = io.Copy(gatedWriter{server, gate}, client)
		}
	}()
	return listener.Addr().String()
}

func TestInlineRequestsNeitherBlockNorGetLostAtAFullSocket(t *testing.T) {
	for _, peer := range []identity.Peer{nodePeer, {Role: identity.RoleGateway, ID: "gateway-2"}} { // Only the first is polled.
		authority, gate := newAuthority(t), new(sync.Mutex)
		_, address := startServer(t, newTLSNetwork(t, authority, peer), "127.0.0.1:0", new(fixture).handleCall)
		client := newTLSClient(t, authority)
		target := rpc.Target{Role: peer.Role, ID: peer.ID, Address: startGatedProxy(t, address, gate)}
		_, err := client.Call(t.Context(), target, rpc.Request{Class: rpc.ClassRead})
		require.NoError(t, err)

		getHeader := func(index int) []byte { return bytes.Repeat([]byte{byte(index), byte(index >> 8)}, 450) }
		receivers := make([]*recorder, 2000)
		gate.Lock()
		for index := range receivers {
			receivers[index] = newRecorder()
			client.StartInline(target, rpc.Request{Class: rpc.ClassRead, Header: getHeader(index)}, receivers[index])
		}
		gate.Unlock()
		for index, receiver := range receivers {
			require.NoError(t, receiver.waitForResult())
			require.Equal(t, getHeader(index), receiver.content)
		}
	}
}

type countingOwner struct{ referenceCount atomic.Int64 }

func (o *countingOwner) Release() { o.referenceCount.Add(-1) }

func TestOwnedPartIsReleasedOnceWhetherSentDroppedOrRefused(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const partCount = 20
		var owner countingOwner
		payload, target := bytes.Repeat([]byte("owned"), 100_000), rpc.Target{Role: identity.RoleNode, ID: "node-2", Address: "node-2:1"}
		host := f.network.NewHost(identity.Peer{Role: target.Role, ID: target.ID})
		startServer(t, host, target.Address, func(ctx context.Context, call *rpc.Call) error {
			for range partCount {
				owner.referenceCount.Add(1)
				_ = call.SendOwned([]byte("header"), payload, &owner) // The counts show the outcome.
			}
			if call.Method != methodBlock {
				return nil
			}
			<-ctx.Done()
			owner.referenceCount.Add(1)
			return call.SendOwned(nil, payload, &owner)
		})
		complete := newRecorder()
		f.client.Start(target, rpc.Request{Class: rpc.ClassRead}, complete)
		require.NoError(t, complete.waitForResult())
		require.Equal(t, bytes.Repeat(append([]byte("header"), payload...), partCount), complete.content)

		cancelled, hasPart := newRecorder(), make(chan struct{})
		cancelled.onPart = sync.OnceFunc(func() { close(hasPart) })
		call := f.client.Start(target, rpc.Request{Method: methodBlock, Class: rpc.ClassRead}, cancelled)
		<-hasPart
		require.Positive(t, owner.referenceCount.Load())
		call.Cancel()
		require.NoError(t, f.callEcho())
		time.Sleep(time.Second)
		synctest.Wait()
		require.Zero(t, owner.referenceCount.Load())
	})
}

func TestTakenPayloadExcludesTheHeader(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for _, headerSize := range []int{0, 50, 5000} {
			for _, payloadSize := range []int{0, 100, 300_000} {
				header, payload := bytes.Repeat([]byte("h"), headerSize), bytes.Repeat([]byte("pq"), payloadSize/2)
				part, err := f.client.Call(t.Context(), nodeTarget, rpc.Request{Header: header, Payload: [][]byte{payload}})
				require.NoError(t, err)
				require.Equal(t, header, part.Header)
				require.Equal(t, payload, part.TakePayload())
			}
		}
	})
}
