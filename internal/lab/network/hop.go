package network

import (
	"errors"
	"fmt"
	"os"

	"github.com/vishvananda/netlink"
)

// hopTable is the routing table of the packets that processes in the router's namespace send to hosts.
const hopTable = 100

// AddRouterHop sends those packets through a veth pair before they are routed to a host's downlink.
// Without it, the kernel charges a packet that waits in a downlink to the socket that sent it, so an
// uncapped gateway takes that queue for its own uplink's. Call it once, and only after Isolate.
func (n *Network) AddRouterHop() error {
	pair := &netlink.Veth{LinkAttrs: netlink.NewLinkAttrs(), PeerName: n.getLinkPrefix() + "in", PeerTxQLen: -1}
	pair.Name, pair.MTU = n.getLinkPrefix()+"out", n.Config.MTU
	if err := n.router.LinkAdd(pair); err != nil {
		return fmt.Errorf("add the router's hop: %w", err)
	}
	output, outputErr := n.router.LinkByName(pair.Name)
	input, inputErr := n.router.LinkByName(pair.PeerName)
	if err := errors.Join(outputErr, inputErr); err != nil {
		return err
	}
	address := n.Config.GetRouterAddress()
	nextHop := address.Prev()
	rule := netlink.NewRule()
	rule.IifName, rule.Table = "lo", hopTable
	return errors.Join(
		// The packets arrive with the router's own address as their source.
		os.WriteFile("/proc/sys/net/ipv4/conf/"+pair.PeerName+"/accept_local", []byte("1"), 0),
		os.WriteFile("/proc/sys/net/ipv4/conf/"+pair.PeerName+"/rp_filter", []byte("0"), 0),
		os.WriteFile("/proc/sys/net/ipv4/conf/all/rp_filter", []byte("0"), 0),
		n.router.LinkSetUp(input),
		configureInterface(n.router, output, address, input, nextHop),
		n.router.RouteAdd(&netlink.Route{Table: hopTable, LinkIndex: output.Attrs().Index, Gw: nextHop.AsSlice(), Src: address.AsSlice()}),
		n.router.RuleAdd(rule),
	)
}
