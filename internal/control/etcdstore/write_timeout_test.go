package etcdstore

import (
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
)

// limitedWriter fails each write of over 8 KiB while isLimited is set.
type limitedWriter struct {
	io.Writer
	isLimited *atomic.Bool
}

func (w limitedWriter) Write(data []byte) (int, error) {
	if w.isLimited.Load() && len(data) > 8<<10 {
		return 0, io.ErrShortWrite
	}
	return w.Writer.Write(data)
}

// startPeerProxy forwards the Raft connections of member through limitedWriter.
func startPeerProxy(t *testing.T, member *testMember, peerAddress string, isLimited *atomic.Bool) {
	member.config.ListenAddress = porttest.ReserveAddress(t, "127.0.0.1")
	listener, err := net.Listen("tcp", peerAddress)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forwardBytes := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(limitedWriter{destination, isLimited}, source)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", member.config.ListenAddress)
			if err != nil {
				client.Close()
				continue
			}
			go forwardBytes(server, client)
			go forwardBytes(client, server)
		}
	}()
}

func TestLeaderWhoseLargeMessagesAreLostIsReplaced(t *testing.T) {
	var isLimited atomic.Bool
	members := createMembers(t, 3)
	for index, member := range members {
		startPeerProxy(t, member, member.config.Members[index].PeerAddress, &isLimited)
		member.start()
	}
	writeValue(t, members, "first")
	waitForValue(t, members, "first")
	index := max(0, slices.IndexFunc(members, func(member *testMember) bool { return member.store.IsLeader() }))
	leader, followers := members[index].store, slices.Concat(members[:index], members[index+1:])
	isLimited.Store(true)
	require.Eventually(t, func() bool {
		_, _ = leader.CompareAndSwap(t.Context(), 0, make([]byte, 1<<20)) // It times out.
		return slices.ContainsFunc(followers, func(member *testMember) bool { return member.store.IsLeader() })
	}, testTimeout, 20*time.Millisecond)
	isLimited.Store(false)
	writeValue(t, members, "last")
	waitForValue(t, members, "last")
}
