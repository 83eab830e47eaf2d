package gateway

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

// evaluatePreconditions applies a read's conditional and Range headers (RFC 9110 section 13.2.2). status is 0, or
// replaces the response if the blob exists. Blobs have no modification date, so the conditions on one are ignored.
func evaluatePreconditions(r *http.Request, entityTag string) (status int, specs []fetch.Range) {
	if isFrameRequest(r) {
		return parseFrameRange(r)
	}
	specs, isValid := parseRange(r.Header.Get("Range"))
	switch {
	case r.Header["If-Match"] != nil && !matchEntityTag(r.Header["If-Match"], entityTag, false):
		return http.StatusPreconditionFailed, nil
	case matchEntityTag(r.Header["If-None-Match"], entityTag, true):
		return http.StatusNotModified, nil
	case r.Method != http.MethodGet || cmp.Or(r.Header.Get("If-Range"), entityTag) != entityTag:
		return 0, nil // Range is defined for GET only, and If-Range needs a strong match.
	case !isValid:
		return http.StatusRequestedRangeNotSatisfiable, nil
	}
	return 0, specs
}

// matchEntityTag reports whether the lists in values contain "*" or entityTag.
func matchEntityTag(values []string, entityTag string, allowWeak bool) bool {
	for _, value := range values {
		// Splitting may cut a foreign tag that contains a comma, but no piece of one has two quotes.
		for candidate := range strings.SplitSeq(value, ",") {
			candidate = strings.Trim(candidate, " \t")
			if value == "*" || candidate == entityTag || allowWeak && candidate == "W/"+entityTag {
				return true
			}
		}
	}
	return false
}
