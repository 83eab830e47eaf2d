package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// Errors for errors.Is. A StatusError matches the one for its status or code.
var (
	// ErrNotFound means that the blob was never stored, has expired, was deleted or is private to others.
	ErrNotFound = errors.New("blob not found")
	// ErrUnauthorized means that the token is missing, unknown or lacks the right.
	ErrUnauthorized = errors.New("not authorised")
	// ErrBlocked means that the operator has blocked the blob.
	ErrBlocked = errors.New("blob blocked")
	// ErrUnavailable means that the cluster refused the request for now.
	ErrUnavailable = errors.New("cluster unavailable")
	// ErrIndeterminate means that a write was refused after an earlier attempt of it had failed with an unknown outcome.
	// The error also matches the refusal, unless that is a 404 or 409. It is also the error of a write that a later one has superseded.
	ErrIndeterminate = errors.New("an attempt of the write may have taken effect")
	// ErrRangeNotSatisfiable means that a range starts at or after the end of its blob.
	ErrRangeNotSatisfiable = errors.New("range starts after the last byte of the blob")
	// ErrVisibilityConflict means that the reference is live and has the other visibility, or that the default visibility
	// would publish a private blob.
	ErrVisibilityConflict = errors.New("the blob is stored with the other visibility")
	// ErrFormatNotActivated means that the cluster has not finished its upgrade to format 2.
	ErrFormatNotActivated = errors.New("the cluster has not activated format 2, which named and private references need")
	// ErrMismatch means that content does not hash to its blob ID.
	ErrMismatch = errors.New("content does not match the blob ID")
	// ErrInvalidCertificate means that a certificate does not prove that the blob is saved.
	ErrInvalidCertificate = errors.New("invalid certificate")
)

var errorsByStatus = map[int]error{
	http.StatusNotFound:                     ErrNotFound,
	http.StatusUnauthorized:                 ErrUnauthorized,
	http.StatusForbidden:                    ErrUnauthorized,
	http.StatusUnavailableForLegalReasons:   ErrBlocked,
	http.StatusRequestedRangeNotSatisfiable: ErrRangeNotSatisfiable,
	http.StatusTooManyRequests:              ErrUnavailable,
	http.StatusBadGateway:                   ErrUnavailable,
	http.StatusServiceUnavailable:           ErrUnavailable,
	http.StatusGatewayTimeout:               ErrUnavailable,
}

var errorsByCode = map[string]error{
	"visibility_conflict":  ErrVisibilityConflict,
	"format_not_activated": ErrFormatNotActivated,
}

const maxErrorBodySize = 4 << 10

// StatusError is an HTTP error response. A client whose reads time out also refuses new ones with the code overloaded.
type StatusError struct {
	StatusCode int `json:"-"`
	// Code and Message are empty if the response has no JSON body, as for a HEAD request.
	Code    string `json:"code"`
	Message string `json:"message"`
	// RetryAfter is zero if the response has no valid Retry-After header.
	RetryAfter time.Duration `json:"-"`
	// ReferenceState is "live", "ended" or "absent" in a 404 or 451 of GetCertificate.
	ReferenceState string `json:"-"`

	reservation string
	era         uint32
	// isLocal means that the client has refused to send the request, and isFinal that it does not retry it.
	isLocal, isFinal bool
}

func (e *StatusError) Error() string {
	if e.isLocal {
		return e.Message
	}
	text := fmt.Sprintf("gateway answered %d %s", e.StatusCode, http.StatusText(e.StatusCode))
	if e.Message == "" {
		return text
	}
	// The message may reach a terminal, so control characters are dropped.
	return text + ": " + strings.Join(strings.FieldsFunc(e.Message, unicode.IsControl), " ")
}

// Unwrap returns the sentinel error for Code or StatusCode, if there is one.
func (e *StatusError) Unwrap() error {
	return cmp.Or(errorsByCode[e.Code], errorsByStatus[e.StatusCode])
}

func newStatusError(response *http.Response) *StatusError {
	result := &StatusError{StatusCode: response.StatusCode, RetryAfter: parseRetryAfter(response.Header.Get("Retry-After"))}
	result.reservation, result.era = response.Header.Get(reservationHeader), parseEra(response)
	result.ReferenceState = response.Header.Get("X-Reference-State")
	// The status code is the error; a proxy's body need not be JSON.
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodySize))
	_ = json.Unmarshal(body, result)
	result.isFinal = result.Code == "content_lost"
	return result
}

func parseRetryAfter(header string) time.Duration {
	if seconds, err := strconv.ParseUint(header, 10, 31); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(header); err == nil {
		return max(time.Until(date), 0)
	}
	return 0
}

// networkError is a failure to send a request or to receive its response. It may be retried.
type networkError struct{ error }

func (e networkError) Unwrap() error { return e.error }

// stallError ends an attempt that has made no progress for this long.
type stallError time.Duration

func (e stallError) Error() string {
	return fmt.Sprintf("gateway made no progress for %v", time.Duration(e))
}

func (stallError) Timeout() bool { return true }

func isTimeout(err error) bool {
	cause, hasMethod := errors.AsType[interface {
		error
		Timeout() bool
	}](err)
	return hasMethod && cause.Timeout()
}

// readError and budgetError format their text only on request, since that costs more than the rest of a local refusal.
type readError struct {
	id    ID
	cause error
}

func (e *readError) Error() string { return fmt.Sprintf("get %s: %v", e.id, e.cause) }

func (e *readError) Unwrap() error { return e.cause }

type budgetError struct {
	budget       time.Duration
	attemptCount int
	cause        error
}

func (e *budgetError) Error() string {
	return fmt.Sprintf("retry budget of %v is spent at attempt %d: %v", e.budget, e.attemptCount, e.cause)
}

func (e *budgetError) Unwrap() error { return e.cause }
