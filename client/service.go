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
)

const (
	// listingTimeout replaces a shorter StallTimeout, since a gateway reads a whole partition before it answers.
	listingTimeout     = 5 * time.Minute
	maxListingPageSize = 4 << 30
)

// ForOwner returns a client that acts for owner, which needs a service token of S3. It shares the connections of c, and
// is cheap enough to create for each request.
func (c *Client) ForOwner(owner string) *Client {
	view := *c
	view.owner = owner
	return &view
}

// WithRequestID returns a client whose requests have the header X-Request-Id. A gateway logs them under that ID if
// they have a service token, so the client also sends that with a public read, without an owner. It is as cheap as ForOwner.
func (c *Client) WithRequestID(requestID string) *Client {
	view := *c
	view.requestID = requestID
	return &view
}

// ListedReference is one result of ListReferences or ListBlobReferences.
type ListedReference struct {
	ID         ID         `json:"blob_id"`
	Size       int64      `json:"size"`
	Owner      string     `json:"owner"`
	Reference  string     `json:"reference"`
	Visibility Visibility `json:"visibility"`
	// ExpiresAt is nil if the reference never expires.
	ExpiresAt *time.Time `json:"expires_at"`
	// IsLive is false if some nodes have a deletion of the reference, and others do not yet, or if it has just expired.
	IsLive bool `json:"is_live"`
}

// ListReferences calls visit with each page of every owner's references of S3, in ID order. It needs a service token. It
// omits no reference whose write was acknowledged before the call, unless that has ended. It is not a snapshot.
func (c *Client) ListReferences(ctx context.Context, visit func([]ListedReference) error) error {
	return c.listReferencePages(ctx, url.Values{}, visit)
}

// ListReferencesWithoutQuorum is ListReferences, but needs only f + 1 shards of each partition. It can omit a reference that
// is younger than the tombstone retention, and list a deleted one as live.
func (c *Client) ListReferencesWithoutQuorum(ctx context.Context, visit func([]ListedReference) error) error {
	return c.listReferencePages(ctx, url.Values{"quorum": {"false"}}, visit)
}

func (c *Client) listReferencePages(ctx context.Context, query url.Values, visit func([]ListedReference) error) error {
	lister := *c
	lister.config.StallTimeout = max(c.config.StallTimeout, listingTimeout)
	for {
		var page referencePage
		r := request{method: http.MethodGet, path: "/v1/references", query: query, needsToken: true}
		err := lister.sendWithRetries(ctx, r, func(response *http.Response) error {
			page = referencePage{}
			return json.NewDecoder(io.LimitReader(response.Body, maxListingPageSize)).Decode(&page)
		})
		if err == nil && page.References == nil {
			err = errors.New("the answer lacks the field references, expected one of a gateway")
		}
		if err != nil {
			return fmt.Errorf("list the references: %w", err)
		}
		if err := visit(page.References); err != nil || page.NextCursor == "" {
			return err
		}
		query.Set("cursor", page.NextCursor)
	}
}

type referencePage struct {
	References []ListedReference `json:"references"`
	NextCursor string            `json:"next_cursor"`
}
