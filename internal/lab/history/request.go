package history

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/vanterra/gimbal/client"
)

// NewRequest returns the HTTP request of o. token is empty for a read without one.
func (o *Operation) NewRequest(ctx context.Context, gatewayURL, token string, content []byte) (*http.Request, error) {
	method, path, query, body := http.MethodGet, "/"+o.BlobID, url.Values{}, io.Reader(http.NoBody)
	switch o.Kind {
	case Put:
		method, path, body = http.MethodPut, "", bytes.NewReader(content)
	case AddReference:
		method, path = http.MethodPost, path+"/references"
	case Extend:
		method, path = http.MethodPost, path+"/extend"
		query.Set("ttl", "none")
	case Certify:
		path += "/certificate"
	case Publish:
		method, path = http.MethodPost, path+"/publish"
	case Delete:
		method = http.MethodDelete
	case DeleteAll:
		method = http.MethodDelete
		query.Set("all", "true")
	case Head:
		method = http.MethodHead
	}
	if o.TTL > 0 {
		query.Set("ttl", o.TTL.String())
	}
	if o.Reference != "" {
		query.Set("reference", o.Reference)
	}
	if o.IsPrivate {
		query.Set("visibility", "private")
	} else if o.Kind.IsCreation() && !o.OmitsVisibility {
		query.Set("visibility", "public")
	}
	prefix := "/v1/blobs"
	if o.SiteID != "" { // A site's file is named after its blob.
		prefix, token = "/v1/signed/"+token+"/sites/"+o.SiteID, ""
	}
	request, err := http.NewRequestWithContext(ctx, method, gatewayURL+prefix+path, body)
	if err != nil {
		return nil, err
	}
	request.URL.RawQuery = query.Encode()
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if IsS3Reference(o.Reference) {
		request.Header.Set("X-Owner", o.Owner)
	}
	if o.Range != "" {
		request.Header.Set("Range", o.Range)
	}
	if o.Kind == Revalidate {
		request.Header.Set("If-None-Match", `"`+o.BlobID+`"`)
	}
	return request, nil
}

// RecordHeader records the status and the header of the response.
func (o *Operation) RecordHeader(status int, header http.Header) {
	o.Status, o.RetryAfter, o.CacheControl = status, header.Get("Retry-After"), header.Get("Cache-Control")
	o.ReferenceState = header.Get("X-Reference-State")
}

// RecordBody records as much of the response's body as arrived, after Status and Error are set.
// expected is the correct body of a Get.
func (o *Operation) RecordBody(body, expected []byte, clusterKey ed25519.PublicKey) {
	switch {
	case !o.hasSuccessStatus():
		var cause struct{ Code, Message string }
		_ = json.Unmarshal(body, &cause) // The fields stay empty without a body.
		o.Code, o.Message = cause.Code, cause.Message
	case o.Kind == Get:
		o.Body = &Body{
			Length: len(body), ExpectedLength: len(expected), Hash: fmt.Sprintf("%x", sha256.Sum256(body)),
			ExpectedHash: fmt.Sprintf("%x", sha256.Sum256(expected[:min(len(body), len(expected))])),
		}
	case !o.Kind.IsRead() && !o.Kind.IsDeletion() && o.HasSucceeded():
		o.Certificate = verifyCertificate(body, clusterKey)
	}
}

func verifyCertificate(body []byte, clusterKey ed25519.PublicKey) *Certificate {
	var claimed client.Certificate
	if err := json.Unmarshal(body, &claimed); err != nil {
		return &Certificate{Error: err.Error()}
	}
	verified, err := client.VerifyCertificate(claimed.Encoded, clusterKey)
	if err != nil {
		return &Certificate{Error: err.Error()}
	}
	return &Certificate{
		BlobID: verified.ID.String(), Size: verified.Size, Epoch: verified.Epoch, ExpiresAt: verified.ExpiresAt,
		Encoded: claimed.Encoded,
	}
}
