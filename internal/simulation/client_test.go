package simulation

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/membership"
)

const (
	// requestTimeout bounds every request. A read that reaches it has hung (promise 3).
	requestTimeout = time.Minute
	// statusReset stands for a connection that was reset, by the gateway or by its crash.
	statusReset = 0

	// The owners of the tokens. Each may delete its references, and admin also those of the others.
	admin, alice, bob = membership.InitialTokenName, "alice", "bob"
)

var (
	tokens = map[string]string{admin: token, alice: "secret of alice", bob: "secret of bob"}
	// endOfTime is the End of an operation that is running.
	endOfTime = time.Unix(math.MaxInt32, 0)
)

// sendRequest returns the status and body of an HTTP request with the token of admin. It checks nothing.
func (g *gatewayHost) sendRequest(method, target string, body []byte, header http.Header) (int, *httptest.ResponseRecorder) {
	request := httptest.NewRequest(method, target, bytes.NewReader(body))
	if header != nil {
		request.Header = header
	}
	request.Header.Set("Authorization", "Bearer "+token)
	return g.serveRequest(request)
}

func (g *gatewayHost) serveRequest(request *http.Request) (status int, recorder *httptest.ResponseRecorder) {
	recorder = httptest.NewRecorder()
	p := g.process.Load()
	if p == nil {
		return statusReset, recorder
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it too
			panic(cause)
		}
	}()
	p.handler.ServeHTTP(recorder, request.WithContext(ctx))
	if ctx.Err() != nil && (request.Method == http.MethodGet || request.Method == http.MethodHead) {
		g.world.reportViolation("promise 3: GET %s on %s took %s", request.URL, g.peer.ID, requestTimeout)
	}
	if p.isDead.Load() || ctx.Err() != nil {
		return statusReset, recorder
	}
	return recorder.Code, recorder
}

// readBlob reads b without a token.
func (g *gatewayHost) readBlob(b *blobHistory) int { return g.readBlobAs("", b) }

func (g *gatewayHost) readBlobAs(owner string, b *blobHistory) int {
	return g.sendOperation(b, history.Operation{Kind: history.Get, Owner: owner})
}

// putBlob stores b under the unnamed public reference of admin; a ttl of 0 means no expiry.
func (g *gatewayHost) putBlob(b *blobHistory, ttl time.Duration) int {
	return g.sendOperation(b, history.Operation{Kind: history.Put, Owner: admin, TTL: ttl, OmitsVisibility: true})
}

func (g *gatewayHost) extendBlob(b *blobHistory, ttl time.Duration) int {
	return g.sendOperation(b, history.Operation{Kind: history.Extend, Owner: admin, TTL: ttl})
}

func (g *gatewayHost) deleteBlob(b *blobHistory) int {
	return g.sendOperation(b, history.Operation{Kind: history.Delete, Owner: admin})
}

// getTimestamp returns the time, made unique so that it orders the events of one instant. The caller holds w.mutex.
func (w *world) getTimestamp() time.Time {
	if w.timestamp = w.timestamp.Add(time.Nanosecond); time.Now().After(w.timestamp) {
		w.timestamp = time.Now()
	}
	return w.timestamp
}

// getConfirmedFormat returns the format that the gateway reports to clients.
func (g *gatewayHost) getConfirmedFormat() int {
	var answer struct{ Format int }
	_, response := g.sendRequest(http.MethodGet, "/v1/format", nil, nil)
	if json.Unmarshal(response.Body.Bytes(), &answer) != nil {
		return 1
	}
	return min(max(answer.Format, 1), committee.ReferenceFormat) // Later formats have the same rules for references.
}

// sendOperation sends a request for b, checks the answer against the promises, and returns its status.
func (g *gatewayHost) sendOperation(b *blobHistory, operation history.Operation) int {
	return g.sendOperationWith(b, operation, func(newRequest func() *http.Request) (int, *httptest.ResponseRecorder) {
		return g.serveRequest(newRequest())
	})
}

// sendOperationWith is sendOperation for a client whose send may repeat the request.
func (g *gatewayHost) sendOperationWith(
	b *blobHistory, operation history.Operation, send func(newRequest func() *http.Request) (int, *httptest.ResponseRecorder),
) int {
	w, o, startTime, wasBehind := g.world, &operation, time.Now(), g.isClockBehind()
	o.BlobID, o.BlobSize, o.Gateway = b.id.String(), int64(len(b.content)), slices.Index(w.gateways, g)
	newRequest := func() *http.Request {
		request, err := o.NewRequest(context.Background(), "", tokens[o.Owner], b.content)
		if err != nil {
			panic(err)
		}
		request.RemoteAddr = "192.0.2.1:1234" // as in httptest.NewRequest
		return request
	}
	format := g.getConfirmedFormat()
	w.mutex.Lock()
	if o.Start, o.End = w.getTimestamp(), endOfTime; format > 1 {
		o.Format, o.HasFormat3 = format, true
	}
	if !o.Kind.IsRead() {
		b.writes = append(b.writes, o)
	}
	w.mutex.Unlock()

	status, response := send(newRequest)

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if o.End = w.getTimestamp(); w.latest.GetFormat() == 1 {
		o.Format = 1
	}
	g.recordResponse(b, o, status, response)
	if o.Kind.IsRead() {
		g.checkRead(b, o, startTime)
	} else {
		g.checkWrite(b, o, startTime)
	}
	if o.Kind.IsRead() && status == http.StatusNotFound {
		b.notFoundReads = append(b.notFoundReads, o)
	}
	for _, violation := range history.NewModel(b.writes).CheckOperation(o, b.notFoundReads) {
		if !g.isExcused(b, violation, startTime, wasBehind || g.isClockBehind()) {
			w.reportViolation("%s on %s: %s, against %s", violation.Rule, g.peer.ID, describeOperation(b, o), describeOperation(b, violation.Cause))
		}
	}
	return status
}

// recordResponse completes o. The caller holds w.mutex.
func (g *gatewayHost) recordResponse(b *blobHistory, o *history.Operation, status int, response *httptest.ResponseRecorder) {
	expected := b.content
	if o.Range != "" {
		var first, last int
		_, _ = fmt.Sscanf(o.Range, "bytes=%d-%d", &first, &last) // Otherwise the comparison fails.
		expected = expected[first : last+1]
	}
	if o.RecordHeader(status, response.Header()); status == statusReset {
		// Bytes that were sent before a reset must be right too.
		if o.Error = "reset"; o.Kind == history.Get && response.Code == o.GetSuccessStatus() && response.Body.Len() > 0 {
			o.Status = response.Code
		}
	}
	o.RecordBody(response.Body.Bytes(), expected, getPublicKey(clusterKey))
	length := response.Header().Get("Content-Length")
	if o.HasSucceeded() && (o.Kind == history.Get || o.Kind == history.Head) && length != strconv.Itoa(len(expected)) {
		g.world.reportViolation("promise 2: %s sent Content-Length %q for %d bytes of %s", g.peer.ID, length, len(expected), b.name)
	}
	g.world.logfLocked("%s: %s after %s %.300s", g.peer.ID, describeOperation(b, o), o.End.Sub(o.Start), o.Message)
}

func describeOperation(b *blobHistory, o *history.Operation) string {
	if o == nil {
		return "no write"
	}
	text := fmt.Sprintf("%s %s as %q", o.Kind, b.name, o.Owner)
	if o.Reference != "" {
		text += "/" + o.Reference
	}
	if o.IsPrivate {
		text += " private"
	} else if o.Kind.IsCreation() && !o.OmitsVisibility {
		text += " public"
	}
	if o.TTL > 0 {
		text += " ttl " + o.TTL.String()
	}
	return fmt.Sprintf("%s: %d", text, o.Status)
}

// isClockBehind reports whether skewClock has set the gateway's clock back, and not yet corrected it.
func (g *gatewayHost) isClockBehind() bool {
	return g.wasSkewed.Load() && g.clock.offset.Load() < 0
}

// isExcused reports whether a limit in docs/promises.md allows the violation. wasBehind is isClockBehind at the start
// or the end of the request.
func (g *gatewayHost) isExcused(b *blobHistory, violation history.Violation, startTime time.Time, wasBehind bool) bool {
	switch o := violation.Operation; violation.Rule {
	case history.InvalidCertificate:
		return g.wasSkewed.Load() && g.clock.wasSkewedSince(startTime) && o.Certificate.Error == "" &&
			o.Certificate.BlobID == o.BlobID && o.Certificate.Size == o.BlobSize
	case history.ServedAfterNotFound:
		return b.hasFailedWriteWithoutIntent()
	case history.ServedAfterDelete, history.ServedAfterExpiry, history.ServedPrivate, history.CacheablePrivate:
		// checkRead covers these cases too. A gateway that crashes is cut off from every node while it answers.
		return wasBehind || o.Error != "" && !g.isRunning() || time.Now().Before(b.exemptUntil)
	}
	return false
}

// canReachNode reports whether n runs, and is neither paused nor partitioned from the gateway.
func (g *gatewayHost) canReachNode(n *nodeHost) bool {
	_, isCut := g.world.cutLinks.Load([2]string{g.peer.ID, n.peer.ID})
	p := n.process.Load()
	return p != nil && !p.isDead.Load() && time.Since(p.startTime) > reconnectTime && !isCut && n.resumed.Load() == nil
}

// canReachQuorum reports whether the gateway can reach the owners of 2f + 1 shards of b. The caller holds w.mutex.
func (g *gatewayHost) canReachQuorum(b *blobHistory) bool {
	w, shardCount := g.world, 0
	for _, n := range w.nodes {
		if g.canReachNode(n) {
			shardCount += w.latest.GetOwnedShards(n.id, w.params.GetPartition(b.id)).Count()
		}
	}
	return shardCount >= w.params.GetQuorum()
}

// checkRead applies the rules that need more than the clients' history. The caller holds w.mutex.
func (g *gatewayHost) checkRead(b *blobHistory, o *history.Operation, startTime time.Time) {
	w, isSaved := g.world, b.isSavedFor(o.Owner, startTime)
	if delay := time.Since(startTime); o.Status == http.StatusServiceUnavailable && delay > time.Second {
		w.reportViolation("promise 3: %s after %s", describeOperation(b, o), delay)
	}
	isVisible := func(sent *sentRecord) bool { return sent.IsVisibleTo(o.Owner) }
	if o.Status == o.GetSuccessStatus() && !slices.ContainsFunc(b.sent, isVisible) { // also before a reset
		w.reportViolation("%s answered %s without a reference that the caller may see", g.peer.ID, describeOperation(b, o))
	}
	switch {
	case o.HasSucceeded():
		if reason := b.getRemovalReason(o.Owner, startTime, true, g); reason != "" {
			w.reportViolation("%s answered %s although %s", g.peer.ID, describeOperation(b, o), reason)
		}
		if o.CacheControl != "private, no-store" && b.getRemovalReason("", startTime, false, g) != "" {
			w.reportViolation("%s answered %s with Cache-Control %q", g.peer.ID, describeOperation(b, o), o.CacheControl)
		}
	case isSaved && o.Status == http.StatusNotFound:
		w.reportViolation("promise 2: %s answered %s for a saved blob", g.peer.ID, describeOperation(b, o))
	case isSaved && w.isWithinTolerance(b):
		w.reportViolation("promise 1: %s for a saved blob with at most f failed shards", describeOperation(b, o))
	case slices.ContainsFunc(b.writes, func(d *history.Operation) bool { return d.Kind.IsDeletion() && d.End.After(o.Start) }):
		// The nodes may collect the slivers in the middle of the read.
	case o.IsUnknown() && w.isWithinTolerance(b) && !w.canReplicasBlockAcceptances(b) && !b.hasOrphanedRecord && !b.hasOpenIntent(o.Owner, startTime):
		w.reportViolation("%s with at most f failed shards", describeOperation(b, o))
	}
}

// checkWrite is checkRead for a write. It also records the certificate.
func (g *gatewayHost) checkWrite(b *blobHistory, o *history.Operation, startTime time.Time) {
	w := g.world
	isTarget := func(record blob.Record) bool {
		r := record.Reference
		return r == blob.Reference{Owner: o.Owner, Name: o.Reference} && o.Format == 2 || r.IsLegacy() && o.Format == 1
	}
	if o.Status == http.StatusNotFound && b.findSavedRecord(startTime, isTarget) != nil {
		w.reportViolation("promise 2: %s answered %s for a saved reference", g.peer.ID, describeOperation(b, o))
	}
	mayGet404 := o.Kind == history.AddReference && !b.isSavedFor(o.Owner, startTime) ||
		!o.Kind.IsCreation() && !o.Kind.IsDeletion() && b.findSavedRecord(startTime, isTarget) == nil
	lacksContent := b.hasOrphanedRecord && o.Kind != history.Put && !o.Kind.IsDeletion()
	if o.IsUnknown() && w.isWithinTolerance(b) && !w.canReplicasBlockAcceptances(b) && !lacksContent && (!mayGet404 || !b.hasOpenIntent(o.Owner, startTime)) {
		if b.isSupersededInRace(o) {
			w.logfLocked("superseded in a race: %s with at most f failed shards", describeOperation(b, o))
		} else {
			w.reportViolation("%s with at most f failed shards", describeOperation(b, o))
		}
	}
	switch {
	case o.Kind.IsDeletion():
		if b.maxEndedTombstone = b.highestReserved; o.HasSucceeded() {
			b.addTombstone(o)
		}
	case o.Certificate != nil && o.Certificate.Error == "":
		g.addCertificate(b, o, startTime)
	}
}

// isSupersededInRace reports whether o got the code "superseded", and overlapped a conflicting write of its reference.
func (h *blobHistory) isSupersededInRace(o *history.Operation) bool {
	hasLegacyRecord := slices.ContainsFunc(h.sent, func(sent *sentRecord) bool { return sent.Reference.IsLegacy() && !sent.IsTombstone() })
	return o.Code == "superseded" && o.Kind != history.Certify && slices.ContainsFunc(h.writes, func(other *history.Operation) bool {
		isSameReference := o.Kind == history.DeleteAll || other.Kind == history.DeleteAll ||
			o.Reference == other.Reference && (o.Owner == other.Owner || o.Reference == "" && hasLegacyRecord)
		isConflict := other.Kind != history.Certify && (o.Kind != history.Delete || other.Kind != history.Delete)
		return other != o && other.End.After(o.Start) && isSameReference && isConflict
	})
}

func (g *gatewayHost) addCertificate(b *blobHistory, o *history.Operation, startTime time.Time) {
	w := g.world
	certificate, _ := committee.ParseCertificate(o.Certificate.Encoded, getPublicKey(clusterKey)) // It is verified.
	record, r := certificate.Record, certificate.Record.Reference
	w.logfLocked("  certificate of %+v: epoch %d, rank %d", r, certificate.Epoch, record.GetRank())
	isFallback := r.IsLegacy() && o.Reference == "" && (o.Format != 2 || !o.Kind.IsCreation())
	isWrongVisibility := (o.Kind.IsCreation() || o.Kind == history.Publish) && record.IsVisibleTo("") == o.IsPrivate &&
		!o.OmitsVisibility
	isShort := o.TTL > 0 && record.ExpiresAt < startTime.Add(o.TTL).UnixMilli() && !g.clock.wasSkewedSince(startTime)
	if r != (blob.Reference{Owner: o.Owner, Name: o.Reference}) && !isFallback || isWrongVisibility || isShort {
		w.reportViolation("%s answered %s with a certificate of %+v", g.peer.ID, describeOperation(b, o), record)
	}
	for _, earlier := range b.certificates {
		if !earlier.Record.IsTombstone() && earlier.Record.MetadataHash != record.MetadataHash {
			w.reportViolation("%s has two encodings", b.name)
		}
		if earlier.receivedAt.Before(startTime) && isRelated(earlier.Record, record) && isOlder(record, earlier.Record) {
			w.reportViolation("%s certified a record of %s that is older than a certificate before the request", g.peer.ID, b.name)
		}
	}
	b.certificates, b.hasOrphanedRecord = append(b.certificates, timedCertificate{certificate, o.Start, time.Now()}), false
	w.checkTombstones(b)
}

// addTombstone notes that the deletion o has committed a tombstone above every earlier certificate of its
// reference. The response does not name that reference, so it is noted only if the tombstones that were sent do.
func (h *blobHistory) addTombstone(o *history.Operation) {
	var targets []blob.Reference
	for _, sent := range h.sent {
		r := sent.Reference
		isTarget := mayDelete(o, r) && (r == blob.AllReferences) == (o.Kind == history.DeleteAll)
		if sent.IsTombstone() && isTarget && !slices.Contains(targets, r) {
			targets = append(targets, r)
		}
	}
	if len(targets) != 1 {
		return
	}
	tombstone, rank := blob.Record{Reference: targets[0]}, blob.Rank(0)
	for _, c := range h.certificates {
		if c.receivedAt.Before(o.Start) && isRelated(tombstone, c.Record) {
			rank = max(rank, c.Record.GetRank())
		}
	}
	certificate := &committee.Certificate{Epoch: math.MaxUint64, Record: tombstone.WithRank(rank.RaiseToKind(blob.KindTombstone))}
	h.certificates = append(h.certificates, timedCertificate{certificate, o.Start, time.Now()})
}
