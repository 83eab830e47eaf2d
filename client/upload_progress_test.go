package client

import (
	"context"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
)

func waitForCancellation(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, context.Cause(request.Context())
}

func TestUploadWaitsForItsResponseOnlyWhileTheGatewayRuns(t *testing.T) {
	const size, maxStoreTime = 16 << 20, 128 * time.Second
	refuseWithCode := func(code string) roundTripperFunc {
		return func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(strings.NewReader(`{"code":"` + code + `"}`))}, nil
		}
	}
	failDial := func(err error) roundTripperFunc {
		return func(*http.Request) (*http.Response, error) { return nil, &net.OpError{Op: "dial", Err: err} }
	}
	// The first of every period probes gets answerFirst.
	answerInCycles := func(period int64, answerFirst, answerOthers roundTripperFunc) roundTripperFunc {
		var probeCount atomic.Int64
		return func(request *http.Request) (*http.Response, error) {
			if probeCount.Add(1)%period == 1 {
				return answerFirst(request)
			}
			return answerOthers(request)
		}
	}
	reportSilence, reportUnknown := refuseWithCode("gateway_silent"), respondWith(http.StatusNotFound, "")
	reportProxyTimeout := func(request *http.Request) (*http.Response, error) {
		wait.Sleep(request.Context(), 15*time.Second)
		return refuseWithCode("unavailable")(request)
	}
	for name, test := range map[string]struct {
		answerProbe roundTripperFunc
		storeTime   time.Duration
	}{
		"paused":                     {waitForCancellation, 0},
		"unreachable":                {failDial(syscall.EHOSTUNREACH), 0},
		"paused behind a proxy":      {reportSilence, 0},
		"dead host":                  {answerInCycles(3, reportSilence, reportUnknown), 0},
		"resumed":                    {answerInCycles(math.MaxInt64, reportSilence, respondWith(http.StatusOK, "")), maxStoreTime},
		"draining, another resumed":  {answerInCycles(math.MaxInt64, reportSilence, reportUnknown), maxStoreTime},
		"proxy refuses at once":      {refuseWithCode("unavailable"), maxStoreTime},
		"dead host, proxy refuses":   {answerInCycles(3, reportSilence, refuseWithCode("unavailable")), 0},
		"proxy times out on another": {reportProxyTimeout, maxStoreTime + 15*time.Second},
		"proxy hangs on another":     {answerInCycles(3, waitForCancellation, respondWith(http.StatusOK, "")), maxStoreTime},
		"another gateway":            {respondWith(http.StatusNotFound, ""), maxStoreTime},
		"running":                    {respondWith(http.StatusOK, ""), maxStoreTime},
		"overloaded":                 {refuseWithCode("overloaded"), maxStoreTime},
		"stopping to exit":           {failDial(syscall.ECONNREFUSED), maxStoreTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			transport := roundTripperFunc(func(request *http.Request) (*http.Response, error) {
				if request.URL.Path == "/healthz" {
					return test.answerProbe(request)
				}
				_, _ = io.Copy(io.Discard, request.Body)
				return waitForCancellation(request)
			})
			c, err := New(Config{URL: "http://first.invalid", RetryBudget: -1, HTTPClient: &http.Client{Transport: transport}})
			require.NoError(t, err)
			start := time.Now()
			_, err = c.PutBytes(t.Context(), make([]byte, size))
			require.ErrorContains(t, err, "no progress for 20s", name)
			require.InDelta(t, (DefaultStallTimeout + test.storeTime).Seconds(), time.Since(start).Seconds(), 2.5, name)
		})
	}
}

// putFilesInVirtualTime uploads four files at once, and returns their errors and the duration.
func putFilesInVirtualTime(t *testing.T, respond roundTripperFunc) (errs []error, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{URL: "http://first.invalid", HTTPClient: &http.Client{Transport: respond}})
		require.NoError(t, err)
		var files []File
		for range 4 {
			files = append(files, File{Content: strings.NewReader(strings.Repeat("a", 1000))})
		}
		start := time.Now()
		for file := range c.PutFiles(t.Context(), files, len(files)) {
			errs = append(errs, file.Err)
		}
		duration = time.Since(start)
	})
	return errs, duration
}

func TestPutFilesOutlastsStallsThatItsOwnUploadsCause(t *testing.T) {
	var isLinkBusy atomic.Bool
	errs, _ := putFilesInVirtualTime(t, func(request *http.Request) (*http.Response, error) {
		if isLinkBusy.Swap(true) {
			return waitForCancellation(request)
		}
		defer isLinkBusy.Store(false)
		for range 200 {
			time.Sleep(time.Second)
			_, _ = request.Body.Read(make([]byte, 5))
		}
		return respondWith(http.StatusConflict, "")(request)
	})
	for _, err := range errs {
		require.ErrorContains(t, err, "409 Conflict")
	}
}

func TestPutFilesGivesUpOnASilentGateway(t *testing.T) {
	errs, duration := putFilesInVirtualTime(t, waitForCancellation)
	for _, err := range errs {
		require.ErrorContains(t, err, "no progress for 20s")
	}
	require.LessOrEqual(t, duration, 2*DefaultStallTimeout+DefaultRetryBudget, "the last attempt starts within the budget")
}
