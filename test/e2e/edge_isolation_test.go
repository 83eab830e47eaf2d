package e2e_test

import (
	"bytes"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEdgeRepeatsASliceWhoseGatewayIsCutOffAfterItsRedirect(t *testing.T) {
	t.Parallel()
	content := testBlob{size: 17 << 20}.getContent()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	var cutOffServer atomic.Value
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch server := r.Context().Value(http.ServerContextKey); {
		case r.Header.Get("X-Edge-Continuation") != "" && cutOffServer.CompareAndSwap(nil, server):
			w.Header().Set("X-Accel-Redirect", "@stream")
			w.WriteHeader(http.StatusTemporaryRedirect)
		case cutOffServer.Load() == server:
			time.Sleep(800 * time.Millisecond)
			w.WriteHeader(http.StatusBadGateway)
		default:
			serveCacheable(content)(w, r)
		}
	}))
	require.True(t, bytes.Equal(content, e.sendGet(t, anyBlobPath).requireStatus(t, http.StatusOK).body))
}

func TestEdgeMarksOnlyTheRetryOfARedirectedSlice(t *testing.T) {
	t.Parallel()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("X-Edge-Retry") != "":
			serveCacheable([]byte("content"))(w, r)
		case r.Header.Get("X-Edge-Failover") != "":
			w.Header().Set("X-Accel-Redirect", "@stream")
			w.WriteHeader(http.StatusTemporaryRedirect)
		default:
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	e.sendGet(t, anyBlobPath, "X-Edge-Retry", "client").requireStatus(t, http.StatusOK)
	summaries, _ := e.takeRequests()
	require.Len(t, summaries, 3)
}

func TestEdgeSkipsNoGatewayForTheFailedRetriesOfSlices(t *testing.T) {
	t.Parallel()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	var firstAttemptCount atomic.Int32
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Edge-Retry") != "" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		if r.Header.Get("X-Edge-Failover") == "" {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		firstAttemptCount.Add(1)
		w.Header().Set("X-Accel-Redirect", "@stream")
		w.WriteHeader(http.StatusTemporaryRedirect)
	}))
	const requestCount = 200 // enough for three failures of each upstream
	for range requestCount {
		e.sendGet(t, anyBlobPath).requireStatus(t, http.StatusServiceUnavailable)
	}
	require.EqualValues(t, requestCount, firstAttemptCount.Load())
}

// Only the upstream of the first attempts, which selects by hash, skips the gateways that have failed them.
func TestEdgeRetriesASliceThroughTheUpstreamOfItsFirstAttempt(t *testing.T) {
	t.Parallel()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	var firstServer atomic.Value
	var refusalCount atomic.Int32
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch server := r.Context().Value(http.ServerContextKey); {
		case r.Header.Get("X-Edge-Failover") != "":
			firstServer.Store(server)
			w.Header().Set("X-Accel-Redirect", "@stream")
			w.WriteHeader(http.StatusTemporaryRedirect)
		case r.Header.Get("X-Edge-Retry") == "":
			w.WriteHeader(http.StatusBadGateway)
		case firstServer.Load() == server:
			refusalCount.Add(1)
			w.WriteHeader(http.StatusForbidden)
		default:
			serveCacheable([]byte("content"))(w, r)
		}
	}))
	const requestCount = 8
	for index := range requestCount {
		e.sendGet(t, fmt.Sprintf("/v1/blobs/%064x", index)).requireStatus(t, http.StatusOK)
	}
	require.EqualValues(t, requestCount, refusalCount.Load())
}

func TestEdgeRetriesASliceBeyondFiveIsolatedGateways(t *testing.T) {
	t.Parallel()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	var retryCount atomic.Int32
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("X-Edge-Failover") != "":
			w.Header().Set("X-Accel-Redirect", "@stream")
			w.WriteHeader(http.StatusTemporaryRedirect)
		case r.Header.Get("X-Edge-Retry") == "":
			w.WriteHeader(http.StatusBadGateway)
		case retryCount.Add(1) <= 5:
			w.WriteHeader(http.StatusForbidden)
		default:
			serveCacheable([]byte("content"))(w, r)
		}
	}))
	e.sendGet(t, anyBlobPath).requireStatus(t, http.StatusOK)
}
