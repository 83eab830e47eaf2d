package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/gateway/sitecache"
	"github.com/vanterra/gimbal/internal/site"
	"github.com/vanterra/gimbal/internal/wire"
)

// siteRecheckInterval separates a running response's checks that the manifest and the site's reference are live.
const siteRecheckInterval = time.Second

// ReferenceFinder is liveness.LookUpReference.
type ReferenceFinder func(ctx context.Context, id blob.ID, reference blob.Reference) (expiresAt int64, err error)

// isLimitedToBlob reports whether the caller's token has the claim blob, which for a read of a site names that site.
func (c *caller) isLimitedToBlob() bool { return c.signed != nil && c.signed.BlobID != nil }

// restrictSiteResult narrows the outcome of opening a site's file to what the manifest and the token allow. The nodes decide
// per owner, and one of them names a reference, so the site's own needs a lookup unless a lease confirms it.
func (g *Gateway) restrictSiteResult(w *responseWriter, s *siteRead, reader *fetch.Reader, result liveness.Result, err error) (liveness.Result, error) {
	// A gateway answers an edge as unavailable if the token lacks the reference, since other reads may share the fetch.
	mayBeRefused := g.config.Upstream != nil && errors.Is(err, download.ErrUnavailable) && !errors.Is(err, admission.ErrOverloaded)
	leased := reader.GetLeasedReference()
	if w.caller.isLimitedToBlob() &&
		(mayBeRefused || err == nil && result.IsPrivate && (leased.Owner != w.caller.Owner || !site.IsReferenceName(leased.Name, w.siteID))) {
		checked, checkError := g.checkSiteReference(w.clientContext, &w.caller, s.file.BlobID, s.requester, s.arrivalTime)
		if checkError != nil {
			return result, checkError
		}
		result.ExpiresAt = min(result.ExpiresAt, checked.ExpiresAt)
	}
	s.recheckTime = w.startTime.Add(siteRecheckInterval)
	result.ExpiresAt, result.IsPrivate = min(result.ExpiresAt, s.manifestResult.ExpiresAt), result.IsPrivate || s.manifestResult.IsPrivate
	return result, err
}

// checkSiteAccess returns an error if a running response must end for a cause other than its own blob.
func (g *Gateway) checkSiteAccess(ctx context.Context, w *responseWriter, s *siteRead, isFilePrivate bool) error {
	if blocklist := g.config.Blocklist; blocklist != nil && blocklist.IsBlocked(w.siteID) { // The file's check requires a policy.
		return errBlocked
	} else if wait.GetAge(s.recheckTime) < 0 {
		return nil
	}
	s.recheckTime = time.Now().Add(siteRecheckInterval)
	if err := s.manifestReader.RenewResult(); err != nil || !isFilePrivate || !w.caller.isLimitedToBlob() {
		return err
	}
	for startTime := time.Now(); ; {
		_, err := g.checkSiteReference(ctx, &w.caller, s.file.BlobID, s.requester, time.Now())
		if err == nil || errors.Is(err, liveness.ErrNotFound) || time.Since(startTime) >= fetch.StreamTimeout || !wait.Sleep(ctx, siteRecheckInterval) {
			return err
		}
	}
}

// checkSiteReference returns liveness.ErrNotFound unless the site that limits sender holds id by a live reference of sender's
// owner. It waits until fetch.FirstByteTimeout after startTime. Only an edge uses requester.
func (g *Gateway) checkSiteReference(ctx context.Context, sender *caller, id blob.ID, requester fetch.Requester, startTime time.Time) (*cache.Result, error) {
	key := sitecache.ReferenceKey{BlobID: id, SiteID: *sender.signed.BlobID, Owner: sender.Owner}
	return g.siteReferences.CheckReference(ctx, key, startTime.Add(fetch.FirstByteTimeout), func(ctx context.Context) (expiresAt int64, checkTime time.Time, err error) {
		if checkTime = time.Now(); g.config.Upstream == nil {
			expiresAt, err = g.config.FindReference(ctx, id, blob.Reference{Owner: key.Owner, Name: site.GetReferenceName(key.SiteID)})
			return expiresAt, checkTime, err
		}
		request := wire.TicketRequest{ID: id, Token: []byte(requester.Token)}
		if ticket := requester.Ticket; ticket != nil && ticket.Load() != nil {
			request.Ticket = *ticket.Load()
		}
		reply, err := g.config.Upstream.RequestTicket(ctx, request)
		return reply.SiteReference.ExpiresAt, checkTime.Add(-max(reply.SiteReference.Age, 0)), err
	})
}

// authorizeEdgeRead returns an error unless presented may read id through an edge. A token that is limited to a site may also read
// the blobs that the site holds, and siteReference then shows that. The edge checks the manifest.
func (g *Gateway) authorizeEdgeRead(w *responseWriter, presented credentials, id blob.ID) (siteReference *cache.Result, err error) {
	if err = cmp.Or(g.authorizeRead(w, presented, id)); !errors.Is(err, errForeignBlob) {
		return nil, err
	}
	w.siteID = *w.caller.signed.BlobID
	if siteReference, err = g.checkSiteReference(w.clientContext, &w.caller, id, fetch.Requester{}, time.Now()); errors.Is(err, liveness.ErrNotFound) {
		return nil, errForeignBlob
	}
	return siteReference, err
}
