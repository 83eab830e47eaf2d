package chaos

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/testbed"
)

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
	{"lie", identity.RoleNode, true, startLying, stopLying},
	{"wipe", identity.RoleNode, true, killProcess, wipeNode},
	{"old_disk", identity.RoleNode, true, saveDisk, restoreDisk},
	// The status cannot show corruption that no read has found, so only a wipe ends this fault.
	{"corrupt", identity.RoleNode, true, corruptFiles, wipeNode},
	{"controller_kill", identity.RoleController, false, killProcess, startProcess},
	{"gateway_kill", identity.RoleGateway, false, killProcess, startProcess},
}

func killProcess(_ *scheduler, p testbed.Process) error {
	p.Kill()
	return nil
}

func startProcess(_ *scheduler, p testbed.Process) error  { return p.Start() }
func pauseProcess(_ *scheduler, p testbed.Process) error  { return p.Signal(syscall.SIGSTOP) }
func resumeProcess(_ *scheduler, p testbed.Process) error { return p.Signal(syscall.SIGCONT) }
func reconnectNode(_ *scheduler, p testbed.Process) error { return p.Host.SetFilter(network.Filter{}) }
func wipeNode(s *scheduler, p testbed.Process) error      { return s.lab.WipeNodes(p.Peer.ID) }

// partitionNode disconnects a node from all other addresses or from a random half. Gateways and
// controllers share one address.
func partitionNode(s *scheduler, p testbed.Process) error {
	blocked, isTotal := []netip.Addr{}, s.random.IntN(2) == 0
	if isTotal || s.random.IntN(2) == 0 {
		blocked = append(blocked, s.lab.Network.Config.GetRouterAddress())
	}
	for _, host := range s.lab.Network.Hosts {
		if host != p.Host && (isTotal || s.random.IntN(2) == 0) {
			blocked = append(blocked, host.Address)
		}
	}
	return p.Host.SetFilter(network.Filter{BlockedDestinations: blocked, BlockedSources: blocked})
}

func getLieMarkerPath(directory, nodeID string) string {
	return filepath.Join(directory, nodeID+".lie")
}

func startLying(s *scheduler, p testbed.Process) error {
	return os.WriteFile(getLieMarkerPath(s.directory, p.Peer.ID), nil, 0o600)
}

func stopLying(s *scheduler, p testbed.Process) error {
	return os.Remove(getLieMarkerPath(s.directory, p.Peer.ID))
}

// saveDisk copies the data of a node, unless an earlier fault has left an older copy.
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

// restoreDisk exchanges the data of a node with its copy.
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
