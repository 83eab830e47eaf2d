package network

import (
	"fmt"
	"net/netip"
	"strings"
)

// FilterGroup drops what the router's processes with this group ID send to blocked addresses, except
// from TCP port exemptPort. It replaces the group's previous filter, and requires the nft program.
func (n *Network) FilterGroup(groupID int, blocked []netip.Addr, exemptPort uint16) error {
	var rules strings.Builder
	for _, address := range blocked {
		fmt.Fprintf(&rules, "meta skgid %d ip daddr %s tcp sport != %d drop\n", groupID, address, exemptPort)
	}
	chain := fmt.Sprintf("chain output { type filter hook output priority 0\n%s}", &rules)
	return replaceTable(n.namespace, fmt.Sprintf("ip group%d", groupID), chain)
}
