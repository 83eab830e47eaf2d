package s3

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gofiber/fiber/v3"
	"github.com/gofiber/fiber/v3/middleware/recover"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"github.com/versity/versitygw/metrics"
	"golang.org/x/sync/semaphore"
)

func TestRecoveredPanicIsCountedAsAnInternalError(t *testing.T) {
	b := &backend{Config: Config{Logger: slog.New(slog.DiscardHandler)}, handlers: semaphore.NewWeighted(1)}
	b.observer = b.newObserver()
	app := fiber.New()
	app.Use(recover.New(), b.handleRequest, func(fiber.Ctx) error { panic("injected") })
	for path, expectedStatus := range map[string]int{"/_healthz": http.StatusOK, "/bucket": http.StatusInternalServerError} {
		response, err := app.Test(httptest.NewRequest(http.MethodGet, "http://localhost"+path, nil), fiber.TestConfig{})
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
