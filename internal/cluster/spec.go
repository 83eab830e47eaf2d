// Package cluster creates the directory of a cluster and runs its processes on this machine.
package cluster

import (
	"fmt"
	"iter"
	"net"
	"path/filepath"
	"strconv"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	specFile = "spec.json"
	// TokenFile holds the first bearer token, which may write and delete.
	TokenFile = "token"

	specVersion  = 1
	maxNodeCount = committee.MaxMemberCount
	// Each gateway takes two of a node's 16,384 connections.
	maxGatewayCount = 4096
)

// Spec lists the processes that a cluster is created with.
type Spec struct {
	Version int         `json:"version"` // set by Create
	Params  blob.Params `json:"params"`
	// Layout is the storage layout at creation. The policy has the current one.
	Layout      membership.StorageLayout `json:"layout,omitempty"`
	Controllers []ProcessSpec            `json:"controllers"`
	Nodes       []ProcessSpec            `json:"nodes"`
	Gateways    []ProcessSpec            `json:"gateways"`
	Edges       []ProcessSpec            `json:"edges,omitempty"`
}

// ProcessSpec describes one process. All addresses have the form HOST:PORT.
type ProcessSpec struct {
	ID string `json:"id"`
	// Address is where others reach the process. Listen is the address it binds; empty derives it from Address.
	Address string `json:"address"`
	Listen  string `json:"listen,omitempty"`
	// MetricsListen is the address of the metrics listener; empty means the role's default.
	MetricsListen string `json:"metrics_listen,omitempty"`
	// PeerAddress is where controllers reach a controller's etcd member.
	PeerAddress string `json:"peer_address,omitempty"`
	// Zone, Host, Weight and IsStandby apply to nodes. Weight 0 means DefaultWeight.
	Zone      string `json:"zone,omitempty"`
	Host      string `json:"host,omitempty"`
	Weight    int    `json:"weight,omitempty"`
	IsStandby bool   `json:"standby,omitempty"`
	// Keys is set if a node, gateway or edge has generated its own keys. Create then writes only its GrantFile.
	Keys *identity.PublicKeys `json:"keys,omitempty"`
}

// Size counts the processes of a cluster. StandbyCount is in addition to NodeCount.
type Size struct {
	NodeCount, StandbyCount, GatewayCount, EdgeCount, ControllerCount int
}

// NewSpec returns a Spec with the IDs c0, n0, g0, e0 and so on, and no addresses. Standby nodes come last.
// Each node stands for a machine, and so is its own host.
func NewSpec(size Size, params blob.Params) (Spec, error) {
	if err := size.validate(); err != nil {
		return Spec{}, err
	}
	newProcesses := func(prefix string, count int) []ProcessSpec {
		processes := make([]ProcessSpec, count)
		for i := range processes {
			processes[i].ID = prefix + strconv.Itoa(i)
		}
		return processes
	}
	spec := Spec{
		Params:      params,
		Controllers: newProcesses("c", size.ControllerCount),
		Nodes:       newProcesses("n", size.NodeCount+size.StandbyCount),
		Gateways:    newProcesses("g", size.GatewayCount),
		Edges:       newProcesses("e", size.EdgeCount),
	}
	for i := range spec.Nodes {
		spec.Nodes[i].Host, spec.Nodes[i].IsStandby = spec.Nodes[i].ID, i >= size.NodeCount
	}
	return spec, params.Validate()
}

func (s Size) validate() error {
	switch {
	case s.ControllerCount != 1 && s.ControllerCount != 3 && s.ControllerCount != 5:
		return fmt.Errorf("controller count is %d, expected 1, 3 or 5", s.ControllerCount)
	case s.NodeCount < 1 || s.NodeCount > maxNodeCount:
		return fmt.Errorf("node count is %d, expected 1 to %d", s.NodeCount, maxNodeCount)
	case s.StandbyCount < 0 || s.StandbyCount > maxNodeCount-s.NodeCount:
		return fmt.Errorf("standby count is %d, expected 0 to %d", s.StandbyCount, maxNodeCount-s.NodeCount)
	case s.GatewayCount < 0 || s.GatewayCount > maxGatewayCount:
		return fmt.Errorf("gateway count is %d, expected 0 to %d", s.GatewayCount, maxGatewayCount)
	case s.EdgeCount < 0 || s.EdgeCount > control.MaxEdgeCount:
		return fmt.Errorf("edge count is %d, expected 0 to %d", s.EdgeCount, control.MaxEdgeCount)
	}
	return nil
}

// ReadSpec returns the Spec that the cluster in directory was created with.
// The error wraps fs.ErrNotExist if directory holds no cluster.
func ReadSpec(directory string) (Spec, error) {
	var spec Spec
	path := filepath.Join(directory, specFile)
	if err := readJSON(path, &spec); err != nil {
		return Spec{}, err
	}
	if spec.Version != specVersion {
		return Spec{}, fmt.Errorf("%s has version %d, expected %d", path, spec.Version, specVersion)
	}
	return spec, nil
}

// GetSize counts the processes.
func (s Spec) GetSize() Size {
	size := Size{GatewayCount: len(s.Gateways), EdgeCount: len(s.Edges), ControllerCount: len(s.Controllers)}
	for _, node := range s.Nodes {
		if node.IsStandby {
			size.StandbyCount++
		} else {
			size.NodeCount++
		}
	}
	return size
}

// GetControllerAddresses returns the addresses of the controllers' API.
func (s Spec) GetControllerAddresses() []string {
	var addresses []string
	for _, controller := range s.Controllers {
		addresses = append(addresses, controller.Address)
	}
	return addresses
}

func (s Spec) getPeerAddresses() []string {
	var addresses []string
	for _, controller := range s.Controllers {
		addresses = append(addresses, controller.PeerAddress)
	}
	return addresses
}

// All yields the controllers, the nodes, the gateways and then the edges. The pointers alias s.
func (s Spec) All() iter.Seq2[identity.Role, *ProcessSpec] {
	roles := []identity.Role{identity.RoleController, identity.RoleNode, identity.RoleGateway, identity.RoleEdge}
	return func(yield func(identity.Role, *ProcessSpec) bool) {
		for roleIndex, processes := range [][]ProcessSpec{s.Controllers, s.Nodes, s.Gateways, s.Edges} {
			for i := range processes {
				if !yield(roles[roleIndex], &processes[i]) {
					return
				}
			}
		}
	}
}

// Validate reports the first count, parameter, ID or address that is invalid.
func (s Spec) Validate() error {
	if err := s.GetSize().validate(); err != nil {
		return err
	}
	if err := s.validateProcesses(); err != nil {
		return err
	}
	return s.Params.Validate()
}

func (s Spec) validateProcesses() error {
	usedIDs, addressOwners := map[string]bool{}, map[string]string{}
	for role, process := range s.All() {
		if err := (identity.Peer{Role: role, ID: process.ID}).Validate(); err != nil {
			return err
		}
		if usedIDs[process.ID] {
			return fmt.Errorf("process ID %q is used twice", process.ID)
		}
		usedIDs[process.ID] = true
		if role == identity.RoleGateway || role == identity.RoleEdge {
			// No other process dials this address, so it is optional and may be a wildcard.
			if _, _, err := config.SplitAddress(process.Address); err != nil && process.Address != "" {
				return fmt.Errorf("%s %s: %w", role, process.ID, err)
			}
			continue
		}
		addresses := []string{process.Address}
		if role == identity.RoleController {
			addresses = append(addresses, process.PeerAddress)
		}
		for _, address := range addresses {
			if err := ValidateAddress(address); err != nil {
				return fmt.Errorf("%s %s: %w", role, process.ID, err)
			}
			if owner, isUsed := addressOwners[address]; isUsed {
				return fmt.Errorf("%s and %s both use the address %s", owner, process.ID, address)
			}
			addressOwners[address] = process.ID
		}
	}
	return nil
}

// ValidateAddress returns an error unless other machines could dial address.
func ValidateAddress(address string) error {
	host, port, err := config.SplitAddress(address)
	if err == nil && (host == "" || port == 0 || net.ParseIP(host).IsUnspecified()) {
		err = fmt.Errorf("address %q cannot be dialed: expected a specific host and a nonzero port", address)
	}
	return err
}

// OffsetPort returns address with offset added to its port.
func OffsetPort(address string, offset int) (string, error) {
	host, port, err := config.SplitAddress(address)
	return net.JoinHostPort(host, strconv.Itoa(port+offset)), err
}

// GetProcessDirectory returns the directory with the identity, configuration and data of one process.
func GetProcessDirectory(clusterDirectory string, peer identity.Peer) string {
	return filepath.Join(clusterDirectory, peer.Role.String()+"s", peer.ID)
}
