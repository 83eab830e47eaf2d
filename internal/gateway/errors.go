package gateway

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/edge"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/gateway/upload"
	"github.com/vanterra/gimbal/internal/transport/presence"
)

const (
	// maxRetryAfterSeconds bounds the random Retry-After, which spreads refused clients out.
	maxRetryAfterSeconds = 3
	// statusClientClosed is nginx's status for a request that the client abandoned. It keeps such
	// requests out of the 503 metrics.
	statusClientClosed = 499
)

// apiError is an error response.
type apiError struct {
	status  int
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *apiError) Error() string { return e.Message }

var (
	errUnauthorized     = &apiError{http.StatusUnauthorized, "unauthorized", "expected the header Authorization: Bearer TOKEN with a valid token"}
	errForbidden        = &apiError{http.StatusForbidden, "forbidden", "the token lacks the right for this operation"}
	errNotFound         = &apiError{http.StatusNotFound, "not_found", "the blob is absent, deleted, expired or private to others"}
	errUnknownRoute     = &apiError{http.StatusNotFound, "unknown_route", "the path is not part of the API"}
	errMethodNotAllowed = &apiError{http.StatusMethodNotAllowed, "method_not_allowed", "the path supports only the methods in the Allow header"}
	errBodyTimeout      = &apiError{http.StatusRequestTimeout, "timeout", "the request body made no progress for " + clientTimeout.String()}
	errPrecondition     = &apiError{http.StatusPreconditionFailed, "precondition_failed", "If-Match does not name the blob's entity tag"}
	errUnsatisfiable    = &apiError{http.StatusRequestedRangeNotSatisfiable, "range_not_satisfiable", "the Range header is invalid or selects no byte of the blob"}
	errBlocked          = &apiError{http.StatusUnavailableForLegalReasons, "blocked", "the operator has blocked the blob"}
	errClientClosed     = &apiError{statusClientClosed, "client_closed", "the client closed the connection"}
	errOverloaded       = &apiError{http.StatusServiceUnavailable, "overloaded", "the cluster is at capacity"}
	errNoCommittee      = newUnavailableError("the gateway has not received a committee")
	errDraining         = newUnavailableError("the gateway is shutting down")
	errNoProgress       = newUnavailableError("too few shards answered in time")
)

func newMalformedError(format string, arguments ...any) *apiError {
	return &apiError{http.StatusBadRequest, "malformed", fmt.Sprintf(format, arguments...)}
}

func newUnavailableError(message string) *apiError {
	return &apiError{http.StatusServiceUnavailable, "unavailable", message}
}

// classifyError maps err to its response. Anything unknown is 503, never 404.
func classifyError(r *http.Request, err error) *apiError {
	if classified, isClassified := errors.AsType[*apiError](err); isClassified {
		return classified
	}
	if tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		message := fmt.Sprintf("the blob exceeds the size limit of %d bytes", tooLarge.Limit)
		return &apiError{http.StatusRequestEntityTooLarge, "too_large", message}
	}
	switch {
	case errors.Is(err, liveness.ErrNotFound), errors.Is(err, upload.ErrNotFound):
		return errNotFound
	case errors.Is(err, fetch.ErrBlocked):
		return errBlocked
	case errors.Is(err, upload.ErrBody) && errors.Is(err, os.ErrDeadlineExceeded):
		return errBodyTimeout
	case errors.Is(err, upload.ErrBody) && (r.ProtoMajor == 1 || r.Context().Err() == nil):
		return newMalformedError("%v", err)
	case errors.Is(err, upload.ErrOverloaded), errors.Is(err, admission.ErrOverloaded):
		return errOverloaded
	case r.Context().Err() != nil, presence.IsPeerClosed(err):
		return errClientClosed
	case errors.Is(err, upload.ErrSuperseded):
		return &apiError{http.StatusServiceUnavailable, "superseded", err.Error()}
	case errors.Is(err, edge.ErrNoGateway):
		return newUnavailableError(edge.ErrNoGateway.Error())
	case errors.Is(err, upload.ErrUnavailable):
		return newUnavailableError(err.Error())
	default:
		// Reads are public, so they do not get the cause, which may name nodes.
		return errNoProgress
	}
}

func (g *Gateway) recordRefusal(response *apiError, logAttributes ...any) {
	g.metrics.refusals.WithLabelValues(response.Code).Inc()
	g.refusalLog.Do(func() { g.config.Logger.Warn("request refused", logAttributes...) })
}

func (g *Gateway) writeError(w *responseWriter, r *http.Request, err error) {
	response := classifyError(r, err)
	switch response.status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", `Bearer realm="gimbal"`)
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", strconv.Itoa(1+rand.IntN(maxRetryAfterSeconds)))
		if w.siteID != (blob.ID{}) { // A browser ignores Retry-After in a navigation.
			w.Header().Set("Refresh", w.Header().Get("Retry-After"))
		}
		g.recordRefusal(response, "method", r.Method, "path", getLoggedPath(r), "error", err, "request_id", w.requestID)
		if isFromBalancer(r) && g.isOwnFault(response) {
			response = &apiError{http.StatusBadGateway, response.Code, response.Message}
		}
	}
	w.writeJSON(response.status, response)
}
