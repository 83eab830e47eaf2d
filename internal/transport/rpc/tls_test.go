package rpc_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

func newAuthority(t testing.TB) *identity.Authority {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	return authority
}

func newTLSNetwork(t testing.TB, authority *identity.Authority, peer identity.Peer) rpc.Network {
	self, err := authority.Issue(peer)
	require.NoError(t, err)
	return rpc.NewTLSNetwork(self)
}

func newTLSClient(t testing.TB, authority *identity.Authority) *rpc.Endpoint {
	client := rpc.NewEndpoint(rpc.Config{Network: newTLSNetwork(t, authority, gatewayPeer)})
	t.Cleanup(client.Close)
	return client
}

func TestTLSCarriesCallsAndAuthenticatesBothEnds(t *testing.T) {
	authority := newAuthority(t)
	server, address := startServer(t, newTLSNetwork(t, authority, nodePeer), "127.0.0.1:0", new(fixture).handleCall)
	client, target := newTLSClient(t, authority), rpc.Target{Role: identity.RoleNode, ID: nodePeer.ID, Address: address}

	var workers errgroup.Group
	for seed := range uint64(200) {
		workers.Go(func() error { return checkRandomEcho(t.Context(), client, target, rand.New(rand.NewPCG(seed, 0))) })
	}
	require.NoError(t, workers.Wait())

	_, err := client.Call(t.Context(), target, rpc.Request{Method: methodFail})
	require.ErrorContains(t, err, gatewayPeer.ID)
	_, err = client.Call(t.Context(), rpc.Target{Role: identity.RoleNode, ID: "node-2", Address: address}, rpc.Request{})
	require.ErrorIs(t, err, rpc.ErrUnavailable)
	_, err = newTLSClient(t, newAuthority(t)).Call(t.Context(), target, rpc.Request{})
	require.ErrorIs(t, err, rpc.ErrUnavailable)

	server.Close()
	_, err = client.Call(t.Context(), target, rpc.Request{})
	require.ErrorIs(t, err, rpc.ErrUnavailable)
}

// BenchmarkCall measures sequential calls over loopback, with both ends in this process.
func BenchmarkCall(b *testing.B) {
	authority, payload := newAuthority(b), make([]byte, 4<<20)
	_, address := startServer(b, newTLSNetwork(b, authority, nodePeer), "127.0.0.1:0", func(_ context.Context, call *rpc.Call) error {
		return call.Send(nil, payload[:binary.BigEndian.Uint32(call.Header)])
	})
	client, target := newTLSClient(b, authority), rpc.Target{Role: identity.RoleNode, ID: nodePeer.ID, Address: address}
	for _, test := range []struct {
		class rpc.Class
		size  int
	}{{rpc.ClassRead, 100}, {rpc.ClassRead, 12_000}, {rpc.ClassRead, 48_000}, {rpc.ClassHandover, len(payload)}} {
		b.Run(fmt.Sprint(test.class, "/", test.size), func(b *testing.B) {
			b.SetBytes(int64(test.size))
			b.ReportAllocs()
			request := rpc.Request{Class: test.class, Header: binary.BigEndian.AppendUint32(nil, uint32(test.size))}
			for b.Loop() {
				part, err := client.Call(b.Context(), target, request)
				if err != nil {
					b.Fatal(err)
				}
				part.Release()
			}
		})
	}
}

// BenchmarkHandshake measures both ends of a new connection.
func BenchmarkHandshake(b *testing.B) {
	authority := newAuthority(b)
	server := identity.Peer{Role: identity.RoleNode, ID: "server"}
	listener, err := newTLSNetwork(b, authority, server).Listen("127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	results := make(chan error)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, err := conn.Authenticate(b.Context())
			results <- errors.Join(err, conn.Close())
		}
	}()
	network := newTLSNetwork(b, authority, gatewayPeer)
	b.ReportAllocs()
	for b.Loop() {
		conn, err := network.Dial(b.Context(), listener.Addr().String(), server)
		require.NoError(b, err)
		require.NoError(b, errors.Join(<-results, conn.Close()))
	}
}
