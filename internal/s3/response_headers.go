package s3

import (
	"cmp"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/middlewares"

	"github.com/vanterra/gimbal/internal/transport/webheader"
)

const (
	allowOriginHeader   = "Access-Control-Allow-Origin"
	exposeHeadersHeader = "Access-Control-Expose-Headers"
	exposedNames        = webheader.ExposedNames + ", X-Amz-Request-Id, " + blobIDHeader
)

var isolationHeaders = webheader.NewIsolationHeaders()

// mediaTypePattern matches the types for which a browser generates a page with a player. It excludes a list of types, of
// which a browser takes the last, and the suffix +xml.
var mediaTypePattern = regexp.MustCompile(
	`(?i)^((audio|video)/[\w.-]+|application/(ogg|x-mpegurl|vnd\.apple\.mpegurl))\s*(;([^,"]|"[^"\\]*")*)?$`)

// setDefaultHeaders precedes the handler, so that the response to a panic has them too.
func (r *request) setDefaultHeaders() {
	for name, values := range isolationHeaders {
		r.Set(name, values[0])
	}
	r.Set("Cache-Control", "no-store")
}

// finishHeaders adds what browsers and caches need to the response that versitygw has built.
func (b *backend) finishHeaders(r *request) {
	header := &r.Response().Header
	switch status := header.StatusCode(); {
	case status == http.StatusServiceUnavailable:
		r.Set("Retry-After", "1")
	case status == http.StatusMethodNotAllowed && len(header.Peek("Allow")) == 0:
		r.Set("Allow", r.listAllowedMethods())
	case r.servedObject == nil:
	case status == http.StatusRequestedRangeNotSatisfiable:
		r.Set("Content-Range", "bytes */"+strconv.FormatInt(r.servedObject.Size, 10))
	case status < http.StatusBadRequest:
		b.setObjectHeaders(r)
	}
	if len(header.Peek(allowOriginHeader)) > 0 {
		names := strings.TrimPrefix(string(header.Peek(exposeHeadersHeader))+", "+exposedNames, ", ")
		header.Del(exposeHeadersHeader)
		r.Set(exposeHeadersHeader, names)
	}
	r.correctLocation()
}

func (r *request) listAllowedMethods() string {
	if r.getOriginalPath() == "/" {
		return "GET, OPTIONS"
	}
	return "DELETE, GET, HEAD, OPTIONS, POST, PUT"
}

// setObjectHeaders completes a 200, 206 or 304. A cache copies the headers of a 304 to its stored response.
func (b *backend) setObjectHeaders(r *request) {
	header := &r.Response().Header
	getHeader := func(name string) string {
		return cmp.Or(r.Query("response-"+name), string(r.servedObject.Headers[name]))
	}
	if mediaTypePattern.MatchString(getHeader("content-type")) {
		// The player requests the URL again, which fails the CORS check from an opaque origin. Scripts stay disabled.
		r.Set("Content-Security-Policy", "sandbox allow-same-origin")
	}
	// A response without CORS headers also depends on Origin (Fetch, "CORS protocol and HTTP caches").
	cacheControl, vary := getHeader("cache-control"), middlewares.VaryHdr
	if len(b.Domains) > 0 {
		vary += ", Host" // The default cache key of nginx lacks it.
	}
	switch policy := parseCachePolicy(cacheControl, getHeader("expires"), time.Now()); {
	case r.Get("Authorization") != "":
		// S3 tools copy Cache-Control as metadata, so they get the object's own, or none. nginx stores a response in spite
		// of Authorization. These two headers prevent that, whatever Cache-Control says.
		vary = "*"
		r.Set("CDN-Cache-Control", "no-store")
	case r.servedObject.IsPublic:
		cacheControl = policy.formatPublic()
	default:
		cacheControl = policy.formatPrivate()
	}
	header.Del("Vary")
	r.Set("Vary", vary)
	if header.Del("Cache-Control"); cacheControl != "" {
		r.Set("Cache-Control", cacheControl)
	}
}

// allowOriginOfRefusal lets a script read a refusal that precedes versitygw's CORS check, instead of a network error.
func (b *backend) allowOriginOfRefusal(r *request, status int) {
	if r.Get("Origin") == "" || r.Method() == http.MethodOptions {
		return
	} else if status == http.StatusServiceUnavailable { // It discloses nothing, and must not add a query to the overload.
		r.Set(allowOriginHeader, "*")
		return
	}
	// The result is an error in the request's CORS headers, which the refusal outranks.
	_ = middlewares.ApplyBucketCORS(b, func(fiber.Ctx) (string, error) {
		name, _, _ := strings.Cut(strings.TrimPrefix(r.getOriginalPath(), "/"), "/")
		return name, nil
	}, "")(r.Ctx)
}
