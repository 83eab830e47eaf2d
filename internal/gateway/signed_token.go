package gateway

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/gateway/verifier"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	signedPathPrefix = "/v1/signed/"
	// maxReferenceSearchCount limits the concurrent calls of findReferenceOutsideS3, which hold all records of a blob.
	maxReferenceSearchCount = 4
	// encodedTokenPrefix is the base64 of the start of a JSON object.
	encodedTokenPrefix = "eyJ"
	redactedToken      = "-"
)

// signedRoutePrefixes start the patterns that also exist below signedPathPrefix.
var signedRoutePrefixes = []string{"/v1/blobs", "/v1/sites"}

var (
	errForeignBlob     = &apiError{http.StatusForbidden, "forbidden", "the claim blob limits the token to another blob"}
	errSignedReference = &apiError{http.StatusForbidden, "forbidden", "a signed token does not act on the references of S3"}

	encodedTokenPattern = regexp.MustCompile(encodedTokenPrefix + `[\w-]*\.[\w.-]*`)
	referrerPolicy      = []string{"no-referrer"}
)

// addSignedRoutes adds the signed form of each pattern that has one. Its handlers find the token by getCredentials.
func addSignedRoutes(routes map[string]map[string]operation) map[string]map[string]operation {
	for pattern, operations := range maps.Clone(routes) {
		for _, prefix := range signedRoutePrefixes {
			if strings.HasPrefix(pattern, prefix) {
				routes[signedPathPrefix+"{token}"+strings.TrimPrefix(pattern, "/v1")] = maps.Clone(operations)
			}
		}
	}
	return routes
}

// getLoggedPath returns the path of r without any token, also one that a mistake has put into another segment.
func getLoggedPath(r *http.Request) string {
	path := r.URL.Path
	if tail, isSigned := strings.CutPrefix(path, signedPathPrefix); isSigned {
		path = signedPathPrefix + redactedToken
		if index := strings.IndexByte(tail, '/'); index >= 0 {
			path += tail[index:]
		}
	}
	if strings.Contains(path, encodedTokenPrefix) {
		return encodedTokenPattern.ReplaceAllLiteralString(path, redactedToken)
	}
	return path
}

func (g *Gateway) verifySignedToken(ctx context.Context, presented credentials) (*verifier.Token, error) {
	sender := verifier.Sender{Address: httpserver.GetClientKey(presented.client), Connection: presented.connection}
	token, err := g.verifier.VerifyToken(ctx, presented.secret, sender)
	if err == nil {
		err = token.CheckTime(g.config.GetEarliestTime(), g.config.Now(), presented.gracePeriod)
	}
	return token, classifyTokenError(err)
}

// classifyTokenError returns the response for an error of the verifier, or nil for nil.
func classifyTokenError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, membership.ErrNoPolicy):
		return errNoPolicy
	case errors.Is(err, verifier.ErrUnknownTime):
		return newUnavailableError(err.Error())
	case errors.Is(err, verifier.ErrThrottled):
		return &apiError{errOverloaded.status, errOverloaded.Code, err.Error()}
	}
	return &apiError{errUnauthorized.status, errUnauthorized.Code, err.Error()}
}

// checkBlob returns an error if the claim blob excludes id.
func (c *caller) checkBlob(id blob.ID) error {
	if c.signed != nil && c.signed.BlobID != nil && *c.signed.BlobID != id {
		return errForeignBlob
	}
	return nil
}

// getMaxSize returns the size of the caller's largest upload.
func (c *caller) getMaxSize() int64 {
	if c.signed == nil || c.signed.MaxSize == nil {
		return blob.MaxSize
	}
	return *c.signed.MaxSize
}

// excludesS3 reports whether the private references of S3 give the caller no right. They do to a token that names the blob.
func (c *caller) excludesS3() bool { return c.signed != nil && c.signed.BlobID == nil }

// openRead is reader.Open for sender. The nodes decide per owner, so a result that rests on S3 may need another reference.
func (g *Gateway) openRead(ctx context.Context, reader *fetch.Reader, sender *caller) (liveness.Result, error) {
	result, err := reader.Open()
	switch record := &result.Record; {
	case err != nil || !sender.excludesS3() || !result.IsPrivate || !record.Reference.IsS3():
	case g.config.Upstream != nil:
		_, err = g.config.Upstream.RequestTicket(ctx, wire.TicketRequest{ID: record.ID, Token: []byte(sender.secret), ExcludesS3: true})
	default:
		err = g.findReferenceOutsideS3(ctx, record.ID, sender.Owner)
	}
	return result, err
}

// findReferenceOutsideS3 returns liveness.ErrNotFound unless owner may read id without the private references of S3.
func (g *Gateway) findReferenceOutsideS3(ctx context.Context, id blob.ID, owner string) error {
	ctx, cancel := context.WithTimeout(ctx, fetch.FirstByteTimeout)
	defer cancel()
	if g.referenceSearches.Acquire(ctx, 1) != nil {
		return errOverloaded
	}
	defer g.referenceSearches.Release(1)
	outcome := liveness.ErrNotFound
	if g.config.ListBlobReferences(ctx, g.config.GetCommittee(), id, func(record blob.Record, isDeleted bool) {
		if !isDeleted && record.IsLive(g.config.Now()) && record.IsVisibleTo(owner) && (!record.IsPrivate() || !record.Reference.IsS3()) {
			outcome = nil
		}
	}) != nil {
		return newUnavailableError("too few shards listed the blob's references")
	}
	return outcome
}

// checkStoredBlob applies the limits of a signed token to a reference that is added without content.
func (g *Gateway) checkStoredBlob(w *responseWriter, r *http.Request, id blob.ID) error {
	maxSize := w.caller.getMaxSize()
	if maxSize >= blob.MaxSize && !w.caller.excludesS3() {
		return nil
	}
	c := g.config.GetCommittee()
	if c == nil {
		return errNoCommittee
	}
	request := newReadRequest(w, id, c.Params)
	request.GetRanges = func(int64) []fetch.Range { return nil }
	reader := g.fetcher.NewReader(r.Context(), request)
	defer reader.Close()
	result, err := g.openRead(r.Context(), reader, &w.caller)
	if err == nil && result.Record.Size > maxSize {
		return &http.MaxBytesError{Limit: maxSize}
	}
	return err
}

// formatSignedCacheControl lets only the reader's own cache keep the response to a signed path, for at most
// maxSeconds and until its token expires.
func (g *Gateway) formatSignedCacheControl(token *verifier.Token, maxSeconds int64) string {
	seconds := min(maxSeconds, max(token.ExpiresAt.UnixMilli()-g.config.Now().UnixMilli(), 0)/1000)
	return "private, max-age=" + strconv.FormatInt(seconds, 10) + ", immutable"
}
