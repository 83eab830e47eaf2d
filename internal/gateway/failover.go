package gateway

import (
	"errors"
	"net/http"

	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

// failoverHeader marks a request that the nginx edge repeats on another gateway after a 502, or after 1.5 s of silence.
// nginx has one timeout for the status line and the body, so a streamed response needs a request without this header.
const failoverHeader = "X-Edge-Failover"

// continuationHeader marks a slice that continues a response of the edge, which a refusal would abort.
const continuationHeader = "X-Edge-Continuation"

// seekHeader marks a range that the edge requests instead of a large slice, which would have been streamed.
const seekHeader = "X-Edge-Seek"

// retryHeader marks a slice that the edge repeats after a failure of its redirected request.
const retryHeader = "X-Edge-Retry"

func isContinuation(r *http.Request) bool { return r.Header.Get(continuationHeader) != "" }

func allowsFailover(r *http.Request) bool { return r.Header.Get(failoverHeader) != "" }

func isRedirectedContinuation(r *http.Request) bool { return isContinuation(r) && !allowsFailover(r) }

// getErrorStatus replaces 503 with 502 or 403 if another gateway may do better. The edge must not repeat other refusals.
func (g *Gateway) getErrorStatus(r *http.Request, status int) int {
	if status != http.StatusServiceUnavailable {
		return status
	}
	switch {
	case (allowsFailover(r) || isContinuation(r)) && g.isCutOff():
		return http.StatusBadGateway
	case !isRedirectedContinuation(r) || !g.missesShards():
		return status
	case r.Header.Get(retryHeader) != "":
		// Every gateway may miss those shards. nginx tries another after a 403 too, but counts no failure.
		return http.StatusForbidden
	}
	// A redirected continuation has already waited for the end of a short outage, and 503 would abort its response.
	return http.StatusBadGateway
}

// mayWaitAsContinuation reports whether r has the timeout of a running stream, instead of leaving the edge time for another gateway.
func (g *Gateway) mayWaitAsContinuation(r *http.Request) bool {
	return isRedirectedContinuation(r) && !g.isCutOff() && (r.Header.Get(retryHeader) == "" || !g.missesShards())
}

// redirectStream asks the edge to repeat the request with its timeout for streams, and reports whether it did.
func redirectStream(w *responseWriter, r *http.Request, reader *fetch.Reader) bool {
	if !allowsFailover(r) || !reader.IsStreamed() {
		return false
	}
	reader.KeepForRetry()
	writeStreamRedirect(w)
	return true
}

// redirectContinuation is redirectStream for a continuation that err would refuse, unless the edge should fail over.
func (g *Gateway) redirectContinuation(w *responseWriter, r *http.Request, err error) bool {
	isRefusal := errors.Is(err, admission.ErrOverloaded) || errors.Is(err, fetch.ErrTimeout) || errors.Is(err, download.ErrUnavailable)
	if !isRefusal || !isContinuation(r) || !allowsFailover(r) || g.isCutOff() {
		return false
	}
	writeStreamRedirect(w)
	return true
}

func (g *Gateway) isCutOff() bool { return g.config.IsCutOff != nil && g.config.IsCutOff() }

func (g *Gateway) missesShards() bool {
	return g.config.ReachesShards != nil && !g.config.ReachesShards()
}

func writeStreamRedirect(w *responseWriter) {
	// nginx would copy Cache-Control to the final response. Without it, no cache stores a 307.
	w.Header().Set("X-Accel-Redirect", "@stream")
	w.Header().Set("Content-Length", "0")
	w.WriteHeader(http.StatusTemporaryRedirect)
}
