package chaos

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// firstFillPort is where the first gateway serves its cache to the others.
const firstFillPort = 6900

func getFillAddress(gateway identity.Peer) netip.AddrPort {
	router := network.Config{Subnet: network.DefaultSubnet}.GetRouterAddress()
	return netip.AddrPortFrom(router, uint16(firstFillPort+getProcessIndex(gateway)))
}

// newCutKind returns the fault of a firewall between one process of role and all others of peerRole. It
// stops the connections that the process opens if isOutgoing, and otherwise those that it accepts.
func newCutKind(name string, role, peerRole identity.Role, isOutgoing bool) faultKind {
	inject := func(s *scheduler, p testbed.Process) error {
		sources := slices.DeleteFunc(slices.Clone(s.lab.Processes), func(other testbed.Process) bool {
			return other.Peer.Role != peerRole || other.Peer == p.Peer
		})
		targets := []testbed.Process{p}
		if isOutgoing {
			sources, targets = targets, sources
		}
		return s.setFirewall(p.Peer.ID, sources, targets)
	}
	heal := func(s *scheduler, p testbed.Process) error { return s.setFirewall(p.Peer.ID, nil, nil) }
	return faultKind{name, role, false, inject, heal}
}

// newPartitionKind returns the fault that stops every connection between a process and the others for which isUnreachable is true.
func newPartitionKind(name string, role identity.Role, isUnreachable func(testbed.Process) bool) faultKind {
	setFirewalls := func(s *scheduler, p testbed.Process, others []testbed.Process) error {
		return errors.Join(s.setFirewall(p.Peer.ID, others, []testbed.Process{p}), s.setFirewall(p.Peer.ID+"-outgoing", []testbed.Process{p}, others))
	}
	inject := func(s *scheduler, p testbed.Process) error {
		return setFirewalls(s, p, slices.DeleteFunc(slices.Clone(s.lab.Processes), func(other testbed.Process) bool {
			return other.Peer == p.Peer || !isUnreachable(other)
		}))
	}
	return faultKind{name, role, false, inject, func(s *scheduler, p testbed.Process) error { return setFirewalls(s, p, nil) }}
}

// setFirewall replaces the firewall of this name with one that stops the connections from sources to targets.
func (s *scheduler) setFirewall(name string, sources, targets []testbed.Process) error {
	var dialers []network.Dialer
	for _, source := range sources {
		dialers = append(dialers, getDialer(source))
	}
	var listeners []netip.AddrPort
	for _, target := range targets {
		listeners = append(listeners, s.getListeners(target.Peer)...)
	}
	return s.lab.Network.SetFirewall(name, dialers, listeners)
}

func getDialer(p testbed.Process) network.Dialer {
	if p.Peer.Role == identity.RoleNode {
		return network.Dialer{Address: p.Host.Address}
	}
	return network.Dialer{GroupID: getGroupID(p.Peer)}
}

// getListeners returns the addresses at which other processes of the cluster reach peer.
func (s *scheduler) getListeners(peer identity.Peer) []netip.AddrPort {
	switch index, spec := getProcessIndex(peer), s.lab.Cluster.Spec; peer.Role {
	case identity.RoleGateway:
		return []netip.AddrPort{getFillAddress(peer)}
	case identity.RoleEdge:
		return nil
	case identity.RoleController:
		controller := spec.Controllers[index]
		return []netip.AddrPort{netip.MustParseAddrPort(controller.Address), netip.MustParseAddrPort(controller.PeerAddress)}
	default:
		return []netip.AddrPort{netip.MustParseAddrPort(spec.Nodes[index].Address)}
	}
}
