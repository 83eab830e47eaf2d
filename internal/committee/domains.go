package committee

// The levels of failure domains.
const (
	HostLevel = iota
	ZoneLevel
	LevelCount
)

// Domains holds the index of a member's failure domain at each level. No index occurs at two levels.
type Domains [LevelCount]int

// IndexDomains returns the domains of each member, and the number of domains.
func IndexDomains(members []Member) (memberDomains []Domains, domainCount int) {
	indexes := map[[3]string]int{}
	getIndex := func(key [3]string) int {
		if _, found := indexes[key]; !found {
			indexes[key] = len(indexes)
		}
		return indexes[key]
	}
	for _, member := range members {
		// A member without a host is its own, and a host without a zone is its own.
		host := [3]string{"host", member.Host}
		if member.Host == "" {
			host[2] = string(member.ID)
		}
		zone := [3]string{"zone", member.Zone}
		if member.Zone == "" {
			zone = [3]string{"unzoned", host[1], host[2]}
		}
		memberDomains = append(memberDomains, Domains{HostLevel: getIndex(host), ZoneLevel: getIndex(zone)})
	}
	return memberDomains, len(indexes)
}
