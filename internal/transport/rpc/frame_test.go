package rpc

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

func encodeFrames(frames ...frame) (output []byte) {
	for _, f := range frames {
		output = append(f.appendTo(output), make([]byte, f.bodySize)...)
	}
	return output
}

func addSeedStreams(f *testing.F) {
	f.Add(encodeFrames(
		frame{kind: frameRequest, callID: 1, class: ClassWrite, headerSize: 2, payloadSize: 8, bodySize: 4},
		frame{kind: frameRequest, callID: 2, class: ClassWrite, payloadSize: 8},
		frame{kind: frameData, callID: 1, bodySize: 6},
		frame{kind: frameCancel, callID: 2},
		frame{kind: frameProgress, class: ClassWrite, offset: 10, queuedSize: 1 << 20},
		frame{kind: frameCredit, offset: 1 << 20},
		frame{kind: framePing}))
	f.Add(encodeFrames(
		frame{kind: framePart, callID: 1, payloadSize: 8, bodySize: 4},
		frame{kind: frameData, callID: 1, bodySize: 4},
		frame{kind: frameEnd, callID: 1, status: statusError, bodySize: 3}))
}

func FuzzFrameEncodingIsCanonical(f *testing.F) {
	addSeedStreams(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := (&frameReader{input: bytes.NewReader(data)}).readFrame()
		if err == nil {
			require.Equal(t, data[:parsed.getWireSize()-parsed.bodySize], parsed.appendTo(nil))
			require.LessOrEqual(t, parsed.headerSize+parsed.payloadSize, MaxMessageSize)
		}
	})
}

// scriptedConn reads fixed bytes and discards writes.
type scriptedConn struct{ io.Reader }

func (scriptedConn) Write(data []byte) (int, error) { return len(data), nil }
func (scriptedConn) GetBacklog() int                { return 0 }
func (scriptedConn) GetRoundTrip() time.Duration    { return 0 }
func (scriptedConn) GetReadDelay() time.Duration    { return 0 }
func (scriptedConn) Close() error                   { return nil }
func (scriptedConn) Authenticate(context.Context) (identity.Peer, error) {
	return identity.Peer{}, nil
}

func newScriptedConn(frames []byte) Conn {
	return scriptedConn{bytes.NewReader(append([]byte(preface), frames...))}
}

func FuzzConnectionReleasesEverything(f *testing.F) {
	addSeedStreams(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		endpoint := NewEndpoint(Config{})
		server := newServerConnection(endpoint, identity.Peer{}, endpoint.addPeerConnection(identity.Peer{}),
			func(_ context.Context, call *Call) error { return call.Send(call.Header) })
		require.Error(t, server.run(newScriptedConn(data)))
		server.cancelAllCalls()

		client, receiver := newClientConnection(endpoint, routeKey{lane: ClassWrite}), &singlePartReceiver{done: make(chan error, 2)}
		require.NoError(t, client.addCall(&PendingCall{receiver: receiver}, newOutgoingMessage(frame{kind: frameRequest}, nil, nil), 0))
		err := client.run(newScriptedConn(data))
		client.mutex.Lock()
		client.failCallsAndUnlock(err)
		require.Eventually(t, func() bool { return len(receiver.done) == 1 }, time.Minute, time.Millisecond)

		endpoint.Close()
		require.Len(t, receiver.done, 1)
		require.Zero(t, endpoint.totalUsage.callCount.Load()|endpoint.totalUsage.requestSize.Load())
		require.Zero(t, client.incompleteSize)
		require.Zero(t, server.ownedSize)
	})
}

func TestServerBoundsIncompleteRequests(t *testing.T) {
	endpoint := NewEndpoint(Config{})
	defer endpoint.Close()
	var frames []frame
	for callID := range uint32(20) {
		frames = append(frames, frame{kind: frameRequest, callID: callID, payloadSize: MaxMessageSize})
	}
	server := newServerConnection(endpoint, identity.Peer{}, endpoint.addPeerConnection(identity.Peer{}),
		nil)
	require.ErrorIs(t, server.run(newScriptedConn(encodeFrames(frames...))), io.EOF)
	require.Len(t, server.calls, peerLimit.requestSize/MaxMessageSize)
}

func TestOtherVersionIsRefused(t *testing.T) {
	require.ErrorIs(t, (&frameReader{input: bytes.NewReader([]byte("GMB\x02"))}).readPreface(), errProtocol)
}
