package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/site"
)

// fileExpiryMargin is added to the TTL of a site's files. It covers the duration of the manifest's write, and the difference
// between the gateways' clocks.
const fileExpiryMargin = 10 * time.Second

// siteExpiry keeps the files of a site from expiring before its manifest, which is written after them.
type siteExpiry struct {
	ttl       time.Duration
	startTime time.Time

	mutex sync.Mutex
	// fileExpiries omits the files that never expire.
	fileExpiries map[ID]time.Time
}

func newSiteExpiry(ttl time.Duration) *siteExpiry {
	return &siteExpiry{ttl: ttl, startTime: time.Now(), fileExpiries: map[ID]time.Time{}}
}

// getFileTTL returns an invalid TTL unchanged, so that the first write refuses it.
func (e *siteExpiry) getFileTTL() time.Duration {
	if e.ttl < blob.MinTTL || e.ttl > NoExpiry-fileExpiryMargin {
		return e.ttl
	}
	return e.ttl + fileExpiryMargin
}

// getManifestTTL returns what remains of the TTL.
func (e *siteExpiry) getManifestTTL() time.Duration {
	if e.ttl == NoExpiry {
		return NoExpiry
	}
	return max(e.ttl-time.Since(e.startTime).Truncate(time.Millisecond), blob.MinTTL)
}

func (e *siteExpiry) addFile(certificate *Certificate) {
	if certificate.ExpiresAt != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.fileExpiries[certificate.ID] = *certificate.ExpiresAt
	}
}

// extendEarlyFiles extends the files that expire before manifest. There are some if its write took longer than
// fileExpiryMargin, or if it has kept a later expiry from an earlier write.
func (e *siteExpiry) extendEarlyFiles(ctx context.Context, c *Client, manifest *Certificate, parallelism int) error {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(e.fileExpiries)), func(id ID) bool {
		return manifest.ExpiresAt != nil && !e.fileExpiries[id].Before(*manifest.ExpiresAt)
	})
	return runConcurrently(ctx, len(ids), parallelism, func(ctx context.Context, index int) error {
		if err := c.extendUntil(ctx, ids[index], manifest.ExpiresAt, WithReference(site.GetReferenceName(manifest.ID))); err != nil {
			return fmt.Errorf("a file expires before site %s: %w", manifest.ID, err)
		}
		return nil
	})
}

// extendUntil makes a reference live until expiry by the cluster's clock, or forever if that is nil.
func (c *Client) extendUntil(ctx context.Context, id ID, expiry *time.Time, reference Option) error {
	if expiry == nil {
		_, err := c.Extend(ctx, id, NoExpiry, reference)
		return err
	}
	// A local clock that is ahead gives too short a TTL, so each attempt adds at least as much as all earlier ones.
	for addedTTL := fileExpiryMargin; ; {
		certificate, err := c.Extend(ctx, id, max(time.Until(*expiry), 0)+addedTTL, reference)
		if err != nil || certificate.ExpiresAt == nil || !certificate.ExpiresAt.Before(*expiry) {
			return err
		}
		addedTTL += max(expiry.Sub(*certificate.ExpiresAt), addedTTL)
	}
}
