// Package version names the running release.
package version

import "runtime/debug"

// release is set by the release script, with the linker's -X flag.
var release string

// Get returns the release, or else the module version that the go command recorded.
func Get() string {
	if info, ok := debug.ReadBuildInfo(); release == "" && ok {
		return info.Main.Version
	}
	return release
}
