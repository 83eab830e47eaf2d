package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/upload"
)

// confirmingUploader starts a deletion once closed is closed, and returns the error of its confirmation.
type confirmingUploader struct {
	Uploader
	closed chan struct{}
}

func (u confirmingUploader) Delete(ctx context.Context, target upload.Target) (*committee.Certificate, error) {
	<-u.closed
	return nil, fmt.Errorf("%w: %w", upload.ErrUnavailable, target.ConfirmCaller(ctx))
}

func TestAbandonedWriteIsNoFailureOfTheGateway(t *testing.T) {
	h, closed := newHarness(t, Config{}), make(chan struct{})
	h.gateway.config.Uploader = confirmingUploader{h.fakeCluster, closed}
	connection, err := net.DialTCP("tcp", nil, h.startServer())
	require.NoError(t, err)
	_, err = io.WriteString(connection, "DELETE "+h.addBlob(1).path+" HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer "+testToken+"\r\n\r\n")
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	close(closed)
	requests := h.gateway.metrics.requests
	require.Eventually(t, func() bool { return testutil.CollectAndCount(requests) > 0 }, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool {
		return testutil.ToFloat64(requests.WithLabelValues("delete", "499")) == 1
	}, 5*time.Second, time.Millisecond)
}

func TestOnlyACanceledHTTP2BodyIsClassifiedAsClientClosed(t *testing.T) {
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	getStatus := func(ctx context.Context, protocolVersion int) int {
		return classifyError((&http.Request{ProtoMajor: protocolVersion}).WithContext(ctx), upload.ErrBody).status
	}
	require.Equal(t, statusClientClosed, getStatus(canceled, 2))
	require.Equal(t, http.StatusBadRequest, getStatus(t.Context(), 2))
	require.Equal(t, http.StatusBadRequest, getStatus(canceled, 1), "a client that has closed only its sending side reads this status")
}

func TestIntendedResetIsNoStreamError(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		deleted, blocked := h.addBlob(4<<20), h.addBlob(4<<20)
		for b, takeDown := range map[*testBlob]func(){
			&deleted: func() { h.sendAuthorized(http.MethodDelete, deleted.path, nil) },
			&blocked: func() { h.editState(func() { h.blocked[blocked.id] = true }) },
		} {
			time.AfterFunc(2500*time.Millisecond, takeDown)
			client := &testClient{expected: b.content, writeDelay: time.Second}
			client.readBlob(t.Context(), h, b.path)
			require.True(t, client.isReset)
		}
		require.Zero(t, testutil.ToFloat64(h.gateway.metrics.streamErrors))
	})
}
