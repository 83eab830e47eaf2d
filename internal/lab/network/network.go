// Package network builds a star of Linux network namespaces with a kernel-shaped link per host.
//
// The caller's namespace is the router. Host namespaces have no name: only file descriptors and
// processes refer to them, so concurrent labs cannot collide, and the kernel removes them with their
// links when the last process exits, even after SIGKILL.
package network

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const (
	// MaxHostCount is the largest supported Config.HostCount.
	MaxHostCount = 4000
	// DefaultSubnet is the usual Config.Subnet.
	DefaultSubnet = 201
	// DefaultMinBurstBytes is four Ethernet frames.
	DefaultMinBurstBytes = 6056

	hostInterfaceName = "eth0"
)

// Config describes a network.
type Config struct {
	HostCount int
	// GatewayCount is the size of Network.GatewayHosts.
	GatewayCount int
	// Subnet is the second byte of all addresses, 10.Subnet.0.0/16. Networks with the same router
	// need different subnets.
	Subnet uint8
	// MTU is the largest IP packet. Zero means 1500.
	MTU int
	// MinBurstBytes is the smallest token bucket. Zero means DefaultMinBurstBytes.
	MinBurstBytes int
}

// Network is a router and its hosts. Its links start uncapped.
type Network struct {
	Config     Config
	namespace  netns.NsHandle
	router     *netlink.Handle
	lock       net.Listener
	delayLines []*delayLine
	Hosts      []*Host
	// GatewayHosts are further hosts, which the methods that act on all hosts leave out.
	GatewayHosts []*Host
}

// Host is one namespace behind one link.
type Host struct {
	Address netip.Addr

	network   *Network
	namespace netns.NsHandle
	handle    *netlink.Handle
	// The qdisc of uplink, in the host, caps what it sends; that of downlink, in the router, what it receives.
	uplink, downlink netlink.Link
}

// New creates the hosts and makes the caller's namespace their router. Call Isolate first, unless
// the hosts are to be published to other machines.
func New(config Config) (_ *Network, err error) {
	if config.HostCount < 0 || config.HostCount > MaxHostCount {
		return nil, fmt.Errorf("host count is %d, expected 0 to %d", config.HostCount, MaxHostCount)
	}
	if config.MinBurstBytes == 0 {
		config.MinBurstBytes = DefaultMinBurstBytes
	}
	n := &Network{Config: config, namespace: netns.None()}
	// The name of an abstract socket is unique within a network namespace, and is freed at any exit.
	if n.lock, err = net.Listen("unix", "@"+n.getLinkPrefix()); err != nil {
		return nil, fmt.Errorf("another lab uses subnet %d on this machine: %w", config.Subnet, err)
	}
	defer func() {
		if err != nil {
			n.Close()
		}
	}()
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0); err != nil {
		return nil, fmt.Errorf("enable forwarding: %w", err)
	}
	if n.router, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
		return nil, err
	}
	if err := n.deleteLinks(); err != nil {
		return nil, err
	}
	if n.namespace, err = netns.Get(); err != nil {
		return nil, err
	}
	for index := range config.HostCount {
		if err := n.addHost(&n.Hosts, index); err != nil {
			return nil, fmt.Errorf("create network host %d: %w", index, err)
		}
	}
	for index := range config.GatewayCount {
		if err := n.addHost(&n.GatewayHosts, MaxHostCount+index); err != nil {
			return nil, fmt.Errorf("create the network host of gateway %d: %w", index, err)
		}
	}
	return n, nil
}

// GetGatewayAddress returns the address of the gateway host with this index.
func (c Config) GetGatewayAddress(index int) netip.Addr {
	return c.GetHostAddress(MaxHostCount + index)
}

// AddClientAddresses gives the router further local addresses, from the subnet after the network's, and returns
// count of them. Call Isolate first.
func (n *Network) AddClientAddresses(count int) ([]netip.Addr, error) {
	address := netip.AddrFrom4([4]byte{10, n.Config.Subnet + 1, 0, 1})
	prefix := &netlink.Addr{IPNet: &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(16, 32)}}
	addresses := make([]netip.Addr, count)
	for index := range addresses {
		addresses[index], address = address, address.Next()
	}
	// On the loopback interface, the whole prefix is local.
	return addresses, n.router.AddrReplace(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1, Name: "lo"}}, prefix)
}

// GetHostAddress returns the address that the host with this index has in a network of this config.
func (c Config) GetHostAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, c.Subnet, byte(index / 250), byte(index%250 + 1)})
}

// GetRouterAddress returns the address at which hosts reach processes in the caller's namespace.
func (c Config) GetRouterAddress() netip.Addr {
	return netip.AddrFrom4([4]byte{10, c.Subnet, 255, 254})
}

// GetNamespacePath returns a path to the router's namespace, valid until Close.
func (n *Network) GetNamespacePath() string { return getNamespacePath(n.namespace) }

// GetNamespacePath returns a path to the host's namespace, valid until the network is closed.
func (h *Host) GetNamespacePath() string { return getNamespacePath(h.namespace) }

// Close releases the namespaces. Each disappears, with its link, once its processes have exited.
func (n *Network) Close() {
	n.RemoveDelayLines()
	for _, host := range slices.Concat(n.Hosts, n.GatewayHosts) {
		if host.handle != nil {
			host.handle.Close()
		}
		_ = host.namespace.Close()
	}
	if n.router != nil {
		n.router.Close()
	}
	_ = n.namespace.Close()
	_ = n.lock.Close()
}

func (n *Network) getLinkPrefix() string { return fmt.Sprintf("gimbal%d-", n.Config.Subnet) }

// deleteLinks removes this subnet's links from the router. Sockets with unsent data keep a host's
// namespace, and so its link, for minutes after its processes have exited.
func (n *Network) deleteLinks() error {
	links, err := n.router.LinkList()
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return err
	}
	for _, link := range links {
		if link.Type() == "veth" && strings.HasPrefix(link.Attrs().Name, n.getLinkPrefix()) {
			if err := n.router.LinkDel(link); err != nil && !errors.Is(err, unix.ENODEV) {
				return fmt.Errorf("delete link %s: %w", link.Attrs().Name, err)
			}
		}
	}
	return nil
}

// DialContext connects from inside the host. A connection to the host's own address bypasses the
// link, which lets a monitor read metrics without adding traffic. The address must be numeric.
func (h *Host) DialContext(ctx context.Context, protocol, address string) (connection net.Conn, err error) {
	err = runInNamespace(h.namespace, func() error {
		connection, err = new(net.Dialer).DialContext(ctx, protocol, address)
		return err
	})
	return connection, err
}

// Listen opens a TCP listener inside the host.
func (h *Host) Listen(address string) (listener net.Listener, err error) {
	err = runInNamespace(h.namespace, func() error {
		listener, err = net.Listen("tcp", address)
		return err
	})
	return listener, err
}

func (n *Network) addHost(hosts *[]*Host, index int) error {
	host := &Host{Address: n.Config.GetHostAddress(index), network: n, namespace: netns.None()}
	*hosts = append(*hosts, host)
	if err := runInNamespace(n.namespace, host.createNamespace); err != nil {
		return err
	}
	pair := &netlink.Veth{
		LinkAttrs:     netlink.NewLinkAttrs(),
		PeerName:      hostInterfaceName,
		PeerNamespace: netlink.NsFd(host.namespace),
		PeerTxQLen:    -1,
	}
	pair.Name, pair.MTU = n.getLinkPrefix()+strconv.Itoa(index), n.Config.MTU
	pair.NumTxQueues, pair.NumRxQueues = 1, 1
	err := n.router.LinkAdd(pair)
	if err != nil {
		return err
	}
	if host.downlink, err = n.router.LinkByName(pair.Name); err != nil {
		return err
	}
	if host.uplink, err = host.handle.LinkByName(hostInterfaceName); err != nil {
		return err
	}
	routerAddress := n.Config.GetRouterAddress()
	return errors.Join(host.SetRate(0),
		configureInterface(n.router, host.downlink, routerAddress, host.uplink, host.Address),
		configureInterface(host.handle, host.uplink, host.Address, host.downlink, routerAddress),
		host.handle.RouteAdd(&netlink.Route{Gw: routerAddress.AsSlice()}))
}

// createNamespace moves the calling thread into a new namespace and keeps handles to it.
func (h *Host) createNamespace() (err error) {
	if h.namespace, err = netns.New(); err != nil {
		return err
	}
	err = os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if h.handle, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
		return err
	}
	return h.handle.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}})
}

// configureInterface sets up one end of a point-to-point link. The neighbour entry is permanent
// because all namespaces share one ARP table, limited to 1,024 dynamic entries by default.
func configureInterface(handle *netlink.Handle, link netlink.Link, address netip.Addr, peerLink netlink.Link, peerAddress netip.Addr) error {
	return errors.Join(
		handle.AddrAdd(link, &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice()), Peer: netlink.NewIPNet(peerAddress.AsSlice())}),
		handle.LinkSetUp(link),
		handle.NeighAdd(&netlink.Neigh{
			LinkIndex:    link.Attrs().Index,
			State:        netlink.NUD_PERMANENT,
			IP:           peerAddress.AsSlice(),
			HardwareAddr: peerLink.Attrs().HardwareAddr,
		}),
	)
}
