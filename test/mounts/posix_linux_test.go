package mounts

import (
	"os"
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"github.com/stretchr/testify/require"
)

// unsupportedCases need what the stored tree cannot represent, or what POSIX forbids.
var unsupportedCases = map[string]string{
	"Link": "hard links", "LinkUnlinkRename": "hard links", "XAttr": "extended attributes", "XAttrLarge": "extended attributes",
	"FcntlFlockLocksFile": "a conflict between two record locks of one process",
}

// The test is not parallel, because FdLeak counts the descriptors of this process.
func TestPOSIXSuite(t *testing.T) {
	f := startCluster(t)
	mounted := f.startMount()
	for name, runCase := range posixtest.All {
		if unsupportedCases[name] != "" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			directory := mounted.getPath(name)
			require.NoError(t, os.Mkdir(directory, 0o777))
			runCase(t, directory)
		})
	}
}
