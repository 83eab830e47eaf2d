package gateway

import (
	"net/http"
	"net/url"
	"path"
	"strings"
)

// getCleanPath returns the escaped path of target without empty, "." and ".." segments, or "" if it has none.
func getCleanPath(target *url.URL) string {
	if !strings.Contains(target.Path, "//") && !strings.Contains(target.Path, "/.") {
		return ""
	}
	escaped := target.EscapedPath()
	cleaned := path.Clean(escaped)
	if strings.HasSuffix(escaped, "/") && cleaned != "/" {
		cleaned += "/"
	}
	if cleaned == escaped {
		return ""
	}
	return cleaned
}

// newRedirect answers with the escaped path that getPath returns. It replaces the redirects of http.ServeMux, which lack
// commonHeaders and escape the path twice.
func newRedirect(getPath func(*http.Request) string) operation {
	return operation{"other", func(w *responseWriter, r *http.Request) error {
		if r.Method == http.MethodOptions { // A browser follows no redirect of a preflight request.
			return handleOtherMethod(w, r, "DELETE, GET, HEAD, POST, PUT, OPTIONS")
		}
		location := getPath(r)
		if r.URL.RawQuery != "" {
			location += "?" + r.URL.RawQuery
		}
		w.Header().Set("Location", location)
		w.WriteHeader(http.StatusTemporaryRedirect)
		return nil
	}}
}

// addSiteRootRedirects adds, for each pattern of routes that ends with a site's path, the site's root without its slash.
func addSiteRootRedirects(routes map[string]map[string]operation) {
	redirect := newRedirect(func(r *http.Request) string { return r.URL.EscapedPath() + "/" })
	for _, pattern := range []string{sitePattern, signedSitePattern} {
		if routes[pattern] != nil {
			routes[strings.TrimSuffix(pattern, "/{path...}")] = map[string]operation{http.MethodGet: redirect}
		}
	}
}
