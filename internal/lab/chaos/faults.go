package chaos

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/lab/faultnode"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const slowUplinkMbit = 0.5

// faultKind is one way in which a process fails.
type faultKind struct {
	name string
	role identity.Role
	// losesData keeps the node's shards failed after heal, until the status shows them repaired.
	losesData    bool
	inject, heal func(*scheduler, testbed.Process) error
}

var faultKinds = []faultKind{
	{"kill", identity.RoleNode, false, killProcess, startProcess},
	{"pause", identity.RoleNode, false, pauseProcess, resumeProcess},
	{"partition", identity.RoleNode, false, partitionNode, reconnectNode},
	{"slow_uplink", identity.RoleNode, false, slowUplink, restoreUplink},
	newSwitchedKind(faultnode.FlippedBits),
	newSwitchedKind(faultnode.FalseAbsence),
	newSwitchedKind(faultnode.StaleIndex),
	newSwitchedKind(faultnode.WrongMetadata),
	newSwitchedKind(faultnode.FullDisk),
	newSwitchedKind(faultnode.FailedDisk),
	newSwitchedKind(faultnode.HungDisk),
	newCutKind("cut_from_gateways", identity.RoleNode, identity.RoleGateway, false),
	newCutKind("cut_from_nodes", identity.RoleNode, identity.RoleNode, false),
	newCutKind("cut_to_nodes", identity.RoleNode, identity.RoleNode, true),
	newCutKind("cut_to_controllers", identity.RoleNode, identity.RoleController, true),
	{"wipe", identity.RoleNode, true, killProcess, wipeDisk},
	{"old_disk", identity.RoleNode, true, saveDisk, restoreDisk},
	// The status cannot show corruption that no read has found, so only a wipe ends this fault.
	{"corrupt", identity.RoleNode, true, corruptFiles, wipeDisk},
	{"controller_kill", identity.RoleController, false, killProcess, startProcess},
	{"controller_pause", identity.RoleController, false, pauseProcess, resumeProcess},
	{"controller_partition", identity.RoleController, false, partitionGroup, reconnectGroup},
	{"controller_wipe", identity.RoleController, false, killProcess, wipeDisk},
	{"controller_old_disk", identity.RoleController, false, saveDisk, restoreDisk},
	newCutKind("controller_cut_from_nodes", identity.RoleController, identity.RoleNode, false),
	newCutKind("controller_cut_from_gateways", identity.RoleController, identity.RoleGateway, false),
	newCutKind("controller_cut_from_controllers", identity.RoleController, identity.RoleController, false),
	newCutKind("controller_cut_to_controllers", identity.RoleController, identity.RoleController, true),
	{"gateway_kill", identity.RoleGateway, false, killProcess, startProcess},
	{"gateway_pause", identity.RoleGateway, false, pauseProcess, resumeProcess},
	{"gateway_partition", identity.RoleGateway, false, partitionGroup, reconnectGroup},
	newCutKind("gateway_cut_from_gateways", identity.RoleGateway, identity.RoleGateway, false),
	newCutKind("gateway_cut_to_gateways", identity.RoleGateway, identity.RoleGateway, true),
	newCutKind("gateway_cut_to_nodes", identity.RoleGateway, identity.RoleNode, true),
	newCutKind("gateway_cut_to_controllers", identity.RoleGateway, identity.RoleController, true),
	{"edge_kill", identity.RoleEdge, false, killProcess, startProcess},
	{"edge_pause", identity.RoleEdge, false, pauseProcess, resumeProcess},
	newCutKind("gateway_cut_from_edges", identity.RoleGateway, identity.RoleEdge, false),
	newCutKind("edge_cut_to_gateways", identity.RoleEdge, identity.RoleGateway, true),
}

// newSwitchedKind returns a fault that runs inside a node.
func newSwitchedKind(fault faultnode.Fault) faultKind {
	setFault := func(fault faultnode.Fault) func(*scheduler, testbed.Process) error {
		return func(s *scheduler, p testbed.Process) error {
			return faultnode.Switch(getFaultFilePath(s.directory, p.Peer.ID)).SetFault(fault)
		}
	}
	return faultKind{string(fault), identity.RoleNode, true, setFault(fault), setFault("")}
}

func getFaultFilePath(directory, nodeID string) string {
	return filepath.Join(directory, nodeID+".fault")
}

func killProcess(_ *scheduler, p testbed.Process) error {
	p.Kill()
	return nil
}

func startProcess(_ *scheduler, p testbed.Process) error  { return p.Start() }
func pauseProcess(_ *scheduler, p testbed.Process) error  { return p.Signal(syscall.SIGSTOP) }
func resumeProcess(_ *scheduler, p testbed.Process) error { return p.Signal(syscall.SIGCONT) }
func reconnectNode(_ *scheduler, p testbed.Process) error { return p.Host.SetFilter(network.Filter{}) }

func slowUplink(_ *scheduler, p testbed.Process) error    { return p.Host.SetUplinkRate(slowUplinkMbit) }
func restoreUplink(_ *scheduler, p testbed.Process) error { return p.Host.SetUplinkRate(0) }

func wipeDisk(_ *scheduler, p testbed.Process) error {
	p.Kill()
	return errors.Join(cluster.EmptyDataDirectory(p.GetInfo().DataDirectory), p.Start())
}

// mountEmptyDisk restarts a node as after a failed mount, and mountRealDisk once that is repaired.
func mountEmptyDisk(_ *scheduler, p testbed.Process) error {
	directory := p.GetInfo().DataDirectory
	p.Kill()
	return errors.Join(os.Rename(directory, directory+".real"), os.Mkdir(directory, 0o700), p.Start())
}

func mountRealDisk(_ *scheduler, p testbed.Process) error {
	directory := p.GetInfo().DataDirectory
	p.Kill()
	return errors.Join(os.RemoveAll(directory), os.Rename(directory+".real", directory), p.Start())
}

// chooseBlockedAddresses returns all addresses but a node's own, or a random half. Gateways and
// controllers share the router's address.
func chooseBlockedAddresses(s *scheduler, p testbed.Process) (blocked []netip.Addr) {
	isTotal := s.random.IntN(2) == 0
	if isTotal || s.random.IntN(2) == 0 {
		blocked = append(blocked, s.lab.Network.Config.GetRouterAddress())
	}
	for _, host := range s.lab.Network.Hosts {
		if host != p.Host && (isTotal || s.random.IntN(2) == 0) {
			blocked = append(blocked, host.Address)
		}
	}
	return blocked
}

// partitionNode drops packets in one direction or in both.
func partitionNode(s *scheduler, p testbed.Process) error {
	blocked := chooseBlockedAddresses(s, p)
	filters := []network.Filter{{BlockedDestinations: blocked}, {BlockedSources: blocked}, {BlockedDestinations: blocked, BlockedSources: blocked}}
	return p.Host.SetFilter(filters[s.random.IntN(len(filters))])
}

// partitionGroup drops what a controller or a gateway sends, except for a gateway's responses to clients.
func partitionGroup(s *scheduler, p testbed.Process) error {
	var clientPort uint16
	if p.Peer.Role == identity.RoleGateway {
		address, err := netip.ParseAddrPort(strings.TrimPrefix(p.GetInfo().URL, "http://"))
		if err != nil {
			return err
		}
		clientPort = address.Port()
	}
	return s.lab.Network.FilterGroup(getGroupID(p.Peer), chooseBlockedAddresses(s, p), clientPort)
}

func reconnectGroup(s *scheduler, p testbed.Process) error {
	return s.lab.Network.FilterGroup(getGroupID(p.Peer), nil, 0)
}

// saveDisk copies the data of a process, unless an earlier fault has left an older copy.
func saveDisk(_ *scheduler, p testbed.Process) error {
	directory := p.GetInfo().DataDirectory
	if _, err := os.Stat(directory + ".old"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	p.Kill()
	if output, err := exec.Command("cp", "-a", "--", directory, directory+".old").CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w: %s", directory, err, output)
	}
	return p.Start()
}

// restoreDisk exchanges the data of a process with its copy.
func restoreDisk(_ *scheduler, p testbed.Process) error {
	directory := p.GetInfo().DataDirectory
	p.Kill()
	return errors.Join(os.Rename(directory, directory+".new"), os.Rename(directory+".old", directory),
		os.Rename(directory+".new", directory+".old"), p.Start())
}

// corruptFiles restarts a node with up to 16 changed bytes in each of about half of its files.
func corruptFiles(s *scheduler, p testbed.Process) error {
	p.Kill()
	err := filepath.WalkDir(p.GetInfo().DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || s.random.IntN(2) == 0 {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		for range 16 {
			content[s.random.IntN(len(content))] ^= 0xff
		}
		return os.WriteFile(path, content, 0o600)
	})
	return errors.Join(err, p.Start())
}
