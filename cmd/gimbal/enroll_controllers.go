package main

import (
	"fmt"
	"strconv"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

type enrollControllersCommand struct {
	Addresses []string `arg:"" name:"address" help:"HOST:PORT of each of 1, 3 or 5 controllers, c0 first. Raft uses the port plus 100."`
	Source    string   `name:"from" required:"" env:"-" placeholder:"DIR" help:"Directory of any current controller."`
}

func (c *enrollControllersCommand) Help() string {
	return "It changes nothing in the running cluster. Each directory is complete, so it can replace a controller's " +
		"own: a controller needs none of its earlier data."
}

func (c *enrollControllersCommand) Run(g *globals) error {
	controllers, err := newControllerSpecs(c.Addresses)
	if err != nil {
		return err
	}
	if err := cluster.WriteControllers(g.Directory, c.Source, controllers); err != nil {
		return err
	}
	for _, controller := range controllers {
		directory := cluster.GetProcessDirectory(g.Directory, identity.Peer{Role: identity.RoleController, ID: controller.ID})
		fmt.Printf("gimbal controller --dir %s  # %s\n", quoteShellWord(directory), controller.Address)
	}
	return nil
}

func newControllerSpecs(addresses []string) (controllers []cluster.ProcessSpec, err error) {
	for index, address := range addresses {
		peerAddress, err := cluster.OffsetPort(address, peerPortOffset)
		if err != nil {
			return nil, err
		}
		controllers = append(controllers,
			cluster.ProcessSpec{ID: "c" + strconv.Itoa(index), Address: address, PeerAddress: peerAddress})
	}
	return controllers, nil
}

type enrollRecoverCommand struct {
	Source string `name:"from" required:"" env:"-" placeholder:"DIR" help:"Directory of any controller."`
}

func (c *enrollRecoverCommand) Run(g *globals) error {
	err := cluster.RecoverOperator(g.Directory, c.Source)
	if err == nil {
		fmt.Printf("Recreated the operator's directory in %s. Keep it private: it holds the cluster's keys.\n", g.Directory)
	}
	return err
}
