package s3

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/transport/webheader"
)

// maxDeltaSeconds replaces a greater lifetime (RFC 9111, section 1.2.2).
const maxDeltaSeconds = 1<<31 - 1

// keptDirectives cannot lengthen a lifetime. All others but max-age and s-maxage are dropped: nginx and Varnish apply
// stale-while-revalidate after s-maxage, and nginx finds a directive also inside the text of another.
var keptDirectives = []string{"immutable", "must-revalidate", "no-cache", "no-store", "no-transform", "private", "proxy-revalidate"}

// cachePolicy is what the Cache-Control and Expires of an object ask for.
type cachePolicy struct {
	// browserSeconds and sharedSeconds are -1 if the headers name no lifetime.
	browserSeconds, sharedSeconds int64
	directives                    []string
}

// parseCachePolicy takes an invalid lifetime for 0, and the first of several (RFC 9111, section 4.2.1).
func parseCachePolicy(cacheControl, expires string, now time.Time) cachePolicy {
	policy := cachePolicy{browserSeconds: -1, sharedSeconds: -1}
	for directive := range strings.SplitSeq(strings.ToLower(cacheControl), ",") {
		name, argument, _ := strings.Cut(directive, "=")
		switch name = strings.TrimSpace(name); {
		case name == "max-age" && policy.browserSeconds < 0:
			policy.browserSeconds = parseDeltaSeconds(argument)
		case name == "s-maxage" && policy.sharedSeconds < 0:
			policy.sharedSeconds = parseDeltaSeconds(argument)
		case slices.Contains(keptDirectives, name) && !slices.Contains(policy.directives, name):
			policy.directives = append(policy.directives, name)
		}
	}
	if policy.browserSeconds < 0 && expires != "" {
		expiry, _ := http.ParseTime(expires) // An invalid date is in the past.
		policy.browserSeconds = min(max(expiry.Unix()-now.Unix(), 0), maxDeltaSeconds)
	}
	if policy.sharedSeconds < 0 {
		policy.sharedSeconds = policy.browserSeconds
	}
	return policy
}

func parseDeltaSeconds(text string) int64 {
	seconds, err := strconv.ParseUint(strings.Trim(text, `" `+"\t"), 10, 31)
	if errors.Is(err, strconv.ErrRange) {
		return maxDeltaSeconds
	}
	return int64(seconds)
}

// formatPublic limits shared caches as a gateway does. Without a lifetime, browsers revalidate, since a key can change.
func (p cachePolicy) formatPublic() string {
	if slices.ContainsFunc(p.directives, func(name string) bool { return name == "private" || name == "no-store" || name == "no-cache" }) {
		p.sharedSeconds = 0
	} else if p.sharedSeconds < 0 {
		p.sharedSeconds = maxDeltaSeconds
	}
	return strings.Join(append([]string{webheader.FormatLifetimes(max(p.browserSeconds, 0), p.sharedSeconds)}, p.directives...), ", ")
}

// formatPrivate lets only the browser store the object, and only if its owner has named a lifetime.
func (p cachePolicy) formatPrivate() string {
	if p.browserSeconds < 0 {
		return webheader.PrivateCacheControl
	}
	others := slices.DeleteFunc(p.directives, func(name string) bool { return name == "private" })
	return strings.Join(append([]string{"private", "max-age=" + strconv.FormatInt(p.browserSeconds, 10)}, others...), ", ")
}
