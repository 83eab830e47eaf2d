// Package version names the build of the running program.
package version

import (
	"runtime/debug"
	"sync"
)

// release is set by the linker in release archives.
var release string

// GetVersion returns the name of the release, or else the version of the module.
func GetVersion() string { return readVersion() }

var readVersion = sync.OnceValue(func() string {
	if release != "" {
		return release
	}
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo {
		return info.Main.Version
	}
	return "(devel)"
})
