package main

import (
	"fmt"

	"github.com/vanterra/gimbal/internal/lab/testbed"
)

type linkCommand struct {
	Node string  `arg:"" help:"A node's ID, or \"all\"."`
	Mbit float64 `arg:"" help:"The cap of each direction in Mbit/s; 0 removes it."`
}

func (c *linkCommand) Run(g *globals) error {
	state, err := testbed.ReadState(g.Directory)
	if err != nil {
		return err
	}
	if _, found := state.Links[c.Node]; !found && c.Node != "all" {
		return fmt.Errorf("the lab has no node %q; expected an ID from cluster.json or \"all\"", c.Node)
	}
	for id, link := range state.Links {
		if c.Node == id || c.Node == "all" {
			if err := link.SetRate(c.Mbit); err != nil {
				return err
			}
		}
	}
	return nil
}
