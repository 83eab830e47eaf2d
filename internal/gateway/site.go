package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/signedtoken"
	"github.com/vanterra/gimbal/internal/site"
)

// siteRecheckInterval separates a running response's checks that the manifest is live.
const siteRecheckInterval = time.Second

// manifestMemoryDivisor gives the capacity for parsed manifests, from Config.MemoryBytes.
const manifestMemoryDivisor = 4

var (
	errNoSiteFile    = &apiError{http.StatusNotFound, "not_found", "the site has no file with this path"}
	errWideSiteToken = &apiError{http.StatusForbidden, "forbidden",
		"a site's scripts can see its URL, so the token in it may have no scope but read"}

	siteSandboxPolicy  = []string{"sandbox allow-scripts"}
	originAgentCluster = []string{"?1"}
)

// siteRead is the state of a read that reaches its blob through a manifest.
type siteRead struct {
	file site.File
	// manifestReader stays open, so that the response ends with the manifest.
	manifestReader *fetch.Reader
	manifestResult liveness.Result
	manifestTicket pendingTicket
	// hasOwnOrigin means that the request names the site's host.
	hasOwnOrigin bool
	// recheckTime is when the response next checks the manifest.
	recheckTime time.Time
}

func (g *Gateway) serveSiteFile(w *responseWriter, r *http.Request, id blob.ID, target sitePath, hasOwnOrigin bool) error {
	if getForwardSession(r) != nil {
		return errMethodNotAllowed // The response would be held in memory.
	}
	w.siteID = id
	presented := selectCredentials(w, r, target.token)
	tokenError, err := g.authorizeRead(w, presented, id)
	if err == nil && presented.isInPath && w.caller.signed.Scope != signedtoken.ScopeRead {
		err = errWideSiteToken
	}
	if err := cmp.Or(err, g.checkBlocklist(id)); err != nil {
		return err
	}
	c := g.config.GetCommittee()
	if c == nil {
		return errNoCommittee
	}
	request := newReadRequest(w, id, c.Params)
	request.GetRanges = func(int64) []fetch.Range { return nil }
	if !g.manifests.HasEntry(id) {
		request.Expected = fetch.Range{Length: 1} // The check fetches the first stripe, which saves the load a round trip.
	}
	read := &siteRead{manifestTicket: pendingTicket{id: id}, hasOwnOrigin: hasOwnOrigin, recheckTime: w.startTime.Add(siteRecheckInterval)}
	request.Requester.Ticket = &read.manifestTicket.value
	read.manifestReader = g.fetcher.NewReader(r.Context(), request)
	defer read.manifestReader.Close()
	// The check precedes GetManifest, so a caller without access can neither see an entry nor delay its load.
	if read.manifestResult, err = read.manifestReader.Open(); errors.Is(err, liveness.ErrNotFound) {
		return cmp.Or(tokenError, err)
	} else if err != nil {
		return err
	}
	manifest, err := g.getManifest(r.Context(), request, read.manifestResult.Record.Size, read.manifestReader.GetResponseDeadline())
	if errors.Is(err, site.ErrInvalidManifest) {
		return &apiError{http.StatusNotFound, "invalid_manifest", err.Error()}
	} else if err != nil {
		return err
	}
	read.manifestReader.ReleaseStripes()
	var isFound bool
	if read.file, isFound = manifest.FindFile(target.path); !isFound {
		return errNoSiteFile
	}
	return g.serveBlob(w, r, read.file.BlobID, presented, tokenError, read)
}

// checkManifest returns an error if a running response must end because of the manifest siteID.
func (g *Gateway) checkManifest(siteID blob.ID, s *siteRead) error {
	if blocklist := g.config.Blocklist; blocklist != nil && blocklist.IsBlocked(siteID) { // The file's check requires a policy.
		return errBlocked
	} else if wait.GetAge(s.recheckTime) < 0 {
		return nil
	}
	s.recheckTime = time.Now().Add(siteRecheckInterval)
	return s.manifestReader.RenewResult()
}

// getManifest parses the blob of request, which has size bytes, unless that is cached. The caller must have checked its access.
func (g *Gateway) getManifest(ctx context.Context, request fetch.ReadRequest, size int64, deadline time.Time) (*site.Manifest, error) {
	return g.manifests.GetManifest(ctx, request.ID, size, deadline, func(ctx context.Context) ([]byte, error) {
		return g.readManifest(ctx, request, size)
	})
}

// readManifest returns the size bytes of the blob of request.
func (g *Gateway) readManifest(ctx context.Context, request fetch.ReadRequest, size int64) ([]byte, error) {
	whole := fetch.Range{Length: size}
	request.Expected, request.PrefersStream, request.ArrivalTime = whole, true, time.Now()
	request.GetRanges = func(int64) []fetch.Range { return []fetch.Range{whole} }
	reader := g.fetcher.NewReader(ctx, request)
	defer reader.Close()
	if result, err := reader.Open(); err != nil || result.Record.Size != size {
		return nil, cmp.Or(err, errors.New("the records of the manifest have different sizes"))
	}
	content := &manifestBuffer{size: size}
	err := reader.WriteRange(content, whole)
	return content.data, err
}

// manifestBuffer is a fetch.Writer that refuses most other blobs at their first stripe.
type manifestBuffer struct {
	data []byte
	size int64
}

func (*manifestBuffer) CheckAccess() error { return nil }

func (*manifestBuffer) IsDrained() bool { return true }

func (*manifestBuffer) WaitUntilDrained() (isDrained bool, _ error) { return true, nil }

func (b *manifestBuffer) WriteStripe(_ *cache.Entry, data []byte) error {
	if b.data == nil {
		if !site.MayStartManifest(data) {
			return fmt.Errorf("%w: expected a JSON object", site.ErrInvalidManifest)
		}
		b.data = make([]byte, 0, b.size)
	}
	b.data = append(b.data, data...)
	return nil
}

// setIsolationHeaders lets the site's scripts run. A 304 needs them too, since its headers replace the cached ones.
func (s *siteRead) setIsolationHeaders(header http.Header) {
	if !s.hasOwnOrigin {
		header["Content-Security-Policy"] = siteSandboxPolicy
		return
	}
	delete(header, "Content-Security-Policy")
	header["Origin-Agent-Cluster"] = originAgentCluster // It disables document.domain.
}
