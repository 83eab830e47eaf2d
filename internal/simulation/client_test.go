package simulation

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// requestTimeout bounds every request. A read that reaches it has hung (promise 3).
	requestTimeout = time.Minute
	// statusReset stands for a connection that was reset, by the gateway or by its crash.
	statusReset = 0
)

// sendRequest returns the status and body of an HTTP request to the gateway.
func (g *gatewayHost) sendRequest(method, target string, body []byte, header http.Header) (status int, recorder *httptest.ResponseRecorder) {
	recorder = httptest.NewRecorder()
	p := g.process.Load()
	if p == nil {
		return statusReset, recorder
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	request := httptest.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if header != nil {
		request.Header = header
	}
	request.Header.Set("Authorization", "Bearer "+token)
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it too
			panic(cause)
		}
	}()
	p.handler.ServeHTTP(recorder, request)
	if ctx.Err() != nil && method == http.MethodGet {
		g.world.reportViolation("promise 3: GET %s on %s took %s", target, g.peer.ID, requestTimeout)
	}
	if p.isDead.Load() {
		return statusReset, recorder
	}
	return recorder.Code, recorder
}

func (g *gatewayHost) readBlob(b *blobHistory) int { return g.readRange(b, 0, len(b.content)) }

// readRange reads content[start:end], checks the answer against promise 2, and returns its status.
func (g *gatewayHost) readRange(b *blobHistory, start, end int) int {
	w, startTime, header, expectedStatus := g.world, time.Now(), http.Header{}, http.StatusOK
	if end-start < len(b.content) {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", start, end-1))
		expectedStatus = http.StatusPartialContent
	}
	status, response := g.sendRequest(http.MethodGet, "/v1/blobs/"+b.id.String(), nil, header)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.logfLocked("%s: GET %s: %d after %s %s", g.peer.ID, b.name, status, time.Since(startTime), getErrorText(status, response))
	switch status {
	case statusReset:
		if response.Code == expectedStatus && !bytes.HasPrefix(b.content[start:end], response.Body.Bytes()) {
			w.reportViolation("promise 2: %s sent wrong bytes of %s before a reset", g.peer.ID, b.name)
		}
	case expectedStatus:
		if !bytes.Equal(b.content[start:end], response.Body.Bytes()) || response.Header().Get("Content-Length") != strconv.Itoa(end-start) {
			w.reportViolation("promise 2: %s sent wrong bytes of %s", g.peer.ID, b.name)
		}
		if reason := b.getRemovalReason(startTime, !g.wasSkewed.Load()); reason != "" {
			w.reportViolation("%s served %s although %s", g.peer.ID, b.name, reason)
		}
	default:
		w.checkRefusal(g, b, startTime, status, response)
	}
	if status != expectedStatus && b.isSaved(startTime) && w.isWithinTolerance(b) {
		w.reportViolation("promise 1: GET of the saved blob %s returned %d with at most f failed shards", b.name, status)
	}
	return status
}

func getErrorText(status int, response *httptest.ResponseRecorder) string {
	if status < http.StatusInternalServerError {
		return ""
	}
	return fmt.Sprintf("%.300s", bytes.TrimSpace(response.Body.Bytes()))
}

// checkRefusal checks an answer that is not a success. The caller holds w.mutex.
func (w *world) checkRefusal(g *gatewayHost, b *blobHistory, startTime time.Time, status int, response *httptest.ResponseRecorder) {
	switch {
	case status == http.StatusNotFound && b.isSaved(startTime):
		w.reportViolation("promise 2: %s answered 404 for the saved blob %s", g.peer.ID, b.name)
	case status == http.StatusServiceUnavailable && response.Header().Get("Retry-After") == "":
		w.reportViolation("%s answered 503 without Retry-After", g.peer.ID)
	case status != http.StatusNotFound && status != http.StatusServiceUnavailable && status != statusReset:
		w.reportViolation("%s answered %d for %s: %s", g.peer.ID, status, b.name, response.Body)
	}
}

// putBlob stores b; a ttl of 0 means no expiry.
func (g *gatewayHost) putBlob(b *blobHistory, ttl time.Duration) int {
	query := ""
	if ttl > 0 {
		query = "?ttl=" + ttl.String()
	}
	return g.commitBlob(b, http.MethodPut, "/v1/blobs"+query, b.content, ttl)
}

func (g *gatewayHost) extendBlob(b *blobHistory, ttl time.Duration) int {
	return g.commitBlob(b, http.MethodPost, fmt.Sprintf("/v1/blobs/%s/extend?ttl=%s", b.id, ttl), nil, ttl)
}

// commitBlob sends a request that returns a certificate, and verifies and records that.
func (g *gatewayHost) commitBlob(b *blobHistory, method, target string, body []byte, ttl time.Duration) int {
	w, startTime, wasSkewed := g.world, time.Now(), g.wasSkewed.Load()
	w.mutex.Lock()
	endedDeleteCount := b.startedDeleteCount - b.activeDeleteCount
	w.mutex.Unlock()
	status, response := g.sendRequest(method, target, body, nil)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if status != http.StatusOK && status != http.StatusCreated {
		w.logfLocked("%s: %s %s: %d after %s %s", g.peer.ID, method, b.name, status, time.Since(startTime), getErrorText(status, response))
		w.checkRefusal(g, b, startTime, status, response)
		if method == http.MethodPut && w.isWithinTolerance(b) && !w.canWitnessesBlockAcceptances(b) {
			w.reportViolation("PUT of %s returned %d with at most f failed shards", b.name, status)
		}
		return status
	}
	certificate, err := parseCertificate(response.Body.Bytes())
	if err != nil {
		w.reportViolation("%s returned an invalid certificate for %s: %v", g.peer.ID, b.name, err)
		return status
	}
	record, minExpiry := certificate.Record, blob.NoExpiry
	w.logfLocked("%s: %s %s ttl %s: epoch %d, generation %d, after %s", g.peer.ID, method, b.name, ttl, certificate.Epoch, record.Generation, time.Since(startTime))
	if ttl > 0 {
		minExpiry = startTime.Add(ttl).UnixMilli()
	}
	if record.ID != b.id || record.Size != int64(len(b.content)) || record.IsTombstone() || record.ExpiresAt < minExpiry && !wasSkewed && !g.wasSkewed.Load() {
		w.reportViolation("%s returned a certificate for %s with ttl %s of the record %+v", g.peer.ID, b.name, ttl, record)
	}
	for _, earlier := range b.certificates {
		if earlier.receivedAt.Before(startTime) && isOlder(record, earlier.Record) {
			w.reportViolation("%s certified a record of %s that is older than a certificate before the request", g.peer.ID, b.name)
		}
	}
	if b.startedDeleteCount == endedDeleteCount && !b.isProtected {
		b.isProtected, b.protectedGeneration = true, record.Generation
		if b.highestTombstone > record.Generation {
			w.reportViolation("promise 1: a failed deletion of %s supersedes the later certificate of generation %d", b.name, record.Generation)
		}
	}
	b.certificates = append(b.certificates, timedCertificate{certificate, time.Now()})
	return status
}

func parseCertificate(response []byte) (*committee.Certificate, error) {
	var body struct{ Certificate string }
	if err := json.Unmarshal(response, &body); err != nil {
		return nil, err
	}
	data, err := base64.StdEncoding.DecodeString(body.Certificate)
	if err != nil {
		return nil, err
	}
	return committee.ParseCertificate(data, getPublicKey(clusterKey))
}

func (g *gatewayHost) deleteBlob(b *blobHistory) int {
	w, startTime := g.world, time.Now()
	w.mutex.Lock()
	b.activeDeleteCount++
	b.startedDeleteCount++
	b.isProtected = false
	// The response has no certificate, but the tombstone is above every earlier one.
	tombstone := &committee.Certificate{Epoch: ^uint64(0), Record: blob.Record{Generation: 1}}
	for _, certificate := range b.certificates {
		tombstone.Record.Generation = max(tombstone.Record.Generation, certificate.Record.Generation|1)
	}
	w.mutex.Unlock()
	status, response := g.sendRequest(http.MethodDelete, "/v1/blobs/"+b.id.String(), nil, nil)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.logfLocked("%s: DELETE %s: %d after %s %s", g.peer.ID, b.name, status, time.Since(startTime), getErrorText(status, response))
	b.activeDeleteCount--
	b.maxEndedTombstone = b.highestReserved
	if status == http.StatusNoContent {
		b.certificates = append(b.certificates, timedCertificate{tombstone, time.Now()})
	} else {
		w.checkRefusal(g, b, startTime, status, response)
	}
	return status
}
