package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/upload"
)

const referenceStateHeader = "X-Reference-State"

var errPrivateContent = &apiError{http.StatusConflict, "visibility_conflict",
	"the token's owner stores this blob privately under another reference: name the visibility, private or public"}
var errVisibilityConflict = &apiError{http.StatusConflict, "visibility_conflict",
	"the reference is live with the other visibility: to make it public, publish it; to make it private, delete it first"}
var errNoReference = &apiError{http.StatusNotFound, "not_found",
	"the owner has no live reference of this name to the blob; those of a site are named site/ID"}

// Uploader is the write path, implemented by *upload.Uploader.
type Uploader interface {
	Put(ctx context.Context, request upload.PutRequest) (*committee.Certificate, error)
	AddReference(ctx context.Context, target upload.Target, terms upload.Terms) (*committee.Certificate, error)
	Extend(ctx context.Context, target upload.Target, ttl time.Duration) (*committee.Certificate, error)
	Publish(ctx context.Context, target upload.Target) (*committee.Certificate, error)
	Certify(ctx context.Context, target upload.Target) (*committee.Certificate, error)
	Delete(ctx context.Context, target upload.Target) (*committee.Certificate, error)
}

// blobResponse answers a write or a request for a certificate.
type blobResponse struct {
	BlobID      blob.ID    `json:"blob_id"`
	Size        int64      `json:"size"`
	ExpiresAt   *time.Time `json:"expires_at"`
	Owner       string     `json:"owner"`
	Reference   string     `json:"reference"`
	Visibility  string     `json:"visibility"`
	Certificate string     `json:"certificate"`
}

// finishWrite answers a write with its certificate or its error.
func (g *Gateway) finishWrite(
	w *responseWriter, r *http.Request, query writeQuery, status int, certificate *committee.Certificate, err error,
) error {
	g.setEraHeader(w)
	switch {
	case isCertificateRequest(r):
	case err == nil:
		g.recordWrite(w, r, certificate.Record, "certified")
	case *query.signed != blob.Record{} && !errors.Is(err, upload.ErrNotFound):
		g.recordWrite(w, r, *query.signed, "unknown")
	}
	if required, isRequired := errors.AsType[*upload.ReservationError](err); isRequired {
		w.Header().Set(reservationHeader, formatReservation(required.Reservation))
		if required.HasSentRecord {
			return errReservationOvertaken
		}
		return errReservationRequired
	}
	switch {
	case errors.Is(err, upload.ErrVisibility):
		return errVisibilityConflict
	case errors.Is(err, upload.ErrPrivateContent):
		return errPrivateContent
	case errors.Is(err, upload.ErrNotFound) && status != http.StatusCreated:
		return errNoReference
	case err != nil:
		return err
	}
	record := certificate.Record
	if status == http.StatusNoContent {
		w.WriteHeader(status)
		return nil
	}
	if status == http.StatusCreated {
		w.Header().Set("Location", "/v1/blobs/"+record.ID.String())
	}
	w.writeJSON(status, blobResponse{
		BlobID: record.ID, Size: record.Size, ExpiresAt: record.GetExpiryTime(),
		Owner: record.Reference.Owner, Reference: record.Reference.Name,
		Visibility: record.GetRank().GetKind().String(), Certificate: certificate.String(),
	})
	return nil
}

// recordWrite invalidates the cache for a record that has or may have taken effect, and adds it to the audit log.
func (g *Gateway) recordWrite(w *responseWriter, r *http.Request, record blob.Record, outcome string) {
	g.invalidateBlob(r, record.ID)
	g.logRecord("audit", w, r, record, outcome)
}

// logRecord adds a line about record to the log, unless r only requests a certificate.
func (g *Gateway) logRecord(message string, w *responseWriter, r *http.Request, record blob.Record, outcome string) {
	if isCertificateRequest(r) {
		return
	}
	g.config.Logger.Info(message, "method", r.Method, "route", r.Pattern, "owner", w.caller.Owner, "blob_id", record.ID,
		"reference_owner", record.Reference.Owner, "reference", record.Reference.Name, "state", record.GetRank().GetKind().String(), "size", record.Size,
		"expires_at", record.GetExpiryTime(), "outcome", outcome, "request_id", w.requestID)
}

// isCertificateRequest reports whether r, which has reached a write handler, changes no reference.
func isCertificateRequest(r *http.Request) bool {
	return r.Method == http.MethodGet || r.Method == http.MethodHead
}

// handlePut makes every check that it can before the first read of the body, which is when
// net/http sends "100 Continue".
func (g *Gateway) handlePut(w *responseWriter, r *http.Request) error {
	query, err := g.parseWriteQuery(w, r, parameterTTL, parameterReference, parameterVisibility)
	if err != nil {
		return err
	}
	hasExpectedID := r.PathValue("id") != ""
	if hasExpectedID {
		if query.ID, err = g.parseUnblockedID(r); err != nil {
			return err
		}
	}
	body := &bodyReader{ReadCloser: r.Body, w: w, checkAccess: query.CheckAccess}
	if body.digests, err = parseBodyDigests(r); err != nil {
		return err
	}
	registerDigestTrailers(r)
	if r.Header.Get("Content-Range") != "" {
		return newMalformedError("a PUT must carry the whole blob, without Content-Range")
	}
	if !r.ProtoAtLeast(1, 1) && r.Header.Get("Content-Length") == "" {
		// net/http ignores Transfer-Encoding in HTTP/1.0, and would report an empty body.
		return newMalformedError("an HTTP/1.0 PUT needs Content-Length")
	}
	if declared := r.Header.Get("Content-Length"); r.ContentLength == 0 && strings.Trim(declared, "0") != "" {
		// net/http reports an empty body for an HTTP/2 stream that ends with its headers, or has an invalid length.
		return newMalformedError("the body is empty, but Content-Length is %q", declared)
	}
	maxSize := min(g.config.MaxBlobSize, w.caller.getMaxSize())
	if r.ContentLength > maxSize {
		return &http.MaxBytesError{Limit: maxSize}
	}
	if r.ContentLength == 0 && r.ProtoAtLeast(1, 1) && strings.EqualFold(r.Header.Get("Expect"), "100-continue") {
		// net/http sends no 100 for an empty body, and botocore then misreads the connection's next response.
		w.ResponseWriter.WriteHeader(http.StatusContinue)
	}
	certificate, err := g.config.Uploader.Put(r.Context(), upload.PutRequest{
		Target: query.Target, Terms: query.Terms, DetectMediaType: detectMediaType, HasCallerClosed: w.hasClientLeft,
		Body: http.MaxBytesReader(w.ResponseWriter, body, maxSize), ExpectedSize: r.ContentLength,
		CheckID: func(id blob.ID) error {
			if hasExpectedID && id != query.ID {
				return newMalformedError("the body hashes to %s, expected %s", id, query.ID)
			}
			if err := cmp.Or(w.caller.checkBlob(id), checkTrailers(r), body.checkDigests()); err != nil {
				return err
			}
			return g.checkBlocklist(id)
		},
	})
	return g.finishWrite(w, r, query, http.StatusCreated, certificate, err)
}

// parseBlobWrite is parseWriteQuery for a request whose path names a blob that must not be blocked.
func (g *Gateway) parseBlobWrite(w *responseWriter, r *http.Request, allowed ...string) (query writeQuery, err error) {
	if query, err = g.parseWriteQuery(w, r, allowed...); err == nil {
		query.ID, err = g.parseUnblockedID(r)
	}
	return query, err
}

func (g *Gateway) handleAddReference(w *responseWriter, r *http.Request) error {
	query, err := g.parseBlobWrite(w, r, parameterTTL, parameterReference, parameterVisibility)
	// An owner withdraws a blocked blob by replacing its public reference with a private one, which it may then extend.
	// S3 adds a grant only after its catalog has committed the publication, which a refusal cannot undo.
	if errors.Is(err, errBlocked) && (w.caller.IsS3Service || query.Kind != nil && *query.Kind == blob.KindPrivate) {
		err = nil
	}
	if err == nil {
		err = g.checkStoredBlob(w, r, query.ID)
	}
	if err != nil {
		return err
	}
	query.VerifiesPairs = r.Header.Get("X-Verify-Slivers") == "true"
	certificate, err := g.config.Uploader.AddReference(r.Context(), query.Target, query.Terms)
	if errors.Is(err, upload.ErrContentLost) && w.caller.IsS3Service { // S3 then deletes an object without waiting for its retention.
		err = &apiError{http.StatusServiceUnavailable, "content_lost", err.Error()}
	}
	return g.finishWrite(w, r, query, http.StatusCreated, certificate, err)
}

func (g *Gateway) handleExtend(w *responseWriter, r *http.Request) error {
	query, err := g.parseBlobWrite(w, r, parameterTTL, parameterReference)
	isBlocked := errors.Is(err, errBlocked)
	if err != nil && !isBlocked {
		return err
	}
	if !query.hasTTL {
		return newMalformedError("extend needs the parameter ttl: a duration such as 720h, or none for no expiry")
	}
	query.RequiresPrivate = isBlocked
	certificate, err := g.config.Uploader.Extend(r.Context(), query.Target, query.TTL)
	if isBlocked && errors.Is(err, upload.ErrNotFound) {
		err = errBlocked
	}
	return g.finishWrite(w, r, query, http.StatusOK, certificate, err)
}

func (g *Gateway) handlePublish(w *responseWriter, r *http.Request) error {
	query, err := g.parseBlobWrite(w, r, parameterReference)
	if err != nil {
		return err
	}
	certificate, err := g.config.Uploader.Publish(r.Context(), query.Target)
	return g.finishWrite(w, r, query, http.StatusOK, certificate, err)
}

// handleCertificate reports the state of the reference also if it refuses the certificate. A restored S3 catalog finds
// its lost references by that.
func (g *Gateway) handleCertificate(w *responseWriter, r *http.Request) error {
	query, err := g.parseBlobWrite(w, r, parameterReference)
	isBlocked := errors.Is(err, errBlocked)
	if err != nil && !isBlocked {
		return err
	}
	certificate, err := g.config.Uploader.Certify(r.Context(), query.Target)
	switch {
	case err == nil:
		w.Header().Set(referenceStateHeader, "live")
	case errors.Is(err, upload.ErrReferenceEnded):
		w.Header().Set(referenceStateHeader, "ended")
	case errors.Is(err, upload.ErrNotFound):
		w.Header().Set(referenceStateHeader, "absent")
	default:
		return err
	}
	if isBlocked {
		g.setEraHeader(w)
		return errBlocked
	}
	return g.finishWrite(w, r, query, http.StatusOK, certificate, err)
}

func (g *Gateway) handleDelete(w *responseWriter, r *http.Request) error {
	query, err := g.parseWriteQuery(w, r, parameterReference, parameterAll, parameterOwner)
	if err != nil {
		return err
	}
	if query.ID, err = parseBlobID(r); err != nil {
		return err
	}
	certificate, err := g.config.Uploader.Delete(r.Context(), query.Target)
	if err != nil {
		g.invalidateBlob(r, query.ID) // A deletion that failed may still take effect.
	} else {
		g.fetcher.AddTombstone(certificate.Record)
	}
	return g.finishWrite(w, r, query, http.StatusNoContent, certificate, err)
}

func (g *Gateway) parseUnblockedID(r *http.Request) (blob.ID, error) {
	id, err := parseBlobID(r)
	if err != nil {
		return id, err
	}
	return id, g.checkBlocklist(id)
}
