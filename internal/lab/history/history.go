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

// The kinds of request. A Get is for a whole blob or for a range. A Revalidate is a GET whose
// If-None-Match names the blob.
const (
	Put          Kind = "put"
	AddReference Kind = "add_reference"
	Extend       Kind = "extend"
	Certify      Kind = "certify"
	Publish      Kind = "publish"
	Delete       Kind = "delete"
	DeleteAll    Kind = "delete_all"
	Get          Kind = "get"
	Head         Kind = "head"
	Revalidate   Kind = "revalidate"
)

// The operator's commands that withdraw access. A Block names a BlobID, and a Revoke a Credential. One that the
// operator was told to be in force has the status 200.
const (
	Block  Kind = "block"
	Revoke Kind = "revoke"
)

// IsRead reports whether the request changes nothing.
func (k Kind) IsRead() bool { return k == Get || k == Head || k == Revalidate }

// IsDeletion reports whether the request removes references.
func (k Kind) IsDeletion() bool { return k == Delete || k == DeleteAll }

// IsCreation reports whether the request can create a reference.
func (k Kind) IsCreation() bool { return k == Put || k == AddReference }

// Operation is one request and its response.
type Operation struct {
	Kind     Kind      `json:"kind"`
	BlobID   string    `json:"blob_id"`
	BlobSize int64     `json:"blob_size"`
	Gateway  int       `json:"gateway"`
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
	// Owner is the owner of the token. It is empty for a read without a token.
	Owner string `json:"owner,omitempty"`
	// Credential names the stored token or the issuer, unless the request has the owner's first token.
	Credential string `json:"credential,omitempty"`
	// Claim is what a signed token names, and SiteID the site through which the blob is read.
	Claim  Claim  `json:"claim,omitempty"`
	SiteID string `json:"site_id,omitempty"`
	// Reference is the name of the reference, and IsPrivate the visibility that a creation requests.
	Reference string `json:"reference,omitempty"`
	IsPrivate bool   `json:"is_private,omitempty"`
	// OmitsVisibility marks a creation that keeps the visibility of a live reference, and otherwise makes it public.
	OmitsVisibility bool `json:"omits_visibility,omitempty"`
	// Format is the cluster's format throughout a write, or 0 if format 2 may have been activated meanwhile.
	Format int `json:"format,omitempty"`
	// HasFormat3 means that the gateway had reported format 3. Those of earlier releases publish private content by default.
	HasFormat3 bool `json:"has_format_3,omitempty"`
	// TTL is 0 for no expiry.
	TTL   time.Duration `json:"ttl,omitempty"`
	Range string        `json:"range,omitempty"`
	// IsLastAttempt marks a request that had to succeed, after which the client stopped retrying.
	IsLastAttempt bool `json:"is_last_attempt,omitempty"`

	// Status is 0 if no response header arrived.
	Status       int    `json:"status"`
	RetryAfter   string `json:"retry_after,omitempty"`
	CacheControl string `json:"cache_control,omitempty"`
	// ReferenceState is the header X-Reference-State of a Certify.
	ReferenceState string `json:"reference_state,omitempty"`
	// Code and Message come from the body of an error response.
	Code    string `json:"code,omitempty"`
	Message string `json:"message,omitempty"`
	// Error is the transport error, before or within the body.
	Error     string `json:"error,omitempty"`
	IsTimeout bool   `json:"is_timeout,omitempty"`
	// IsUnsent means that the client never had a connection for the request.
	IsUnsent bool `json:"is_unsent,omitempty"`
	// LongestWait is the longest time in which no byte of the response arrived.
	LongestWait time.Duration `json:"longest_wait"`
	// StallDuration is the part of the request in which the gateway or the client was not running.
	StallDuration time.Duration `json:"stall_duration,omitempty"`
	// Fault names the phase, or else the fault of the gateway, that overlapped the request, if any.
	Fault string `json:"fault,omitempty"`

	// Body is set for a Get with a 2xx status.
	Body *Body `json:"body,omitempty"`
	// Certificate is set for a write other than a deletion, after a complete 2xx response.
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
	Encoded   []byte     `json:"-"`
}

func (c *Certificate) isLiveAt(instant time.Time) bool {
	return c.ExpiresAt == nil || c.ExpiresAt.After(instant)
}

// GetSuccessStatus returns the status with which the request succeeds.
func (o *Operation) GetSuccessStatus() int {
	switch {
	case o.Kind.IsCreation():
		return http.StatusCreated
	case o.Kind.IsDeletion():
		return http.StatusNoContent
	case o.Kind == Revalidate:
		return http.StatusNotModified
	case o.Range != "":
		return http.StatusPartialContent
	}
	return http.StatusOK
}

func (o *Operation) hasSuccessStatus() bool {
	return o.Status/100 == 2 || o.Status == http.StatusNotModified
}

// HasSucceeded reports whether a complete 2xx or 304 response arrived.
func (o *Operation) HasSucceeded() bool { return o.hasSuccessStatus() && o.Error == "" }

// IsUnknown reports whether the request has no definite answer. Such a write may take effect at any
// time after its start, but is ordered before every successful write that starts after its end.
func (o *Operation) IsUnknown() bool {
	return !o.HasSucceeded() && o.Status != http.StatusNotFound && o.Status != http.StatusConflict && !o.isDenied()
}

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
