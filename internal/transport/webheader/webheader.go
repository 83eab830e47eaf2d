// Package webheader has the response headers that gateways and the S3 front end send to browsers and caches.
package webheader

import (
	"net/http"
	"strconv"
	"time"
)

const (
	// MaxSharedAge is how long a shared cache may serve content without asking again, and so the delay that it adds to a
	// deletion or a block.
	MaxSharedAge = 2 * time.Minute
	// PrivateCacheControl is the Cache-Control of private content.
	PrivateCacheControl = "private, no-store"
	// ExposedNames lists the standard headers that a script of another origin needs, and that Fetch hides by default.
	ExposedNames = "Accept-Ranges, Content-Disposition, Content-Range, ETag, Retry-After"
)

// NewIsolationHeaders returns the headers of every response. All owners share one origin, so the sandbox gives each
// document an origin of its own, and no scripts. Any page may embed a response, since no cookie authorizes one.
func NewIsolationHeaders() http.Header {
	return http.Header{
		"Content-Security-Policy":      {"sandbox"},
		"Cross-Origin-Resource-Policy": {"cross-origin"},
		"X-Content-Type-Options":       {"nosniff"},
	}
}

// FormatLifetimes returns the Cache-Control directives of public content. Shared caches get at most MaxSharedAge, and no
// grace period, which Varnish adds by default.
func FormatLifetimes(browserSeconds, sharedSeconds int64) string {
	return "max-age=" + strconv.FormatInt(browserSeconds, 10) +
		", s-maxage=" + strconv.FormatInt(min(sharedSeconds, int64(MaxSharedAge.Seconds())), 10) + ", stale-while-revalidate=0"
}
