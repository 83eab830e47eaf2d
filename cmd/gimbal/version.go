package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

// version is set by the linker in release archives.
var version string

type versionCommand struct{}

func (versionCommand) Run() error {
	moduleVersion := "(devel)"
	if info, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = info.Main.Version
	}
	_, err := fmt.Printf("gimbal %s %s %s/%s\n", cmp.Or(version, moduleVersion), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
