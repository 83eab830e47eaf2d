package client

import (
	"fmt"
	"net/http"
)

// maxRedirectCount is the default limit of net/http.
const maxRedirectCount = 10

// restrictRedirects returns a copy of original that sends the token only to the origin of the first request.
// net/http also sends it to other ports, other schemes and subdomains.
func restrictRedirects(original *http.Client) *http.Client {
	restricted := *original
	restricted.CheckRedirect = func(next *http.Request, previous []*http.Request) error {
		from, to := previous[0].URL, next.URL
		if to.Host != from.Host || to.Scheme != from.Scheme && to.Scheme != "https" {
			next.Header.Del("Authorization")
		}
		if original.CheckRedirect != nil {
			return original.CheckRedirect(next, previous)
		}
		if len(previous) >= maxRedirectCount {
			return fmt.Errorf("stopped after %d redirects", maxRedirectCount)
		}
		return nil
	}
	return &restricted
}
