package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/site"
)

// DefaultParallelism is the number of files on which a call for a site works at a time.
const DefaultParallelism = 32

// Manifest lists the files of a site, which is an immutable directory. The site's ID is the blob ID of its manifest.
type Manifest = site.Manifest

// SiteFile is an entry of a Manifest.
type SiteFile = site.File

// ErrInvalidManifest means that a blob is not the manifest of a site, or that it exceeds the limits.
var ErrInvalidManifest = site.ErrInvalidManifest

// ErrManifestUnreadable means that a deletion has left a site's files as they were, since its manifest is blocked, deleted, lost or private to others.
var ErrManifestUnreadable = errors.New("its files may remain, since the manifest that lists them cannot be read")

// WithParallelism replaces DefaultParallelism.
func WithParallelism(count int) Option { return func(o *options) { o.parallelism = max(count, 1) } }

// GetSiteURL returns the URL of a site's root below Config.URL. token is empty, or a signed token with only ScopeRead and
// with the site as its BlobID. domain is empty, or the server's --site-domain, whose host name then replaces that of Config.URL.
func (c *Client) GetSiteURL(id ID, token, domain string) string {
	base, _ := url.Parse(c.baseURLs[0]) // New has parsed it.
	if domain != "" {
		host := site.Domain(domain).FormatHost(id)
		if base.Port() != "" {
			host += ":" + base.Port()
		}
		base = &url.URL{Scheme: base.Scheme, Host: host}
	}
	switch {
	case token != "":
		return fmt.Sprintf("%s/v1/signed/%s/sites/%s/", base, token, id)
	case domain == "":
		return fmt.Sprintf("%s/v1/sites/%s/", base, id)
	}
	return base.String() + "/"
}

// GetManifest returns the verified manifest of a site.
func (c *Client) GetManifest(ctx context.Context, id ID) (*Manifest, error) {
	var content manifestBuffer
	if _, err := c.Stream(ctx, id, &content); err != nil {
		return nil, err
	}
	manifest, err := site.ParseManifest(content.buffer.Bytes())
	if err != nil {
		return nil, fmt.Errorf("site %s: %w", id, err)
	}
	return manifest, nil
}

// manifestBuffer refuses more than site.MaxManifestSize bytes.
type manifestBuffer struct{ buffer bytes.Buffer }

func (b *manifestBuffer) Write(data []byte) (int, error) {
	if b.buffer.Len()+len(data) > site.MaxManifestSize {
		return 0, fmt.Errorf("%w: it exceeds %d bytes", ErrInvalidManifest, site.MaxManifestSize)
	}
	return b.buffer.Write(data)
}

// PublishSite makes the caller's references of a site public, that of the manifest last, and returns its certificate.
// It takes WithParallelism.
func (c *Client) PublishSite(ctx context.Context, id ID, list ...Option) (*Certificate, error) {
	reference := WithReference(site.GetReferenceName(id))
	err := c.visitSiteBlobs(ctx, id, list, func(ctx context.Context, blobID ID) error {
		_, err := c.Publish(ctx, blobID, reference)
		return err
	})
	if err != nil {
		return nil, err
	}
	return c.Publish(ctx, id, reference)
}

// ExtendSite is Extend for the caller's references of a site, that of the manifest last. A file that is deleted or blocked
// gives an error, but does not keep the others from being extended. No file expires before the certificate. It takes WithParallelism.
func (c *Client) ExtendSite(ctx context.Context, id ID, ttl time.Duration, list ...Option) (*Certificate, error) {
	reference := WithReference(site.GetReferenceName(id))
	var skippedCount atomic.Int64
	var firstSkipError error
	expiry := newSiteExpiry(ttl)
	err := c.visitSiteBlobs(ctx, id, list, func(ctx context.Context, blobID ID) error {
		certificate, err := c.Extend(ctx, blobID, expiry.getFileTTL(), reference)
		if err == nil {
			expiry.addFile(certificate)
		}
		if !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrBlocked) {
			return err
		}
		if skippedCount.Add(1) == 1 {
			firstSkipError = err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	certificate, err := c.Extend(ctx, id, expiry.getManifestTTL(), reference)
	if err != nil {
		return nil, err
	}
	if err := expiry.extendEarlyFiles(ctx, c, certificate, applyOptions(list).parallelism); err != nil {
		return nil, err
	}
	if firstSkipError != nil {
		return nil, fmt.Errorf("site %s is extended, except for %d blobs: %w", id, skippedCount.Load(), firstSkipError)
	}
	return certificate, nil
}

// DeleteSite deletes the caller's references of a site, that of the manifest last, so that a call after an interruption finds
// the others. It returns ErrNotFound if the caller has never stored the site, and ErrManifestUnreadable if the manifest is blocked
// or already deleted; only DeleteSiteOfDirectory then finds the files. It takes WithParallelism.
func (c *Client) DeleteSite(ctx context.Context, id ID, list ...Option) error {
	reference := WithReference(site.GetReferenceName(id))
	manifest, err := c.GetManifest(ctx, id)
	if errors.Is(err, ErrNotFound) && !errors.Is(err, ErrUnauthorized) {
		// The manifest's deletion may have failed, and is final only after a 204.
		if err := c.Delete(ctx, id, reference); err != nil {
			return err
		}
	}
	if err != nil {
		return wrapManifestError(id, err)
	}
	err = visitManifestBlobs(ctx, manifest, list, func(ctx context.Context, blobID ID) error {
		return ignoreNotFound(c.Delete(ctx, blobID, reference))
	})
	if err != nil {
		return err
	}
	return c.Delete(ctx, id, reference)
}

// wrapManifestError adds ErrManifestUnreadable to an error of GetManifest that a retry would repeat.
func wrapManifestError(id ID, err error) error {
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrBlocked) {
		return fmt.Errorf("site %s: %w: %w", id, ErrManifestUnreadable, err)
	}
	return err
}

func ignoreNotFound(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// DeleteSiteOfDirectory is DeleteSite for the site that PutSite stores for directory, whose ID it returns. It does not read the stored
// manifest, so it also deletes what an unfinished PutSite has left. It returns ErrNotFound if the caller never had a reference of that site.
// It takes WithHiddenFiles and WithParallelism.
func (c *Client) DeleteSiteOfDirectory(ctx context.Context, directory string, list ...Option) (ID, error) {
	local, err := scanSite(ctx, directory, applyOptions(list))
	if err != nil {
		return ID{}, err
	}
	var hasReference atomic.Bool
	deleteReference := func(ctx context.Context, blobID ID) error {
		err := c.Delete(ctx, blobID, WithReference(site.GetReferenceName(local.id)))
		if err == nil {
			hasReference.Store(true)
		}
		return ignoreNotFound(err)
	}
	if err = visitManifestBlobs(ctx, local.manifest, list, deleteReference); err == nil {
		err = deleteReference(ctx, local.id)
	}
	if err == nil && !hasReference.Load() {
		err = fmt.Errorf("the files in %q give site %s, of which the caller has no reference: %w", directory, local.id, ErrNotFound)
	}
	return local.id, err
}

// visitSiteBlobs is visitManifestBlobs for the stored manifest id.
func (c *Client) visitSiteBlobs(ctx context.Context, id ID, list []Option, visit func(context.Context, ID) error) error {
	manifest, err := c.GetManifest(ctx, id)
	if err != nil {
		return err
	}
	return visitManifestBlobs(ctx, manifest, list, visit)
}

// visitManifestBlobs calls visit concurrently, once for each blob that manifest lists, until there is an error.
func visitManifestBlobs(ctx context.Context, manifest *Manifest, list []Option, visit func(context.Context, ID) error) error {
	pathsByID := map[ID]string{}
	for path, file := range manifest.Files {
		pathsByID[file.BlobID] = path
	}
	ids := slices.SortedFunc(maps.Keys(pathsByID), blob.CompareIDs)
	return runConcurrently(ctx, len(ids), applyOptions(list).parallelism, func(ctx context.Context, index int) error {
		return wrapFileError(pathsByID[ids[index]], visit(ctx, ids[index]))
	})
}

func wrapFileError(path string, err error) error {
	if err != nil {
		return fmt.Errorf("file %q: %w", path, err)
	}
	return nil
}

// runConcurrently calls run for each index below count, parallelism at a time, until there is an error.
func runConcurrently(ctx context.Context, count, parallelism int, run func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	for index := 0; index < count && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return run(groupCtx, index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
