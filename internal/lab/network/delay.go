package network

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// A delay line's routing table is firstDelayTable plus its interface index.
	firstDelayTable = 1000
	// Both rule priorities precede that of the router's hop. Packets that leave a line match the first.
	delayedRulePriority, pathRulePriority = 100, 200
	// maxPacketBytes is the largest segmentation-offload packet, with its virtio header.
	maxPacketBytes = 1<<16 + 64
	// maxDelayedPackets is 100 ms of 3.6 Gbit/s in packets of 1,500 bytes. The kernel queues as many, and then drops.
	maxDelayedPackets = 30_000
	// spreadStepCount is the number of different delays on a path with a spread.
	spreadStepCount = 5
	// hostByteOffset is the offset of the last byte of the IPv4 destination, behind the virtio header.
	hostByteOffset = 10 + 19
)

// Path selects packets to hosts, and says how long they are delayed.
type Path struct {
	Source, Destination netip.Prefix
	Delay               time.Duration
	// Spread adds between none and all of itself to Delay, depending on the destination address.
	Spread time.Duration
}

// GetHostPrefix returns the addresses of Network.Hosts.
func (c Config) GetHostPrefix() netip.Prefix {
	return netip.PrefixFrom(c.GetHostAddress(0), 20).Masked()
}

// GetGatewayPrefix returns the addresses of Network.GatewayHosts.
func (c Config) GetGatewayPrefix() netip.Prefix {
	return netip.PrefixFrom(c.GetGatewayAddress(0), 22).Masked()
}

// GetRouterPrefix returns the router's address.
func (c Config) GetRouterPrefix() netip.Prefix { return netip.PrefixFrom(c.GetRouterAddress(), 32) }

// delayLine holds the packets of a path in this process, between the sender's uplink and the receiver's downlink. Unlike
// netem, which many kernels lack, it costs two copies of each packet.
type delayLine struct {
	router *netlink.Handle
	device *os.File
	rules  []*netlink.Rule
}

type delayedPacket struct {
	data     []byte
	sendTime time.Time
}

// AddDelayLine routes the packets of path through a TUN device, until RemoveDelayLines or Close. Call Isolate first.
func (n *Network) AddDelayLine(path Path) error {
	link := &netlink.Tuntap{
		LinkAttrs: netlink.NewLinkAttrs(), Mode: netlink.TUNTAP_MODE_TUN, Queues: 1, NonPersist: true,
		Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR,
	}
	if err := n.router.LinkAdd(link); err != nil {
		return fmt.Errorf("create the TUN device of a delay line: %w", err)
	}
	line := &delayLine{router: n.router, device: link.Fds[0]}
	n.delayLines = append(n.delayLines, line)
	table := firstDelayTable + link.Index
	err := errors.Join(
		enableOffloads(line.device),
		// Packets return with their original source, which may be the router's own address.
		os.WriteFile("/proc/sys/net/ipv4/conf/"+link.Name+"/accept_local", []byte("1"), 0),
		os.WriteFile("/proc/sys/net/ipv4/conf/"+link.Name+"/rp_filter", []byte("0"), 0),
		os.WriteFile("/proc/sys/net/ipv4/conf/all/rp_filter", []byte("0"), 0),
		n.router.LinkSetMTU(link, 65535), n.router.LinkSetTxQLen(link, maxDelayedPackets), n.router.LinkSetUp(link),
		n.router.RouteAdd(&netlink.Route{
			Table: table, LinkIndex: link.Index, Dst: convertPrefix(path.Destination), MTU: cmp.Or(n.Config.MTU, 1500),
		}))
	if err != nil {
		return fmt.Errorf("configure %s: %w", link.Name, err)
	}
	go line.receivePackets(path)
	delayedRule, pathRule := netlink.NewRule(), netlink.NewRule()
	delayedRule.Priority, delayedRule.IifName, delayedRule.Table = delayedRulePriority, link.Name, unix.RT_TABLE_MAIN
	pathRule.Priority, pathRule.Table = pathRulePriority, table
	pathRule.Src, pathRule.Dst = convertPrefix(path.Source), convertPrefix(path.Destination)
	for _, rule := range []*netlink.Rule{delayedRule, pathRule} {
		if err := n.router.RuleAdd(rule); err != nil {
			return fmt.Errorf("add a routing rule for %s: %w", link.Name, err)
		}
		line.rules = append(line.rules, rule)
	}
	return nil
}

// RemoveDelayLines drops the packets that the lines hold.
func (n *Network) RemoveDelayLines() {
	for _, line := range n.delayLines {
		line.close()
	}
	n.delayLines = nil
}

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), 32)}
}

// enableOffloads lets a packet of up to 64 KiB pass whole, and without a checksum.
func enableOffloads(device *os.File) error {
	raw, err := device.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.IoctlSetInt(int(descriptor), unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	})
	return errors.Join(controlErr, err)
}

func (l *delayLine) receivePackets(path Path) {
	queues := make([]chan delayedPacket, 1)
	if path.Spread > 0 {
		queues = make([]chan delayedPacket, spreadStepCount)
	}
	for step := range queues {
		queues[step] = make(chan delayedPacket, maxDelayedPackets)
		defer close(queues[step])
		go l.sendPackets(queues[step])
	}
	buffer := make([]byte, maxPacketBytes)
	for {
		size, err := l.device.Read(buffer)
		if err != nil {
			return
		}
		step := int(buffer[hostByteOffset]) % len(queues)
		delay := path.Delay + path.Spread*time.Duration(step)/(spreadStepCount-1)
		queues[step] <- delayedPacket{slices.Clone(buffer[:size]), time.Now().Add(delay)}
	}
}

func (l *delayLine) sendPackets(packets <-chan delayedPacket) {
	for packet := range packets {
		time.Sleep(time.Until(packet.sendTime))
		_, _ = l.device.Write(packet.data) // A failure is a lost packet.
	}
}

// close drops the packets that the line holds. Its goroutines end within one delay.
func (l *delayLine) close() {
	for _, rule := range slices.Backward(l.rules) {
		_ = l.router.RuleDel(rule) // A rule whose device is gone selects no route.
	}
	_ = l.device.Close()
}
