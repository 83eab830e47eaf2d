package s3

import (
	"bytes"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"testing"

	"github.com/gofiber/fiber/v3"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/httpserver"
)

// An admitted upload gets 501 for its query parameter.
func TestOnlyLargeUploadsPassBusyCores(t *testing.T) {
	b := &backend{
		Config: Config{Logger: slog.New(slog.DiscardHandler)}, ctx: t.Context(),
		budgets: newBudgets(divideMemory(1 << 30)), connections: httpserver.NewConnectionLimit(16),
	}
	b.observer = b.newObserver()
	cores := &b.budgets.writeCores
	cores.WaitForSurplus = nil
	require.True(t, cores.TryAcquire(netip.Addr{}, cores.Capacity))
	app := fiber.New(fiber.Config{BodyLimit: 8 << 20})
	app.Use(b.handleRequest)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() { _ = app.Listener(b.wrapListener(listener), fiber.ListenConfig{DisableStartupMessage: true}) }()
	for size, expectedStatus := range map[int]int{600_000: http.StatusServiceUnavailable, 5 << 20: http.StatusNotImplemented} {
		url := "http://" + listener.Addr().String() + "/bucket/key?unknown"
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, bytes.NewReader(make([]byte, size)))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode, "size %d", size)
	}
}
