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

// ServeHTTP implements http.Handler.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	mux, handle := g.mux, (*Gateway).handleSiteRead
	if _, _, isInDomain := g.config.SiteDomain.ParseHost(r.Host); isInDomain {
		mux, handle = g.siteHostMux, (*Gateway).handleSiteHostRead
	}
	if matchSignedSiteRead(r) {
		g.serveOperation(w, r, operation{"read", func(w *responseWriter, r *http.Request) error { return handle(g, w, r) }})
	} else {
		mux.ServeHTTP(w, r)
	}
}

// matchSignedSiteRead sets the path values of a GET of signedSitePattern whose path needs no cleaning, and leaves any other
// request to a mux. That would scan the token five times, for a tenth of a cached read: see journal/design/sites.md.
func matchSignedSiteRead(r *http.Request) (isMatch bool) {
	tail, isSigned := strings.CutPrefix(r.URL.Path, signedPathPrefix)
	token, tail, _ := strings.Cut(tail, "/")
	tail, isSite := strings.CutPrefix(tail, "sites/")
	id, path, hasPath := strings.Cut(tail, "/")
	if !isSigned || !isSite || !hasPath || r.Method != http.MethodGet || r.URL.RawPath != "" ||
		strings.Contains(r.URL.Path, "//") || strings.Contains(r.URL.Path, "/.") {
		return false
	}
	r.Pattern = signedSitePattern
	r.SetPathValue("token", token)
	r.SetPathValue("id", id)
	r.SetPathValue("path", path)
	return true
}

// newSiteHostMux serves the host names in Config.SiteDomain. Each has its site at the root, and at the site's signed path.
func (g *Gateway) newSiteHostMux() *http.ServeMux {
	read := operation{"read", g.handleSiteHostRead}
	return g.newMux(map[string]map[string]operation{"/{path...}": {http.MethodGet: read}, signedSitePattern: {http.MethodGet: read}})
}

func (g *Gateway) handleSiteHostRead(w *responseWriter, r *http.Request) error {
	id, isSite, _ := g.config.SiteDomain.ParseHost(r.Host)
	if !isSite {
		return errNoSiteHost
	}
	if text := r.PathValue("id"); text != "" {
		if pathID, _ := blob.ParseID(text); pathID != id {
			return errNoSiteFile
		}
	}
	return g.serveSiteFile(w, r, id, true)
}

// handleSiteRead serves GET and HEAD of sitePattern.
func (g *Gateway) handleSiteRead(w *responseWriter, r *http.Request) error {
	id, err := parseBlobID(r)
	if err != nil {
		return err
	}
	return g.serveSiteFile(w, r, id, false)
}
