package config

import (
	"fmt"
	"net/netip"
	"strings"
)

// ParsePrefixes parses IP networks in CIDR notation. An address stands for itself.
func ParsePrefixes(texts []string) (prefixes []netip.Prefix, err error) {
	for _, text := range texts {
		prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
		if address, addressError := netip.ParseAddr(strings.TrimSpace(text)); addressError == nil {
			prefix, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("got %q, expected an IP address or a network such as 10.0.0.0/24", text)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}
