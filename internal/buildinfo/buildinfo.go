// Package buildinfo names the build of the running program.
package buildinfo

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// linkedVersion is set by packaging/build, with the linker's -X flag.
var linkedVersion string

// GetVersion returns the version of a packaged program. Otherwise it returns the one that Go has
// recorded, which names the commit for a build in a Git clone and is "(devel)" elsewhere.
var GetVersion = sync.OnceValue(func() string {
	var moduleVersion string
	if build, found := debug.ReadBuildInfo(); found {
		moduleVersion = build.Main.Version
	}
	return cmp.Or(linkedVersion, moduleVersion, "unknown")
})
