package client

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeduplicationWaitsForVerificationOnlyWhileTheGatewayRuns(t *testing.T) {
	for name, test := range map[string]struct {
		answerProbe      roundTripperFunc
		verificationTime time.Duration
	}{"running": {respondWith(http.StatusOK, ""), 128 * time.Second}, "paused": {waitForCancellation, 0},
		"never reached": {respondWith(http.StatusNotFound, `{"code":"unknown_upload"}`), 0}} {
		synctest.Test(t, func(t *testing.T) {
			var additionID, probedID atomic.Value
			transport := roundTripperFunc(func(request *http.Request) (*http.Response, error) {
				switch request.Method {
				case http.MethodGet:
					probedID.Store(request.Header.Get(uploadIDHeader))
					return test.answerProbe(request)
				case http.MethodPost:
					additionID.Store(request.Header.Get(uploadIDHeader))
					return waitForCancellation(request)
				}
				return respondWith(http.StatusBadRequest, "")(request)
			})
			c, err := New(Config{URL: "http://first.invalid", HTTPClient: &http.Client{Transport: transport}})
			require.NoError(t, err)
			startTime := time.Now()
			_, err = c.PutBytes(t.Context(), make([]byte, 16<<20), WithDeduplication())
			require.ErrorContains(t, err, "400")
			require.InDelta(t, (DefaultStallTimeout + test.verificationTime).Seconds(), time.Since(startTime).Seconds(), 2.5, name)
			require.NotEmpty(t, additionID.Load(), name)
			require.Equal(t, additionID.Load(), probedID.Load(), name)
		})
	}
}
