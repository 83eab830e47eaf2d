package site

import (
	"encoding/base32"
	"fmt"
	"regexp"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
)

// labelEncoding gives an ID 52 characters. Its 64 hexadecimal digits exceed the 63 of a DNS label.
var labelEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Domain is the lower-case parent of the sites' host names.
type Domain string

// UnmarshalText accepts a host name in either case, or empty text for no domain.
func (d *Domain) UnmarshalText(text []byte) error {
	name := strings.ToLower(strings.TrimSuffix(string(text), "."))
	if isValid, _ := regexp.MatchString(`^([a-z0-9-]{1,63}\.)*[a-z][a-z0-9-]{0,62}$`, name); !isValid && len(text) > 0 {
		return fmt.Errorf("the site domain is %q, expected a host name such as example-sites.com, without a scheme, wildcard or port", text)
	}
	*d = Domain(name)
	return nil
}

// FormatHost returns the host name of the site id.
func (d Domain) FormatHost(id blob.ID) string {
	return labelEncoding.EncodeToString(id[:]) + "." + string(d)
}

// ParseHost takes the value of a Host header. isInDomain means that it names d or a subdomain, and isSite that it names the site id.
func (d Domain) ParseHost(host string) (id blob.ID, isSite, isInDomain bool) {
	if d == "" {
		return id, false, false
	}
	name, _, _ := strings.Cut(host, ":")
	prefix, hasSuffix := strings.CutSuffix(strings.ToLower(strings.TrimSuffix(name, ".")), string(d))
	label, isSubdomain := strings.CutSuffix(prefix, ".")
	if !hasSuffix || !isSubdomain {
		return id, false, hasSuffix && prefix == ""
	}
	// The last character has four unused bits, which must be zero, so that a site has one origin.
	if len(label) == labelEncoding.EncodedLen(len(id)) && strings.ContainsAny(label[len(label)-1:], "aq") {
		count, err := labelEncoding.Decode(id[:], []byte(label))
		isSite = err == nil && count == len(id)
	}
	return id, isSite, true
}
