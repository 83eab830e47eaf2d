package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// peerPortOffset derives a controller's Raft port from its API port.
const peerPortOffset = 100

type initCommand struct {
	Requests       []string `arg:"" name:"request" optional:"" help:"Files from 'gimbal enroll request', for nodes, gateways and edges that keep their own keys."`
	Controllers    []string `name:"controller" env:"-" placeholder:"HOST:PORT" help:"Address of each of 1, 3 or 5 controllers. Raft uses the port plus 100."`
	Nodes          []string `name:"node" env:"-" placeholder:"HOST:PORT[/ZONE]" help:"Address and zone of each node whose keys are generated here."`
	StandbyNodes   []string `name:"standby-node" env:"-" placeholder:"HOST:PORT[/ZONE]" help:"Like --node, for standby nodes."`
	Gateways       []string `name:"gateway" env:"-" placeholder:"HOST:PORT" help:"Listen address of each gateway whose keys are generated here."`
	ShardCount     int      `name:"shards" default:"64" help:"Number of shards: 3f+1, from 4 to 256. It cannot be changed later."`
	PartitionCount int      `name:"partitions" default:"256" help:"Number of partitions, from 1 to 4096. It cannot be changed later."`

	Layout membership.StorageLayout `default:"lean" enum:"full,lean" help:"Storage layout: full or lean. 'gimbal layout set' changes it later."`
}

func (c *initCommand) Help() string {
	return "With no address and no request, init creates the same local cluster as up."
}

func (c *initCommand) Run(g *globals) error {
	spec, err := c.buildSpec()
	if err != nil {
		return err
	}
	spec.Layout = c.Layout
	if err := cluster.Create(g.Directory, spec); err != nil {
		return err
	}
	fmt.Printf("Created a cluster in %s. Keep that directory private: it holds the cluster's keys.\n", g.Directory)
	fmt.Println("Copy each directory or grant below to its machine, and run its command there with the path of the copy:")
	for role, process := range spec.All() {
		directory := cluster.GetProcessDirectory(g.Directory, identity.Peer{Role: role, ID: process.ID})
		if process.Keys == nil {
			fmt.Printf("  gimbal %s --dir %s  # %s\n", role, quoteShellWord(directory), process.Address)
		} else {
			fmt.Printf("  gimbal enroll accept --dir DIR %s  # %s; DIR is the --dir of its request\n",
				quoteShellWord(filepath.Join(directory, cluster.GrantFile)), process.Address)
		}
	}
	return nil
}

func (c *initCommand) buildSpec() (spec cluster.Spec, err error) {
	spec.Params = blob.Params{ShardCount: c.ShardCount, PartitionCount: c.PartitionCount, StripeSize: blob.DefaultStripeSize}
	if len(slices.Concat(c.Requests, c.Controllers, c.Nodes, c.StandbyNodes, c.Gateways)) == 0 {
		return newLocalSpec(cluster.DefaultLocalSize, spec.Params)
	}
	if spec.Controllers, err = newControllerSpecs(c.Controllers); err != nil {
		return spec, fmt.Errorf("--controller: %w", err)
	}
	for i, node := range slices.Concat(c.Nodes, c.StandbyNodes) {
		address, zone, _ := strings.Cut(node, "/")
		spec.Nodes = append(spec.Nodes, cluster.ProcessSpec{ID: "n" + strconv.Itoa(i), Address: address, Zone: zone, IsStandby: i >= len(c.Nodes)})
	}
	for i, address := range c.Gateways {
		spec.Gateways = append(spec.Gateways, cluster.ProcessSpec{ID: "g" + strconv.Itoa(i), Address: address})
	}
	for _, path := range c.Requests {
		request, err := readInputFile(path, cluster.ReadRequest)
		switch role := request.GetPeer().Role; {
		case err != nil:
			return spec, err
		case role == identity.RoleNode:
			spec.Nodes = append(spec.Nodes, request.ProcessSpec)
		case role == identity.RoleGateway:
			spec.Gateways = append(spec.Gateways, request.ProcessSpec)
		case role == identity.RoleEdge:
			spec.Edges = append(spec.Edges, request.ProcessSpec)
		default:
			return spec, fmt.Errorf("%s has the role %s, expected node, gateway or edge", path, role)
		}
	}
	return spec, nil
}
