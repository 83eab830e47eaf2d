package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// Visibility says who may read a blob under a reference.
type Visibility string

// A blob whose live references are all private is readable only with a token of one of their owners.
const (
	Public  Visibility = "public"
	Private Visibility = "private"
)

// GetFormat returns the format that the whole cluster has activated. Named and private references need 2.
func (c *Client) GetFormat(ctx context.Context) (int, error) {
	var answer struct{ Format int }
	r := request{method: http.MethodGet, path: "/v1/format"}
	err := c.sendWithRetries(ctx, r, func(response *http.Response) error {
		return json.NewDecoder(io.LimitReader(response.Body, maxErrorBodySize)).Decode(&answer)
	})
	if errors.Is(err, ErrNotFound) {
		return 1, nil
	} else if err != nil {
		return 0, fmt.Errorf("get the cluster's format: %w", err)
	}
	return answer.Format, nil
}

// AddReference adds or renews a reference to a blob that the caller can already read, without sending its
// content. It takes the options of an upload, and returns ErrNotFound for any other blob.
func (c *Client) AddReference(ctx context.Context, id ID, list ...Option) (*Certificate, error) {
	settings := applyOptions(list)
	query, err := buildUploadQuery(settings)
	if err != nil {
		return nil, err
	}
	return c.certifyBlob(ctx, id, newBlobRequest(http.MethodPost, id, "/references", query), settings)
}

// Publish makes the caller's reference public. It takes WithReference.
func (c *Client) Publish(ctx context.Context, id ID, list ...Option) (*Certificate, error) {
	settings := applyOptions(list)
	settings.visibility = Public
	query, err := buildReferenceQuery(settings)
	if err != nil {
		return nil, err
	}
	return c.certifyBlob(ctx, id, newBlobRequest(http.MethodPost, id, "/publish", query), settings)
}

// GetCertificate returns a fresh certificate of the caller's reference from the current committee. It takes
// WithReference.
func (c *Client) GetCertificate(ctx context.Context, id ID, list ...Option) (*Certificate, error) {
	settings := applyOptions(list)
	query, err := buildReferenceQuery(settings)
	if err != nil {
		return nil, err
	}
	return c.certifyBlob(ctx, id, newBlobRequest(http.MethodGet, id, "/certificate", query), settings)
}

// Extend makes the caller's reference live for at least ttl from now, or forever with NoExpiry. It never
// shortens its life. It takes WithReference.
func (c *Client) Extend(ctx context.Context, id ID, ttl time.Duration, list ...Option) (*Certificate, error) {
	settings := applyOptions(list)
	query, err := buildReferenceQuery(settings)
	if err == nil {
		err = setTTL(query, ttl)
	}
	if err != nil {
		return nil, err
	}
	return c.certifyBlob(ctx, id, newBlobRequest(http.MethodPost, id, "/extend", query), settings)
}

// Delete deletes the caller's reference, and returns ErrNotFound if it never existed. Gateways stop serving a
// blob within 60 seconds of the end of its last reference. It takes WithReference.
func (c *Client) Delete(ctx context.Context, id ID, list ...Option) error {
	settings := applyOptions(list)
	query, err := buildReferenceQuery(settings)
	if err != nil {
		return err
	}
	return c.sendDeletion(ctx, id, query, settings)
}

func (c *Client) sendDeletion(ctx context.Context, id ID, query url.Values, settings options) error {
	r := newBlobRequest(http.MethodDelete, id, "", query)
	r.checkReservation = settings.checkReservation
	if err := c.sendWithRetries(ctx, r, checkDeletionStatus); err != nil {
		return fmt.Errorf("delete %s: %w", id, err)
	}
	return nil
}

// checkDeletionStatus rejects the 2xx of a server that is not a gateway.
func checkDeletionStatus(response *http.Response) error {
	if response.StatusCode != http.StatusNoContent {
		return fmt.Errorf("response status is %d, expected %d from a gateway", response.StatusCode, http.StatusNoContent)
	}
	return nil
}

func newBlobRequest(method string, id ID, suffix string, query url.Values) request {
	return request{method: method, path: getBlobPath(id) + suffix, query: query, needsToken: true}
}

// buildReferenceQuery returns the parameter that selects the reference of settings.
func buildReferenceQuery(settings options) (url.Values, error) {
	if settings.reference == "" {
		return url.Values{}, nil
	}
	// The gateway takes the owner from the token.
	if err := (blob.Reference{Owner: "caller", Name: settings.reference}).Validate(); err != nil {
		return nil, err
	}
	return url.Values{"reference": {settings.reference}}, nil
}

// buildUploadQuery returns the parameters that describe a new reference.
func buildUploadQuery(settings options) (url.Values, error) {
	query, err := buildReferenceQuery(settings)
	if err == nil && settings.ttl != NoExpiry {
		err = setTTL(query, settings.ttl)
	}
	if err != nil || settings.visibility == "" {
		return query, err
	}
	if settings.visibility != Public && settings.visibility != Private {
		return nil, fmt.Errorf("visibility is %q, expected %q or %q", settings.visibility, Public, Private)
	}
	query.Set("visibility", string(settings.visibility))
	return query, nil
}

func setTTL(query url.Values, ttl time.Duration) error {
	if ttl < blob.MinTTL {
		return fmt.Errorf("ttl is %v, expected at least %v", ttl, blob.MinTTL)
	}
	query.Set("ttl", ttl.String())
	if ttl == NoExpiry {
		query.Set("ttl", "none")
	}
	return nil
}
