// Package history records what clients sent and received, and checks that record against the
// promises. It knows nothing of how the cluster works.
package history

import (
	"fmt"
	"net/http"
	"time"
)

// Kind is the type of a request.
type Kind string

// The kinds of request. A Get is for a whole blob or for a range.
const (
	Put    Kind = "put"
	Extend Kind = "extend"
	Delete Kind = "delete"
	Get    Kind = "get"
)

// Operation is one request and its response.
type Operation struct {
	Kind     Kind      `json:"kind"`
	BlobID   string    `json:"blob_id"`
	BlobSize int64     `json:"blob_size"`
	Gateway  int       `json:"gateway"`
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
	// TTL is 0 for no expiry.
	TTL   time.Duration `json:"ttl,omitempty"`
	Range string        `json:"range,omitempty"`
	// IsLastAttempt marks a request that had to succeed, after which the client stopped retrying.
	IsLastAttempt bool `json:"is_last_attempt,omitempty"`

	// Status is 0 if no response header arrived.
	Status     int    `json:"status"`
	RetryAfter string `json:"retry_after,omitempty"`
	// Code and Message come from the body of an error response.
	Code    string `json:"code,omitempty"`
	Message string `json:"message,omitempty"`
	// Error is the transport error, before or within the body.
	Error     string `json:"error,omitempty"`
	IsTimeout bool   `json:"is_timeout,omitempty"`
	// LongestWait is the longest time in which no byte of the response arrived.
	LongestWait time.Duration `json:"longest_wait"`
	// StallDuration is the part of the request in which the gateway or the client was not running.
	StallDuration time.Duration `json:"stall_duration,omitempty"`
	// Fault names the phase, or else the fault of the gateway, that overlapped the request, if any.
	Fault string `json:"fault,omitempty"`

	// Body is set for a Get with a 2xx status.
	Body *Body `json:"body,omitempty"`
	// Certificate is set for a Put or an Extend with a complete 2xx response.
	Certificate *Certificate `json:"certificate,omitempty"`
}

// Body describes received content. ExpectedHash covers only as many bytes as were received.
type Body struct {
	Length         int    `json:"length"`
	ExpectedLength int    `json:"expected_length"`
	Hash           string `json:"hash"`
	ExpectedHash   string `json:"expected_hash"`
}

// Certificate is the signed content of a certificate, or the Error of its verification.
type Certificate struct {
	Error  string `json:"error,omitempty"`
	BlobID string `json:"blob_id"`
	Size   int64  `json:"size"`
	Epoch  uint64 `json:"epoch"`
	// ExpiresAt is nil for no expiry.
	ExpiresAt *time.Time `json:"expires_at"`
}

func (c *Certificate) isLiveAt(instant time.Time) bool {
	return c.ExpiresAt == nil || c.ExpiresAt.After(instant)
}

// HasSucceeded reports whether a complete 2xx response arrived.
func (o *Operation) HasSucceeded() bool { return o.Status/100 == 2 && o.Error == "" }

// IsUnknown reports whether the request has no definite answer. Such a write may take effect at any
// time after its start, but is ordered before every successful write that starts after its end.
func (o *Operation) IsUnknown() bool { return !o.HasSucceeded() && o.Status != http.StatusNotFound }

// getFailureCause classifies a request that has not succeeded.
func (o *Operation) getFailureCause() string {
	cause := fmt.Sprintf("%d %s", o.Status, o.Code)
	if o.Status == 0 {
		cause = "no response"
	} else if o.Error != "" {
		cause = "reset in the body"
	}
	if o.Fault != "" {
		cause += " during " + o.Fault
	}
	return cause
}

// mayFollow reports whether o may have taken effect after earlier did, and before later ended.
func (o *Operation) mayFollow(earlier, later *Operation) bool {
	return o.Start.Before(later.End) && o.End.After(earlier.Start) && o.Status != http.StatusNotFound
}
