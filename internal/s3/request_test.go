package s3

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gofiber/fiber/v3"
	"github.com/gofiber/fiber/v3/middleware/recover"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"github.com/versity/versitygw/metrics"

	"github.com/vanterra/gimbal/internal/gateway/httpserver"
)

func TestRecoveredPanicIsCountedAsAnInternalError(t *testing.T) {
	b := &backend{
		Config: Config{Logger: slog.New(slog.DiscardHandler)}, ctx: t.Context(),
		budgets: newBudgets(divideMemory(1 << 30)), connections: httpserver.NewConnectionLimit(16),
	}
	b.observer = b.newObserver()
	app := fiber.New()
	app.Use(recover.New(), b.handleRequest, func(fiber.Ctx) error { panic("injected") })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() { _ = app.Listener(b.wrapListener(listener), fiber.ListenConfig{DisableStartupMessage: true}) }()
	for path, expectedStatus := range map[string]int{"/_healthz": http.StatusOK, "/bucket": http.StatusInternalServerError} {
		response, err := http.Get("http://" + listener.Addr().String() + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode)
	}
	require.EqualValues(t, 1, testutil.ToFloat64(b.observer.requests.WithLabelValues(metrics.ActionUndetected, "InternalError")))
}

func TestInterimResponsesNeedExpectAndAClientOtherThanJava(t *testing.T) {
	app := fiber.New()
	var isAccepted bool
	app.Use(func(ctx fiber.Ctx) error {
		isAccepted = (&request{Ctx: ctx}).acceptsInterimResponses()
		return nil
	})
	for _, c := range []struct {
		userAgent, expect string
		isAccepted        bool
	}{
		{"aws-cli/2.9.19", "100-continue", true},
		{"aws-cli/2.9.19", "", false},
		{"Java-http-client/17.0.15", "100-Continue", false},
	} {
		upload := httptest.NewRequest(http.MethodPut, "/bucket/key", nil)
		upload.Header = http.Header{"User-Agent": {c.userAgent}, "Expect": {c.expect}}
		response, err := app.Test(upload, fiber.TestConfig{})
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, c.isAccepted, isAccepted, c)
	}
}
