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
	// expiryTolerance covers the rounding of expiry times, and the offset between the clocks of the client and a gateway.
	expiryTolerance = 100 * time.Millisecond
	// maxWait is the 10 s after which a stream without progress is reset, plus 1 s of tolerance.
	maxWait = 11 * time.Second
	// maxRefusalDelay is the promised limit. A gateway refuses after 0.8 s, which leaves 0.2 s for stalls that are too short to measure.
	maxRefusalDelay = time.Second
)

// Rule names a condition that must hold for each operation.
type Rule string

// The rules, named after their violations.
const (
	WrongBytes          Rule = "wrong_bytes"
	ShortBody           Rule = "short_body"
	FalseNotFound       Rule = "false_404"
	Unreadable          Rule = "unreadable"
	Unwritable          Rule = "unwritable"
	SlowRefusal         Rule = "slow_refusal"
	InvalidCertificate  Rule = "invalid_certificate"
	ShortenedLife       Rule = "shortened_life"
	Hang                Rule = "hang"
	MissingRetryAfter   Rule = "missing_retry_after"
	UnexpectedStatus    Rule = "unexpected_status"
	ServedAfterDelete   Rule = "served_after_delete"
	ServedAfterExpiry   Rule = "served_after_expiry"
	ServedAfterNotFound Rule = "served_after_404"
	ServedPrivate       Rule = "served_private"
	CacheablePrivate    Rule = "cacheable_private"
	RemovedExpiry       Rule = "removed_expiry"
	RevivedReference    Rule = "revived_reference"
	ChangedVisibility   Rule = "changed_visibility"
	MissingConflict     Rule = "missing_409"
	FalseConflict       Rule = "false_409"
	ServedAfterBlock    Rule = "served_after_block"
	AcceptedAfterRevoke Rule = "accepted_after_revoke"
	ForgottenReference  Rule = "forgotten_reference"
)

// Violation is an operation that breaks a rule. Cause is the earlier operation that it contradicts, if any.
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
	// SlowestRefusedRead is that read, or nil.
	SlowestRefusedRead *Operation
	// FirstEpoch and LastEpoch bound the epochs of the certificates.
	FirstEpoch, LastEpoch uint64
	// DeletedReadCount, ExpiredReadCount and HiddenReadCount count reads that must not return content.
	// The last are of blobs that only other owners may read.
	DeletedReadCount, ExpiredReadCount, HiddenReadCount int
	// PrivateReadCount counts the successful reads of blobs without a public reference.
	PrivateReadCount int
	// WithdrawnRequestCount counts the requests that a block or a revocation forbids, and LongestWithdrawal is
	// the longest time from such a command to the start of a request that still succeeded.
	WithdrawnRequestCount               int
	LongestWithdrawal                   time.Duration
	CertificateCount, UnknownWriteCount int

	environment Environment
}

// Check applies every rule to operations, which may be in any order but must share one clock.
func Check(operations []*Operation) Verdict { return Environment{}.Check(operations) }

// Environment is what the operator knows of a run. The zero value suits a cluster of any release and retention.
type Environment struct {
	// Commands has the operations of the kinds Block and Revoke.
	Commands []*Operation
	// Retention is the time for which the nodes remember a reference that has ended.
	Retention time.Duration
	// HasFinalDeletions means that a 404 is final even if its deletion is still running or has failed.
	HasFinalDeletions bool
}

// Check is like the function Check, and also applies the rules that depend on e.
func (e Environment) Check(operations []*Operation) Verdict {
	byBlob, models := map[string][]*Operation{}, map[string]Model{}
	for _, o := range operations {
		byBlob[o.BlobID] = append(byBlob[o.BlobID], o)
	}
	notFoundReads := map[string][]*Operation{}
	for id, operations := range byBlob {
		models[id] = NewModel(operations)
		notFoundReads[id] = slices.DeleteFunc(operations, func(o *Operation) bool { return !o.Kind.IsRead() || o.Status != http.StatusNotFound })
	}
	verdict := Verdict{FailedReadCounts: map[string]int{}, environment: e}
	for _, o := range operations {
		verdict.checkOperation(o, models[o.BlobID], notFoundReads[o.BlobID])
	}
	return verdict
}

// CheckOperation returns the violations of o, which has ended. The model must include o if it is a write.
// notFoundReads has the reads of its blob that got 404.
func (m Model) CheckOperation(o *Operation, notFoundReads []*Operation) []Violation {
	verdict := Verdict{FailedReadCounts: map[string]int{}}
	verdict.checkOperation(o, m, notFoundReads)
	return verdict.Violations
}

func (v *Verdict) checkOperation(o *Operation, m Model, notFoundReads []*Operation) {
	v.checkStatus(o)
	if v.checkCommands(o, m); o.isDenied() {
		return
	}
	if o.Kind.IsRead() {
		v.checkBody(o)
		v.checkLatency(o)
		v.checkRead(o, m, notFoundReads)
		return
	}
	w := m[slices.IndexFunc(m, func(w *write) bool { return w.Operation == o })]
	switch {
	case o.IsUnknown():
		v.UnknownWriteCount++
		v.reportIf(o.IsLastAttempt, Unwritable, o, nil)
	case o.Status == http.StatusNotFound:
		saving := m.findSavingWriteOfReference(w)
		if o.Kind == AddReference {
			saving = m.findReadableWrite(o, o.End)
		}
		v.reportIf(saving != nil, FalseNotFound, o, saving)
		if saving == nil {
			forgotten := m.findForgottenWrite(w, v.environment.Retention)
			v.reportIf(forgotten != nil, ForgottenReference, o, forgotten)
		}
	case o.Status == http.StatusConflict:
		v.reportIf(o.Kind.IsCreation() && !m.mayConflict(w), FalseConflict, o, nil)
	case !o.Kind.IsDeletion():
		v.checkCertificate(w, m)
		v.checkPrecondition(w, m)
	}
}

func (v *Verdict) reportIf(isViolated bool, rule Rule, operation, cause *Operation) {
	if isViolated {
		v.Violations = append(v.Violations, Violation{rule, operation, cause})
	}
}

func (v *Verdict) checkStatus(o *Operation) {
	isAllowed := slices.Contains([]int{0, o.GetSuccessStatus(), http.StatusServiceUnavailable}, o.Status) ||
		o.Status == http.StatusNotFound && o.Kind != Put || o.Status == http.StatusConflict && o.Kind.IsCreation() ||
		v.environment.explainsDenial(o)
	v.reportIf(!isAllowed, UnexpectedStatus, o, nil)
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
		if delay > v.SlowestRefusal {
			v.SlowestRefusal, v.SlowestRefusedRead = delay, o
		}
		v.reportIf(delay > maxRefusalDelay, SlowRefusal, o, nil)
	}
}

func (v *Verdict) checkRead(o *Operation, m Model, notFoundReads []*Operation) {
	isServed, window := o.hasSuccessStatus(), newReadWindow(o)
	if saving := m.findReadableWrite(o, o.End); saving != nil {
		v.SavedReadCount++
		if !o.HasSucceeded() {
			v.FailedReadCounts[o.getFailureCause()]++
		}
		v.reportIf(o.Status == http.StatusNotFound, FalseNotFound, o, saving)
		v.reportIf(o.IsLastAttempt && o.IsUnknown(), Unreadable, o, saving)
	} else if !m.mayBeReadable(o, window) {
		rule, count, deletion := ServedAfterExpiry, &v.ExpiredReadCount, m.findLastDeletion(window)
		if m.mayHaveLiveReference(window) {
			rule, count = ServedPrivate, &v.HiddenReadCount
		} else if deletion != nil {
			rule, count = ServedAfterDelete, &v.DeletedReadCount
		}
		*count++
		v.reportIf(isServed, rule, o, deletion)
		return
	}
	contradicted := m.findContradictedRead(o, notFoundReads, v.environment)
	v.reportIf(contradicted != nil, ServedAfterNotFound, o, contradicted)
	if isServed && !m.mayBeReadable(anonymousRead, window) {
		v.PrivateReadCount++
		v.reportIf(!o.hasPrivateCacheControl(), CacheablePrivate, o, nil)
	}
}

func (v *Verdict) checkCertificate(w *write, m Model) {
	v.CertificateCount++
	o, c := w.Operation, w.Certificate
	if c == nil || c.Error != "" || c.BlobID != o.BlobID || c.Size != o.BlobSize {
		v.reportIf(true, InvalidCertificate, o, nil)
		return
	}
	v.FirstEpoch, v.LastEpoch = min(cmp.Or(v.FirstEpoch, c.Epoch), c.Epoch), max(v.LastEpoch, c.Epoch)
	if c.ExpiresAt == nil {
		v.reportIf(!m.mayBePermanent(w) && m.mayBeLiveDuring(w), RemovedExpiry, o, nil)
		return
	}
	isShort := w.hasTTLParameter() && (o.TTL == 0 || !c.isLiveAt(o.Start.Add(o.TTL-expiryTolerance)))
	v.reportIf(isShort, InvalidCertificate, o, nil)
	saving := m.findSavingWriteOfReference(w)
	v.reportIf(saving != nil && saving.Certificate.isLiveAt(*c.ExpiresAt), ShortenedLife, o, saving)
}

// checkPrecondition checks that the state of the blob allowed w, which returned a certificate.
func (v *Verdict) checkPrecondition(w *write, m Model) {
	if !w.Kind.IsCreation() {
		v.reportIf(!m.mayBeLiveDuring(w), RevivedReference, w.Operation, nil)
		return
	}
	conflict := m.findConflictingWrite(w)
	v.reportIf(conflict != nil && !w.OmitsVisibility, ChangedVisibility, w.Operation, conflict)
	private := m.findPrivateContent(w)
	v.reportIf(private != nil, MissingConflict, w.Operation, private)
	if w.Kind == AddReference {
		v.reportIf(!m.excludeWrite(w).mayBeReadable(w.Operation, newReadWindow(w.Operation)), ServedPrivate, w.Operation, nil)
	}
}
