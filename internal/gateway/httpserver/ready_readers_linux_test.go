package httpserver

import (
	"io"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/tcp"
)

// startPolledReader starts a reader that calls onInput for each input, and returns the other end of its connection.
func startPolledReader(t *testing.T, onInput func()) (sender *tcp.Conn) {
	listener, err := tcp.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err = tcp.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	receiver, err := listener.AcceptConn()
	require.NoError(t, err)
	isRegistered, buffer := make(chan struct{}), make([]byte, 1)
	var readErr error
	waitForInput := receiver.NewInputWaiter(func(descriptor uintptr) bool {
		var count int
		count, readErr = receiver.ReadAvailable(descriptor, buffer)
		return count > 0 || readErr != nil
	})
	var reader sync.WaitGroup
	reader.Go(func() {
		receiver.RunPolledReader(func() {
			_ = waitForInput() // An error recurs.
			close(isRegistered)
			for waitForInput() == nil && readErr == nil {
				onInput()
			}
		})
	})
	t.Cleanup(func() {
		_, _ = sender.Close(), receiver.Close()
		reader.Wait()
	})
	// This byte can arrive only as an event of the poller, which proves that the reader is registered.
	_, err = io.WriteString(sender, "x")
	require.NoError(t, err)
	<-isRegistered
	return sender
}

// Bug 8243. A reader that blocks stands in for a poller that gets no turn.
func TestLateRequestFollowsTheRepliesThatHaveArrived(t *testing.T) {
	blocked, released, replies := make(chan struct{}), make(chan struct{}), make(chan struct{}, 1)
	blocker := startPolledReader(t, func() {
		close(blocked)
		<-released
	})
	node := startPolledReader(t, func() { replies <- struct{}{} })
	defer close(released)
	_, err := io.WriteString(blocker, "x")
	require.NoError(t, err)
	<-blocked
	_, err = io.WriteString(node, "x")
	require.NoError(t, err)

	server, err := Listen("127.0.0.1:0", Config{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if w.Header().Set("Content-Length", "0"); len(replies) == 0 {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}),
		GetMaxConnections: func() int { return 1000 }, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer server.Close()
	c := dialAddress(t, server.GetAddress(), nil)
	_, err = io.WriteString(c, "GET / HTTP/1.1\r\nHost: gateway\r\n\r\n")
	require.NoError(t, err)
	time.Sleep(10 * tcp.InputAgeResolution)
	go server.Serve()
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}
