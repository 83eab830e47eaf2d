package gateway

import (
	"net/http"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	sitePattern       = "/v1/sites/{id}/{path...}"
	signedSitePattern = signedPathPrefix + "{token}/sites/{id}/{path...}"
)

var errNoSiteHost = &apiError{http.StatusNotFound, "unknown_route", "the site domain serves only the host names of sites"}

// sitePath has the wildcards of the pattern of a site's read. Those that the pattern lacks are empty.
type sitePath struct{ token, id, path string }

// ServeHTTP implements http.Handler.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	mux, handle := g.mux, (*Gateway).handleSiteRead
	if _, _, isInDomain := g.config.SiteDomain.ParseHost(r.Host); isInDomain {
		mux, handle = g.siteHostMux, (*Gateway).handleSiteHostRead
	}
	if target, isMatch := matchSignedSiteRead(r); isMatch {
		g.serveOperation(w, r, operation{"read", func(w *responseWriter, r *http.Request) error { return handle(g, w, r, target) }})
	} else if cleanPath := getCleanPath(r.URL); cleanPath != "" {
		g.serveOperation(w, r, newRedirect(func(*http.Request) string { return cleanPath }))
	} else {
		mux.ServeHTTP(w, r)
	}
}

// matchSignedSiteRead matches a GET of signedSitePattern whose path needs no cleaning, and leaves any other request to a
// mux. That would scan the token five times, for a tenth of a cached read: see journal/design/sites.md.
// It sets r.Pattern but no path value, since r.SetPathValue allocates a map.
func matchSignedSiteRead(r *http.Request) (target sitePath, isMatch bool) {
	tail, isSigned := strings.CutPrefix(r.URL.Path, signedPathPrefix)
	token, tail, _ := strings.Cut(tail, "/")
	tail, isSite := strings.CutPrefix(tail, "sites/")
	id, path, hasPath := strings.Cut(tail, "/")
	if !isSigned || !isSite || !hasPath || r.Method != http.MethodGet || r.URL.RawPath != "" ||
		strings.Contains(r.URL.Path, "//") || strings.Contains(r.URL.Path, "/.") {
		return sitePath{}, false
	}
	r.Pattern = signedSitePattern
	return sitePath{token, id, path}, true
}

// getSitePath returns the wildcards that a mux has matched.
func getSitePath(r *http.Request) sitePath {
	return sitePath{r.PathValue("token"), r.PathValue("id"), r.PathValue("path")}
}

// newSiteOperation adapts handle to a mux.
func newSiteOperation(handle func(*responseWriter, *http.Request, sitePath) error) operation {
	return operation{"read", func(w *responseWriter, r *http.Request) error { return handle(w, r, getSitePath(r)) }}
}

// newSiteHostMux serves the host names in Config.SiteDomain. Each has its site at the root, and at the site's signed path.
func (g *Gateway) newSiteHostMux() *http.ServeMux {
	read := newSiteOperation(g.handleSiteHostRead)
	return g.newMux(map[string]map[string]operation{"/{path...}": {http.MethodGet: read}, signedSitePattern: {http.MethodGet: read}})
}

func (g *Gateway) handleSiteHostRead(w *responseWriter, r *http.Request, target sitePath) error {
	id, isSite, _ := g.config.SiteDomain.ParseHost(r.Host)
	if !isSite {
		return errNoSiteHost
	}
	if target.id != "" {
		if pathID, _ := blob.ParseID(target.id); pathID != id {
			return errNoSiteFile
		}
	}
	return g.serveSiteFile(w, r, id, target, true)
}

// handleSiteRead serves GET and HEAD of sitePattern.
func (g *Gateway) handleSiteRead(w *responseWriter, r *http.Request, target sitePath) error {
	id, err := blob.ParseID(target.id)
	if err != nil {
		return newMalformedError("%v", err)
	}
	return g.serveSiteFile(w, r, id, target, false)
}
