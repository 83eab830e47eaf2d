package history

import (
	"cmp"
	"net/http"
	"slices"
	"time"
)

const (
	// DeletionDelay is how long a gateway may serve a deleted blob.
	DeletionDelay = 60 * time.Second
	// expiryTolerance covers the rounding of expiry times.
	expiryTolerance = time.Second
	// maxWait is the 10 s after which a stream without progress is reset, plus 1 s of tolerance.
	maxWait = 11 * time.Second
	// maxOverloadDelay is the promised 1 s, plus the stalls that are too short for the client to measure.
	maxOverloadDelay = 1100 * time.Millisecond
	// Any other refusal comes 0.8 s after the last progress, which a client cannot see. Up to
	// maxSmallBlobSize, the transfer before it is assumed to take no longer than that timeout.
	maxRefusalDelay  = 2 * time.Second
	maxSmallBlobSize = 1 << 20
)

// Rule names a condition that must hold for each operation.
type Rule string

// The rules, named after their violations.
const (
	WrongBytes         Rule = "wrong_bytes"
	ShortBody          Rule = "short_body"
	FalseNotFound      Rule = "false_404"
	Unreadable         Rule = "unreadable"
	Unwritable         Rule = "unwritable"
	SlowRefusal        Rule = "slow_refusal"
	InvalidCertificate Rule = "invalid_certificate"
	ShortenedLife      Rule = "shortened_life"
	Hang               Rule = "hang"
	MissingRetryAfter  Rule = "missing_retry_after"
	UnexpectedStatus   Rule = "unexpected_status"
	ServedAfterDelete  Rule = "served_after_delete"
	ServedAfterExpiry  Rule = "served_after_expiry"
)

// Violation is an operation that breaks a rule. Cause is the earlier write that it contradicts, if any.
type Violation struct {
	Rule      Rule       `json:"rule"`
	Operation *Operation `json:"operation"`
	Cause     *Operation `json:"cause,omitempty"`
}

// Verdict is the result of Check. Its counts show how much the history was able to decide.
type Verdict struct {
	Violations []Violation
	// SavedReadCount counts reads of blobs that were certainly saved, and FailedReadCounts, by cause,
	// those of them without a complete 2xx response.
	SavedReadCount   int
	FailedReadCounts map[string]int
	// SlowestRefusal is the longest time to a read's 503, without stalls.
	SlowestRefusal time.Duration
	// FirstEpoch and LastEpoch bound the epochs of the certificates.
	FirstEpoch, LastEpoch uint64
	// DeletedReadCount and ExpiredReadCount count reads that must not return content.
	DeletedReadCount, ExpiredReadCount  int
	CertificateCount, UnknownWriteCount int
}

// Check applies every rule to operations, which may be in any order but must share one clock.
func Check(operations []*Operation) Verdict {
	writesByBlob := map[string]blobWrites{}
	for _, operation := range operations {
		if operation.Kind != Get {
			writesByBlob[operation.BlobID] = append(writesByBlob[operation.BlobID], operation)
		}
	}
	verdict := Verdict{FailedReadCounts: map[string]int{}}
	for _, operation := range operations {
		writes := writesByBlob[operation.BlobID]
		saving := writes.findSavingWrite(operation)
		verdict.checkStatus(operation, saving)
		switch {
		case operation.Kind == Get:
			verdict.checkBody(operation)
			verdict.checkLatency(operation)
			verdict.checkRead(operation, saving, writes)
		case operation.IsUnknown():
			verdict.UnknownWriteCount++
			verdict.reportIf(operation.IsLastAttempt, Unwritable, operation, nil)
		case operation.Kind != Delete && operation.HasSucceeded():
			verdict.checkCertificate(operation, saving)
		}
	}
	return verdict
}

func (v *Verdict) reportIf(isViolated bool, rule Rule, operation, cause *Operation) {
	if isViolated {
		v.Violations = append(v.Violations, Violation{rule, operation, cause})
	}
}

func (v *Verdict) checkStatus(o, saving *Operation) {
	success := map[Kind]int{Put: http.StatusCreated, Extend: http.StatusOK, Delete: http.StatusNoContent, Get: http.StatusOK}[o.Kind]
	if o.Range != "" {
		success = http.StatusPartialContent
	}
	isNotFound := o.Status == http.StatusNotFound && o.Kind != Put
	v.reportIf(!isNotFound && !slices.Contains([]int{0, success, http.StatusServiceUnavailable}, o.Status), UnexpectedStatus, o, nil)
	v.reportIf(isNotFound && saving != nil, FalseNotFound, o, saving)
	v.reportIf(o.Status == http.StatusServiceUnavailable && o.RetryAfter == "", MissingRetryAfter, o, nil)
}

func (v *Verdict) checkBody(o *Operation) {
	if o.Body != nil {
		v.reportIf(o.Body.Hash != o.Body.ExpectedHash, WrongBytes, o, nil)
		v.reportIf(o.Error == "" && o.Body.Length < o.Body.ExpectedLength, ShortBody, o, nil)
	}
}

func (v *Verdict) checkLatency(o *Operation) {
	delay := o.End.Sub(o.Start) - o.StallDuration
	v.reportIf(o.LongestWait-o.StallDuration > maxWait || o.IsTimeout && delay > maxWait, Hang, o, nil)
	if o.Status == http.StatusServiceUnavailable {
		v.SlowestRefusal = max(v.SlowestRefusal, delay)
		v.reportIf(o.Code == "overloaded" && delay > maxOverloadDelay || o.BlobSize <= maxSmallBlobSize && delay > maxRefusalDelay, SlowRefusal, o, nil)
	}
}

func (v *Verdict) checkRead(o, saving *Operation, writes blobWrites) {
	hasContent := o.Status/100 == 2
	if saving != nil {
		v.SavedReadCount++
		if !o.HasSucceeded() {
			v.FailedReadCounts[o.getFailureCause()]++
		}
		v.reportIf(o.IsLastAttempt && o.IsUnknown(), Unreadable, o, saving)
	} else if deletion := writes.findEffectiveDeletion(o); deletion != nil {
		v.DeletedReadCount++
		v.reportIf(hasContent, ServedAfterDelete, o, deletion)
	} else if !writes.mayBeUnexpired(o) {
		v.ExpiredReadCount++
		v.reportIf(hasContent, ServedAfterExpiry, o, nil)
	}
}

func (v *Verdict) checkCertificate(o, saving *Operation) {
	v.CertificateCount++
	c := o.Certificate
	if c == nil || c.Error != "" || c.BlobID != o.BlobID || c.Size != o.BlobSize {
		v.reportIf(true, InvalidCertificate, o, nil)
		return
	}
	v.FirstEpoch, v.LastEpoch = min(cmp.Or(v.FirstEpoch, c.Epoch), c.Epoch), max(v.LastEpoch, c.Epoch)
	if c.ExpiresAt != nil {
		v.reportIf(o.TTL == 0 || !c.isLiveAt(o.Start.Add(o.TTL-expiryTolerance)), InvalidCertificate, o, nil)
		v.reportIf(saving != nil && saving.Certificate.isLiveAt(*c.ExpiresAt), ShortenedLife, o, saving)
	}
}

// blobWrites are the operations on one blob, other than reads.
type blobWrites []*Operation

// findSavingWrite returns the write with the latest expiry among those whose certificate guarantees
// that the blob exists throughout o, or nil.
func (w blobWrites) findSavingWrite(o *Operation) (found *Operation) {
	for _, write := range w {
		c := write.Certificate
		if c == nil || c.Error != "" || !write.End.Before(o.Start) || !c.isLiveAt(o.End) || w.hasFollowing(Delete, write, o) {
			continue
		}
		if c.ExpiresAt == nil {
			return write
		}
		if found == nil || c.isLiveAt(*found.Certificate.ExpiresAt) {
			found = write
		}
	}
	return found
}

// findEffectiveDeletion returns a deletion that guarantees that the blob is absent throughout o, or nil.
func (w blobWrites) findEffectiveDeletion(o *Operation) *Operation {
	for _, write := range w {
		if write.Kind == Delete && write.HasSucceeded() && write.End.Add(DeletionDelay).Before(o.Start) && !w.hasFollowing(Put, write, o) {
			return write
		}
	}
	return nil
}

func (w blobWrites) hasFollowing(kind Kind, earlier, later *Operation) bool {
	return slices.ContainsFunc(w, func(write *Operation) bool { return write.Kind == kind && write.mayFollow(earlier, later) })
}

// mayBeUnexpired reports whether some write may have given the blob a life that lasts into o.
func (w blobWrites) mayBeUnexpired(o *Operation) bool {
	return slices.ContainsFunc(w, func(write *Operation) bool {
		return write.Kind != Delete && write.Start.Before(o.End) &&
			(write.IsUnknown() || write.Certificate != nil && write.Certificate.isLiveAt(o.Start.Add(-expiryTolerance)))
	})
}
