package gateway

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/gateway/verifier"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/site"
)

const (
	signedPathPrefix = "/v1/signed/"
	// encodedTokenPrefix is the base64 of the start of a JSON object.
	encodedTokenPrefix = "eyJ"
	redactedToken      = "-"
)

// signedRoutePrefixes start the patterns that also exist below signedPathPrefix.
var signedRoutePrefixes = []string{"/v1/blobs", "/v1/sites"}

var (
	errForeignBlob        = &apiError{http.StatusForbidden, "forbidden", "the claim blob limits the token to another blob"}
	errSignedReference    = &apiError{http.StatusForbidden, "forbidden", "a signed token does not act on the references of S3"}
	errUnlimitedPathToken = &apiError{http.StatusForbidden, "forbidden",
		"a token in the path needs the claim blob to read; send one without it in the Authorization header"}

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
		earliest, latest := g.config.GetTimeBounds()
		err = token.CheckTime(earliest, latest, presented.gracePeriod)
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

// isUnlimitedInPath reports whether the token is in a URL and names no blob. A URL is passed on, so such a token is a
// mistake, such as a misspelled claim, that would expose all the owner's blobs.
func (c *caller) isUnlimitedInPath() bool { return c.isInPath && c.signed.BlobID == nil }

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

// getAudience returns the class of references that allow the caller to read blob id. A token that names another blob
// reaches id only as a file of that site.
func (c *caller) getAudience(id blob.ID) blob.Audience {
	audience := blob.Audience{Owner: c.Owner}
	switch {
	case c.signed == nil:
	case c.signed.BlobID == nil:
		audience.Scope = blob.ScopeOutsideS3
	case *c.signed.BlobID == id:
		audience.Scope = blob.ScopeUnretained
	default:
		audience.Scope, audience.ReferenceName = blob.ScopeReference, site.GetReferenceName(*c.signed.BlobID)
	}
	return audience
}

// decideRead returns the decision on a read of id by the caller of w, and the start of its check. It fetches no content.
// minCheckTime is as in fetch.ReadRequest.
func (g *Gateway) decideRead(
	ctx context.Context, w *responseWriter, id blob.ID, minCheckTime time.Time,
) (result liveness.Result, checkTime time.Time, err error) {
	c := g.config.GetCommittee()
	if c == nil {
		return result, checkTime, errNoCommittee
	}
	request := newReadRequest(w, id, c.Params)
	request.ArrivalTime, request.MinCheckTime = time.Now(), minCheckTime
	request.GetRanges = func(int64) []fetch.Range { return nil }
	reader := g.fetcher.NewReader(ctx, request)
	defer reader.Close()
	result, err = reader.Open()
	return result, reader.GetCheckTime(), err
}

// checkStoredBlob applies the limits of a signed token to a reference that is added without content. The uploader accepts
// any reference of the owner, so a cached result would let the token revive a blob that has since left its scope.
func (g *Gateway) checkStoredBlob(w *responseWriter, r *http.Request, id blob.ID) error {
	if w.caller.signed == nil {
		return nil
	}
	result, _, err := g.decideRead(r.Context(), w, id, time.Now())
	if maxSize := w.caller.getMaxSize(); err == nil && result.Record.Size > maxSize {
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
