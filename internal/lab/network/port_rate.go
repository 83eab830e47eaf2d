package network

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// sourcePortOffset is the position of the source port in an IPv4 packet without options.
const sourcePortOffset = 20

// LimitPorts caps at mbit Mbit/s what each of the router's listeners on ports sends to the router's other processes,
// until removeLimit is called. The caller must have called Isolate.
func (n *Network) LimitPorts(ports []uint16, mbit float64) (removeLimit func() error, _ error) {
	loopback, err := n.router.LinkByName("lo")
	if err != nil {
		return nil, err
	}
	linkIndex, root := loopback.Attrs().Index, netlink.MakeHandle(1, 0)
	shaper := netlink.NewHtb(netlink.QdiscAttrs{LinkIndex: linkIndex, Handle: root, Parent: netlink.HANDLE_ROOT})
	if err := n.router.QdiscAdd(shaper); err != nil {
		return nil, fmt.Errorf("add an HTB qdisc to the loopback interface: %w", err)
	}
	removeLimit = func() error { return n.router.QdiscDel(shaper) }
	for index, port := range ports {
		class := netlink.MakeHandle(1, uint16(index+1))
		err := errors.Join(
			n.router.ClassAdd(netlink.NewHtbClass(
				netlink.ClassAttrs{LinkIndex: linkIndex, Parent: root, Handle: class}, netlink.HtbClassAttrs{Rate: uint64(mbit * 1e6)})),
			n.router.FilterAdd(&netlink.U32{
				FilterAttrs: netlink.FilterAttrs{LinkIndex: linkIndex, Parent: root, Priority: 1, Protocol: unix.ETH_P_IP},
				ClassId:     class,
				Sel: &netlink.TcU32Sel{
					Flags: netlink.TC_U32_TERMINAL, Keys: []netlink.TcU32Key{{Mask: 0xffff << 16, Val: uint32(port) << 16, Off: sourcePortOffset}},
				},
			}))
		if err != nil {
			return nil, errors.Join(fmt.Errorf("limit port %d to %g Mbit/s: %w", port, mbit, err), removeLimit())
		}
	}
	return removeLimit, nil
}
