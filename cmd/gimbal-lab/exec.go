package main

import (
	"errors"
	"os"
	"syscall"

	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/testbed"
)

type execCommand struct {
	Command []string `arg:"" passthrough:"partial" help:"The command and its arguments, after --."`
}

// Run replaces this process, so the command gets its environment, streams, signals and exit status.
func (c *execCommand) Run(g *globals) error {
	if c.Command[0] == "--" {
		c.Command = c.Command[1:]
	}
	if len(c.Command) == 0 {
		return errors.New("expected a command after --")
	}
	state, err := testbed.ReadState(g.Directory)
	if err != nil {
		return err
	}
	command := append(network.GetEnterCommand(state.RouterNamespace), c.Command...)
	return syscall.Exec(command[0], command, os.Environ())
}
