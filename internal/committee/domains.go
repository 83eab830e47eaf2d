package committee

import (
	"net"
	"net/netip"
	"strings"
)

// The levels of failure domains.
const (
	HostLevel = iota
	ZoneLevel
	LevelCount
)

// Domains holds the index of a member's failure domain at each level. No index occurs at two levels.
type Domains [LevelCount]int

// GetHost returns the name of the member's machine: Host, or else the IP address or host name in Address.
func (m Member) GetHost() string {
	if m.Host != "" {
		return m.Host
	}
	name, _, err := net.SplitHostPort(m.Address)
	if err != nil {
		return string(m.ID)
	}
	if address, err := netip.ParseAddr(name); err == nil {
		return address.Unmap().String()
	}
	return strings.ToLower(strings.TrimSuffix(name, "."))
}

// IndexDomains returns the domains of each member, and the number of domains.
func IndexDomains(members []Member) (memberDomains []Domains, domainCount int) {
	indexes := map[[2]string]int{}
	getIndex := func(key [2]string) int {
		if _, found := indexes[key]; !found {
			indexes[key] = len(indexes)
		}
		return indexes[key]
	}
	for _, member := range members {
		// A host without a zone is its own.
		host := [2]string{"host", member.GetHost()}
		zone := [2]string{"zone", member.Zone}
		if member.Zone == "" {
			zone = [2]string{"unzoned", host[1]}
		}
		memberDomains = append(memberDomains, Domains{HostLevel: getIndex(host), ZoneLevel: getIndex(zone)})
	}
	return memberDomains, len(indexes)
}
