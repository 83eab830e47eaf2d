package s3

import (
	"bytes"
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"strings"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// signedPathKey is the local in which versitygw looks for the decoded path that the client has signed.
const signedPathKey = "original-uri-path"

func normalizeHostName(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }

// parseHost returns the bucket that authority names below the longest of domains that matches, or "" for path style. Any other
// name with a dot is not known, since it may be a bucket below another domain, and the start of its key would be taken for a bucket.
func parseHost(authority string, domains []string) (bucket string, isKnown bool) {
	name := normalizeHostName((&url.URL{Host: authority}).Hostname())
	if isIPAddress(name) {
		return "", true
	}
	for _, domain := range domains {
		if domain = normalizeHostName(domain); domain == name {
			return "", true
		} else if prefix, isBelow := strings.CutSuffix(name, "."+domain); isBelow && (bucket == "" || len(prefix) < len(bucket)) {
			bucket = prefix
		}
	}
	return bucket, bucket != "" || !strings.Contains(name, ".")
}

func isIPAddress(name string) bool {
	_, err := netip.ParseAddr(name)
	return err == nil
}

// routeByHost moves the bucket of a virtual-hosted request into its path. versitygw's own parser knows one domain, and
// matches it anywhere in the host.
func (r *request) routeByHost(domains []string) error {
	if path := r.Request().URI().PathOriginal(); len(path) > 0 && path[0] != '/' {
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	authority := string(r.Request().URI().Host())
	bucket, isKnown := parseHost(authority, domains)
	switch r.hostBucket = bucket; {
	case !isKnown && !r.isHealthCheck():
		return newError(http.StatusBadRequest, "InvalidRequest",
			"The host %.300q is neither a --domain of the server nor below one. Add the host name of the endpoint to --domain.", authority)
	case bucket == "":
		return nil
	case !utils.IsValidBucketName(bucket):
		return s3err.GetBucketErr(s3err.ErrInvalidBucketName, r.hostBucket)
	}
	r.Locals(signedPathKey, r.getOriginalPath())
	path := string(r.Request().URI().PathOriginal())
	if path == "/" {
		path = ""
	}
	r.Path("/" + r.hostBucket + path)
	return nil
}

// removeBucketFromLocation corrects the first URL of the request's bucket in text. versitygw writes it in path style.
func (r *request) removeBucketFromLocation(text []byte) []byte {
	if r.hostBucket == "" {
		return text
	}
	root := r.Scheme() + "://" + r.Host() + "/"
	return bytes.Replace(text, []byte(root+r.hostBucket+"/"), []byte(root), 1)
}

// correctLocation corrects the object's URL in the response to a form or to a completion that is not streamed.
func (r *request) correctLocation() {
	response := r.Response()
	if r.hostBucket == "" || r.Method() != http.MethodPost || response.StatusCode() >= http.StatusMultipleChoices || response.IsBodyStream() {
		return
	}
	if location := response.Header.Peek("Location"); len(location) > 0 {
		response.Header.SetBytesV("Location", r.removeBucketFromLocation(location))
	}
	response.SetBody(r.removeBucketFromLocation(response.Body()))
}

// CheckDomain fails unless domain is a host name, as Config.Domains needs.
func CheckDomain(domain string) error {
	if !domainPattern.MatchString(domain) || isIPAddress(normalizeHostName(domain)) {
		return errors.New("expected a host name such as s3.example.com, without a scheme, port or wildcard")
	}
	return nil
}

var domainPattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)
