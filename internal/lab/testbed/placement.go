package testbed

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// A process listens on its role's first port plus its index among those on the same machine.
const (
	firstControllerPort        = 7000
	firstPeerPort              = 7010
	firstControllerMetricsPort = 7020
	firstGatewayPort           = 8000
	firstEdgePort              = 7100
	firstEdgeMetricsPort       = 7500
	firstGatewayMetricsPort    = 9000
	firstNodePort              = 10000
	// nodeMetricsPort is the same for all nodes, since each has its own namespace.
	nodeMetricsPort = 9100
	// barrierPort is that of the first machine's lab.
	barrierPort = 7030
)

// The parts that a machine can play. Controllers and edges run on the first machine, with or without partController.
const (
	partController = "controller"
	partNode       = "node"
	partGateway    = "gateway"
	partLoad       = "load"
)

// Placement distributes a lab over machines. The zero value is one machine, isolated from any network.
type Placement struct {
	addresses []netip.Addr
	// machinesByPart holds indexes into addresses.
	machinesByPart map[string][]int
	localIndex     int
}

// ParsePlacement reads entries of the form HOST or HOST=PART+PART, where a part is node, gateway or load; HOST alone
// plays all three. The first entry may be HOST=controller, which plays none.
// localIndex is this machine's position among the entries.
func ParsePlacement(ctx context.Context, entries []string, localIndex int) (Placement, error) {
	if localIndex < 0 || localIndex >= max(len(entries), 1) {
		return Placement{}, fmt.Errorf("host index is %d, but there are %d hosts", localIndex, len(entries))
	}
	if len(entries) == 0 {
		return Placement{}, nil
	}
	allParts := []string{partNode, partGateway, partLoad}
	p := Placement{machinesByPart: map[string][]int{}, localIndex: localIndex}
	for index, entry := range entries {
		name, partList, hasParts := strings.Cut(entry, "=")
		parts := allParts
		if hasParts {
			parts = strings.Split(partList, "+")
		}
		for _, part := range parts {
			if part == partController && index == 0 {
				continue
			}
			if !slices.Contains(allParts, part) || slices.Contains(p.machinesByPart[part], index) {
				return Placement{}, fmt.Errorf("host %q has the part %q, expected each of %q at most once", name, part, allParts)
			}
			p.machinesByPart[part] = append(p.machinesByPart[part], index)
		}
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
		if err != nil {
			return Placement{}, err
		}
		address := addresses[0].Unmap()
		if address.IsLoopback() || slices.Contains(p.addresses, address) {
			return Placement{}, fmt.Errorf("host %q has the address %s, expected one that is distinct and not loopback", name, address)
		}
		p.addresses = append(p.addresses, address)
	}
	for _, part := range allParts {
		if len(p.machinesByPart[part]) == 0 {
			return Placement{}, fmt.Errorf("no host has the part %q", part)
		}
	}
	return p, nil
}

// IsDistributed reports whether the lab uses the machines' own network.
func (p Placement) IsDistributed() bool { return len(p.addresses) > 0 }

// GetPosition returns this machine's index and the number of machines.
func (p Placement) GetPosition() (index, count int) { return p.localIndex, max(len(p.addresses), 1) }

// GetBarrierAddress returns the address at which the machines of a distributed lab agree on the start time.
func (p Placement) GetBarrierAddress() netip.AddrPort {
	return netip.AddrPortFrom(p.addresses[0], barrierPort)
}

// GetGeneratorPosition returns this machine's index among the load generators, or -1, and their number.
func (p Placement) GetGeneratorPosition() (index, count int) { return p.getPartPosition(partLoad) }

// GetUploaderPosition is the same among the machines that store the corpus. Those run the gateways, whose metrics pace the upload.
func (p Placement) GetUploaderPosition() (index, count int) { return p.getPartPosition(partGateway) }

func (p Placement) getPartPosition(part string) (index, count int) {
	if !p.IsDistributed() {
		return 0, 1
	}
	return slices.Index(p.machinesByPart[part], p.localIndex), len(p.machinesByPart[part])
}

// GetNodeMachine returns the position, among the machines that run nodes, of the one with the node of this index, and
// their number. On a single machine, each node counts as a machine.
func (p Placement) GetNodeMachine(nodeIndex, nodeCount int) (position, count int) {
	count = cmp.Or(len(p.machinesByPart[partNode]), nodeCount)
	return nodeIndex % count, count
}

// locateProcess returns the machine of the process with this index in its role, and its index on that machine.
// Processes are assigned round-robin, so that each machine gets its share of the standby nodes.
func (p Placement) locateProcess(role identity.Role, index int) (machine, localIndex int) {
	if !p.IsDistributed() || role == identity.RoleController || role == identity.RoleEdge {
		return 0, index
	}
	machines := p.machinesByPart[role.String()]
	return machines[index%len(machines)], index / len(machines)
}

// assignAddresses fills in spec. A node's advertised address is that of its machine, which translates
// it; on a single machine, it is the address of the node's namespace.
func (p Placement) assignAddresses(spec cluster.Spec, config network.Config) {
	loopback := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	counts := map[identity.Role]int{}
	for role, process := range spec.All() {
		machine, localIndex := p.locateProcess(role, counts[role])
		counts[role]++
		formatAddress := func(address netip.Addr, firstPort int) string {
			return netip.AddrPortFrom(address, uint16(firstPort+localIndex)).String()
		}
		machineAddress := config.GetRouterAddress()
		if p.IsDistributed() {
			machineAddress = p.addresses[machine]
		}
		switch role {
		case identity.RoleController:
			process.Address = formatAddress(machineAddress, firstControllerPort)
			process.PeerAddress = formatAddress(machineAddress, firstPeerPort)
			process.MetricsListen = formatAddress(loopback, firstControllerMetricsPort)
		case identity.RoleEdge:
			process.Address = formatAddress(machineAddress, firstEdgePort)
			process.MetricsListen = formatAddress(loopback, firstEdgeMetricsPort)
			if hostIndex := len(spec.Gateways) + localIndex; hostIndex < config.GatewayCount {
				process.Address = formatAddress(config.GetGatewayAddress(hostIndex), firstEdgePort)
				process.MetricsListen = formatAddress(config.GetGatewayAddress(hostIndex), firstEdgeMetricsPort)
			}
		case identity.RoleGateway:
			process.Address = formatAddress(machineAddress, firstGatewayPort)
			process.MetricsListen = formatAddress(loopback, firstGatewayMetricsPort)
			if config.GatewayCount > 0 {
				process.Address = formatAddress(config.GetGatewayAddress(localIndex), firstGatewayPort)
				process.MetricsListen = formatAddress(config.GetGatewayAddress(localIndex), firstGatewayMetricsPort)
			}
		default:
			hostAddress := config.GetHostAddress(localIndex)
			process.Address = formatAddress(hostAddress, firstNodePort)
			process.MetricsListen = netip.AddrPortFrom(hostAddress, nodeMetricsPort).String()
			if p.IsDistributed() {
				process.Listen, process.Address = process.Address, formatAddress(machineAddress, firstNodePort)
			}
		}
	}
}
