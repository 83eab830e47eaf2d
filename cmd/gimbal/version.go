package main

import (
	"fmt"
	"runtime"

	"github.com/alecthomas/kong"

	"github.com/vanterra/gimbal/internal/base/version"
)

type versionCommand struct{}

// versionFlag is --version.
type versionFlag bool

// BeforeReset is the kong hook that runs before any other argument is checked.
func (versionFlag) BeforeReset(parser *kong.Kong) error {
	err := versionCommand{}.Run()
	if err == nil {
		parser.Exit(0)
	}
	return err
}

func (versionCommand) Run() error {
	_, err := fmt.Printf("gimbal %s %s %s/%s\n", version.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
