package gateway

import (
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/upload"
)

const minTTL = time.Second

// blobResponse answers a write or a request for a certificate.
type blobResponse struct {
	BlobID      blob.ID    `json:"blob_id"`
	Size        int64      `json:"size"`
	ExpiresAt   *time.Time `json:"expires_at"`
	Certificate string     `json:"certificate"`
}

func writeCertificate(w *responseWriter, status int, certificate *committee.Certificate) {
	record := certificate.Record
	w.writeJSON(status, blobResponse{BlobID: record.ID, Size: record.Size, ExpiresAt: record.GetExpiryTime(), Certificate: certificate.String()})
}

// handlePut makes every check that it can before the first read of the body, which is when
// net/http sends "100 Continue".
func (g *Gateway) handlePut(w *responseWriter, r *http.Request) error {
	ttl, _, err := parseTTL(r)
	if err != nil {
		return err
	}
	checkID := g.checkBlocklist
	if r.PathValue("id") != "" {
		expectedID, err := g.parseUnblockedID(r)
		if err != nil {
			return err
		}
		checkID = func(id blob.ID) error {
			if id != expectedID {
				return newMalformedError("the body hashes to %s, expected %s", id, expectedID)
			}
			return nil
		}
	}
	if r.Header.Get("Content-Range") != "" {
		return newMalformedError("a PUT must carry the whole blob, without Content-Range")
	}
	if r.ContentLength > g.config.MaxBlobSize {
		return &http.MaxBytesError{Limit: g.config.MaxBlobSize}
	}
	certificate, err := g.config.Uploader.Put(r.Context(), upload.PutRequest{
		Body: http.MaxBytesReader(w.ResponseWriter, &progressReader{ReadCloser: r.Body, w: w}, g.config.MaxBlobSize),
		TTL:  ttl, CheckID: checkID, DetectMediaType: detectMediaType,
	})
	if err != nil {
		return err
	}
	g.fetcher.invalidateRecord(certificate.Record.ID)
	w.Header().Set("Location", "/v1/blobs/"+certificate.Record.ID.String())
	writeCertificate(w, http.StatusCreated, certificate)
	return nil
}

func (g *Gateway) handleExtend(w *responseWriter, r *http.Request) error {
	id, err := g.parseUnblockedID(r)
	if err != nil {
		return err
	}
	ttl, isPresent, err := parseTTL(r)
	if err != nil {
		return err
	}
	if !isPresent {
		return newMalformedError("extend needs the parameter ttl: a duration such as 720h, or none for no expiry")
	}
	certificate, err := g.config.Uploader.Extend(r.Context(), id, ttl)
	if err != nil {
		return err
	}
	g.fetcher.invalidateRecord(id)
	writeCertificate(w, http.StatusOK, certificate)
	return nil
}

func (g *Gateway) handleCertificate(w *responseWriter, r *http.Request) error {
	id, err := g.parseUnblockedID(r)
	if err != nil {
		return err
	}
	certificate, err := g.config.Uploader.Certify(r.Context(), id)
	if err != nil {
		return err
	}
	writeCertificate(w, http.StatusOK, certificate)
	return nil
}

func (g *Gateway) handleDelete(w *responseWriter, r *http.Request) error {
	id, err := parseBlobID(r)
	if err != nil {
		return err
	}
	_, err = g.config.Uploader.Delete(r.Context(), id)
	g.fetcher.invalidateRecord(id) // A deletion that failed may still take effect.
	if err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (g *Gateway) parseUnblockedID(r *http.Request) (blob.ID, error) {
	id, err := parseBlobID(r)
	if err != nil {
		return id, err
	}
	return id, g.checkBlocklist(id)
}

// parseTTL is strict, because a ttl that is dropped by mistake would store a blob forever.
func parseTTL(r *http.Request) (ttl time.Duration, isPresent bool, err error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return 0, false, newMalformedError("invalid query: %v", err)
	}
	values := query["ttl"]
	switch {
	case len(values) == 0:
		return upload.NoTTL, false, nil
	case len(values) > 1:
		return 0, true, newMalformedError("the parameter ttl occurs %d times, expected once", len(values))
	case values[0] == "none":
		return upload.NoTTL, true, nil
	}
	if ttl, err = time.ParseDuration(values[0]); err != nil || ttl < minTTL {
		return 0, true, newMalformedError("ttl is %q, expected a duration of at least %v such as 720h, or none", values[0], minTTL)
	}
	return ttl, true, nil
}

// progressReader times out a client that stops sending its body.
type progressReader struct {
	io.ReadCloser
	w *responseWriter
}

func (p *progressReader) Read(buffer []byte) (int, error) {
	p.w.setReadDeadline(time.Now().Add(clientTimeout))
	count, err := p.ReadCloser.Read(buffer)
	if err == io.EOF {
		// net/http now reads in the background, and a timeout there would cancel the request.
		p.w.setReadDeadline(time.Time{})
	}
	return count, err
}
