package s3

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// signedPathKey is the local in which versitygw looks for the decoded path that the client has signed.
const signedPathKey = "original-uri-path"

// host is the meaning of a request's Host. Both fields are empty for an IP address and for one of Config.Domains.
type host struct {
	// bucket is set for a virtual-hosted request.
	bucket string
	// unknownName is set for a name outside Config.Domains. The request is in path style, unless checkHost refuses it.
	unknownName string
}

func normalizeHostName(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }

// parseHost uses the longest of the domains that match authority.
func parseHost(authority string, domains []string) host {
	name := normalizeHostName((&url.URL{Host: authority}).Hostname())
	if _, err := netip.ParseAddr(name); err == nil {
		return host{}
	}
	result := host{unknownName: name}
	for _, domain := range domains {
		if domain = normalizeHostName(domain); domain == name {
			return host{}
		} else if bucket, isBelow := strings.CutSuffix(name, "."+domain); isBelow && (result.bucket == "" || len(bucket) < len(result.bucket)) {
			result = host{bucket: bucket}
		}
	}
	return result
}

// routeByHost moves the bucket of a virtual-hosted request into its path. versitygw's own parser knows one domain, and
// matches it anywhere in the host.
func (r *request) routeByHost(domains []string) error {
	if path := r.Request().URI().PathOriginal(); len(path) > 0 && path[0] != '/' {
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	if r.host = parseHost(string(r.Request().URI().Host()), domains); r.host.bucket == "" {
		return nil
	} else if !utils.IsValidBucketName(r.host.bucket) {
		return s3err.GetBucketErr(s3err.ErrInvalidBucketName, r.host.bucket)
	}
	r.Locals(signedPathKey, r.getOriginalPath())
	path := string(r.Request().URI().PathOriginal())
	if path == "/" {
		path = ""
	}
	r.Path("/" + r.host.bucket + path)
	return nil
}

// removeBucketFromLocation corrects the first URL of the request's bucket in text. versitygw writes it in path style.
func (r *request) removeBucketFromLocation(text []byte) []byte {
	if r.host.bucket == "" {
		return text
	}
	root := r.Scheme() + "://" + r.Host() + "/"
	return bytes.Replace(text, []byte(root+r.host.bucket+"/"), []byte(root), 1)
}

// correctLocation corrects the object's URL in the response to a form or to a completion that is not streamed.
func (r *request) correctLocation() {
	response := r.Response()
	if r.host.bucket == "" || r.Method() != http.MethodPost || response.StatusCode() >= http.StatusMultipleChoices || response.IsBodyStream() {
		return
	}
	if location := response.Header.Peek("Location"); len(location) > 0 {
		response.Header.SetBytesV("Location", r.removeBucketFromLocation(location))
	}
	response.SetBody(r.removeBucketFromLocation(response.Body()))
}

// checkHost refuses a request that is probably virtual-hosted under an unknown domain, since the first segment of its key
// would be taken for its bucket. That is one whose host starts with the name of a bucket of the caller or of pathOwner.
// Buckets of other owners do not count, or anybody could disable a host name by creating a bucket.
func (b *backend) checkHost(ctx context.Context, pathOwner string) error {
	r := getRequest(ctx)
	if r.hostOwners == nil {
		owners := map[string]string{}
		for _, name := range listBucketPrefixes(r.host.unknownName) {
			bucket, err := b.Catalog.GetBucket(b.ctx, name)
			if err == nil {
				owners[bucket.Owner] = cmp.Or(owners[bucket.Owner], name)
			} else if getErrorCode(err) != "NoSuchBucket" {
				return err
			}
		}
		r.hostOwners = owners
	}
	return r.refuseHost(cmp.Or(r.hostOwners[getAccount(ctx).Access], r.hostOwners[pathOwner]))
}

// checkNewBucketHost also refuses the bucket that would make checkHost refuse all of the caller's requests to this host.
func (b *backend) checkNewBucketHost(ctx context.Context, name string) error {
	if r := getRequest(ctx); slices.Contains(listBucketPrefixes(r.host.unknownName), name) {
		return r.refuseHost(name)
	}
	return b.checkHost(ctx, "")
}

// refuseHost returns nil if bucketName is empty.
func (r *request) refuseHost(bucketName string) error {
	if bucketName == "" {
		return nil
	}
	return newError(http.StatusBadRequest, "InvalidRequest",
		"The host %s starts with the bucket name %s, and is not below a --domain of the server. "+
			"Use path style, or add the host name of the endpoint to --domain.", r.host.unknownName, bucketName)
}

// listBucketPrefixes returns the valid bucket names that precede a dot in hostName.
func listBucketPrefixes(hostName string) (names []string) {
	const maxBucketNameSize = 63
	for index := range min(len(hostName), maxBucketNameSize+1) {
		if hostName[index] == '.' && utils.IsValidBucketName(hostName[:index]) {
			names = append(names, hostName[:index])
		}
	}
	return names
}

// CheckDomain fails unless domain is a host name, as Config.Domains needs.
func CheckDomain(domain string) error {
	if !domainPattern.MatchString(domain) || parseHost(domain, nil).unknownName == "" {
		return errors.New("expected a host name such as s3.example.com, without a scheme, port or wildcard")
	}
	return nil
}

var domainPattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)
