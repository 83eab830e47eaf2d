package client

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/base/wait"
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

func TestDeduplicationWaitsForAVerificationWhoseProbesReachAnotherGateway(t *testing.T) {
	knownbug.ExpectFailure(t, 3041)
	synctest.Test(t, func(t *testing.T) {
		var isVerified atomic.Bool
		transport := roundTripperFunc(func(request *http.Request) (*http.Response, error) {
			switch request.Method {
			case http.MethodGet:
				return respondWith(http.StatusNotFound, `{"code":"unknown_upload"}`)(request)
			case http.MethodPost:
				if !wait.Sleep(request.Context(), 2*DefaultStallTimeout) {
					return waitForCancellation(request)
				}
				isVerified.Store(true)
			}
			return respondWith(http.StatusBadRequest, "")(request)
		})
		c, err := New(Config{URL: "http://first.invalid", HTTPClient: &http.Client{Transport: transport}})
		require.NoError(t, err)
		_, err = c.PutBytes(t.Context(), make([]byte, 16<<20), WithDeduplication())
		require.ErrorContains(t, err, "400")
		require.True(t, isVerified.Load(), "the client abandoned the verification")
	})
}
