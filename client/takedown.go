package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/vanterra/gimbal/internal/site"
)

// takedownConcurrency is the number of references that DeleteOwnerReferences deletes at once.
const takedownConcurrency = 8

// manifestPrefixSize is how much of a blob a takedown reads before it decides to parse it as a manifest.
const manifestPrefixSize = 64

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
// other owners stay. If id is a site, it first deletes the owner's references of that site to its files; see DeleteAll.
// The token needs the right to delete all. After an error, some references may remain.
func (c *Client) DeleteOwnerReferences(ctx context.Context, id ID, owner string) ([]ListedReference, error) {
	references, err := c.ListBlobReferences(ctx, id)
	if err != nil {
		return nil, err
	}
	// One that is not live may be the result of a failed deletion, which this one completes.
	references = slices.DeleteFunc(references, func(listed ListedReference) bool { return listed.Owner != owner })
	err = c.takeDownBlob(ctx, id, &owner, references, func() error {
		return runConcurrently(ctx, len(references), takedownConcurrency, func(ctx context.Context, index int) error {
			return c.deleteListedReference(ctx, id, references[index])
		})
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(references, func(listed ListedReference) bool { return !listed.IsLive }), nil
}

// DeleteOwnerReference deletes one reference of owner, and no file of a site. The token needs the right to delete all.
func (c *Client) DeleteOwnerReference(ctx context.Context, id ID, owner, name string) error {
	return c.sendDeletion(ctx, id, url.Values{"owner": {owner}, "reference": {name}}, options{})
}

// DeleteAll deletes the references of every owner. The token needs the right to delete all.
//
// If id is a site, it first deletes that site's references to its files. It returns ErrManifestUnreadable if it cannot: it then
// deletes nothing of a blocked site, and only the manifest of a lost one or of another owner's private one. It returns ErrNotFound if id had no
// reference, since nothing then shows whether id was a site whose files remain.
func (c *Client) DeleteAll(ctx context.Context, id ID) error {
	references, err := c.ListBlobReferences(ctx, id)
	if err != nil {
		return err
	}
	err = c.takeDownBlob(ctx, id, nil, references, func() error { return c.sendDeletion(ctx, id, url.Values{"all": {"true"}}, options{}) })
	if err == nil && len(references) == 0 {
		return fmt.Errorf("%w: %s is already deleted or expired; if it was a site, its files may remain", ErrNotFound, id)
	}
	return err
}

// takeDownBlob calls deleteReferences, which deletes references, those of id that owner has, or everybody if owner is nil. If id is a
// manifest, it first deletes the same owners' references of that site to its files. A site is served under any reference to its manifest.
func (c *Client) takeDownBlob(ctx context.Context, id ID, owner *string, references []ListedReference, deleteReferences func() error) error {
	isOtherReference := func(listed ListedReference) bool {
		return listed.Reference != site.GetReferenceName(id) || owner != nil && listed.Owner != *owner
	}
	siteReferences := slices.DeleteFunc(slices.Clone(references), isOtherReference)
	if len(siteReferences) == 0 && (len(references) == 0 || !c.mayBeManifest(ctx, references[0])) {
		return deleteReferences()
	}
	manifest, err := c.GetManifest(ctx, id)
	if lacksShards(err) {
		// An outage gives the same answer as a loss. Deleting a reference that no site uses waits for a write quorum, which ends that doubt.
		if err := c.DeleteOwnerReference(ctx, id, references[0].Owner, site.GetReferenceName(id)+"/probe"); ignoreNotFound(err) != nil {
			return err
		}
		manifest, err = c.GetManifest(ctx, id)
	}
	switch {
	case errors.Is(err, ErrInvalidManifest):
		return deleteReferences()
	case errors.Is(err, ErrNotFound) && !slices.ContainsFunc(siteReferences, isLiveAndPublic), lacksShards(err):
		// The caller may never read this manifest, which is private or lost. The files' references still have the site's name.
		return cmp.Or(deleteReferences(), fmt.Errorf("site %s is deleted, but %w: %w", id, ErrManifestUnreadable, err))
	case err != nil:
		return wrapManifestError(id, err)
	}
	err = visitManifestBlobs(ctx, manifest, nil, func(ctx context.Context, fileID ID) error {
		fileReferences, err := c.ListBlobReferences(ctx, fileID)
		if err != nil {
			return err
		}
		// The listing may omit the reference of a failed write, which a deletion cancels.
		deletedOwners := map[string]bool{}
		for _, listed := range slices.Concat(siteReferences, slices.DeleteFunc(fileReferences, isOtherReference)) {
			if err == nil && !deletedOwners[listed.Owner] {
				deletedOwners[listed.Owner], err = true, c.deleteListedReference(ctx, fileID, listed)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return deleteReferences()
}

// mayBeManifest reports whether the blob of listed has the size and the first bytes of a manifest. It is false for a blob that the
// caller cannot read, since a private, blocked or lost one must stay deletable.
func (c *Client) mayBeManifest(ctx context.Context, listed ListedReference) bool {
	if listed.Size == 0 || site.CheckManifestSize(listed.Size) != nil {
		return false
	}
	reader, err := c.OpenRange(ctx, listed.ID, 0, min(listed.Size, manifestPrefixSize))
	if err != nil {
		return false
	}
	defer reader.Close()
	prefix, err := io.ReadAll(reader)
	return err == nil && site.MayStartManifest(prefix)
}

// lacksShards reports whether the last attempt of a read found too few shards, rather than an overloaded or unreachable gateway.
func lacksShards(err error) bool {
	refusal, isRefusal := errors.AsType[*StatusError](err)
	return isRefusal && refusal.Code == "unavailable"
}

func isLiveAndPublic(listed ListedReference) bool {
	return listed.IsLive && listed.Visibility == Public
}

// deleteListedReference deletes the reference to id that has the owner and name of listed. If it is absent, that cancels a failed write of it.
func (c *Client) deleteListedReference(ctx context.Context, id ID, listed ListedReference) error {
	return ignoreNotFound(c.DeleteOwnerReference(ctx, id, listed.Owner, listed.Reference))
}
