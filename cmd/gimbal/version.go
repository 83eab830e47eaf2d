package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/alecthomas/kong"
)

// version is set by the linker in release archives.
var version string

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
	moduleVersion := "(devel)"
	if info, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = info.Main.Version
	}
	_, err := fmt.Printf("gimbal %s %s %s/%s\n", cmp.Or(version, moduleVersion), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
