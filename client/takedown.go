package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"golang.org/x/sync/errgroup"
)

// takedownConcurrency is the number of references that DeleteOwnerReferences deletes at once.
const takedownConcurrency = 8

// ListBlobReferences returns every owner's unexpired references to id, ordered by owner and name. The token needs the
// right to delete all. The reference of a blob that was stored in format 1 has the empty owner.
func (c *Client) ListBlobReferences(ctx context.Context, id ID) ([]ListedReference, error) {
	var page referencePage
	r := request{method: http.MethodGet, path: "/v1/references/" + id.String(), needsToken: true}
	err := c.sendWithRetries(ctx, r, func(response *http.Response) error {
		page = referencePage{}
		return json.NewDecoder(io.LimitReader(response.Body, maxListingPageSize)).Decode(&page)
	})
	if errors.Is(err, ErrNotFound) || err == nil && page.References == nil {
		err = errors.New("the server cannot list them, expected a gateway of format 3")
	}
	if err != nil {
		return nil, fmt.Errorf("list the references to %s: %w", id, err)
	}
	return page.References, nil
}

// DeleteOwnerReferences deletes the references that owner has to id at the time of the call, and returns them. Those of
// other owners stay. The token needs the right to delete all. After an error, some references may remain.
func (c *Client) DeleteOwnerReferences(ctx context.Context, id ID, owner string) ([]ListedReference, error) {
	references, err := c.ListBlobReferences(ctx, id)
	if err != nil {
		return nil, err
	}
	// One that is not live may be the result of a failed deletion, which this one completes.
	references = slices.DeleteFunc(references, func(listed ListedReference) bool { return listed.Owner != owner })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(takedownConcurrency)
	for _, listed := range references {
		group.Go(func() error {
			err := c.sendDeletion(ctx, id, url.Values{"owner": {owner}, "reference": {listed.Reference}}, options{})
			if errors.Is(err, ErrNotFound) { // The record was that of a failed write, which is now cancelled.
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(references, func(listed ListedReference) bool { return !listed.IsLive }), nil
}
