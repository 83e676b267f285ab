package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestUnmarkedDirectoryIsClaimedOnlyByItsOwner(t *testing.T) {
	intact := encodeState(&savedState{Node: 3, View: cluster.View{ClusterID: "prod 2", Version: 9}})
	for name, test := range map[string]struct {
		state      []byte
		namesOwner bool
	}{
		"intact": {intact, true}, "truncated": {intact[:len(intact)-1], true},
		"zeroed": {make([]byte, len(intact)), false}, "empty": {[]byte{}, false}, "missing": {nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, os.Mkdir(filepath.Join(directory, "log"), 0o700))
			if test.state != nil {
				require.NoError(t, os.WriteFile(filepath.Join(directory, stateFileName), test.state, 0o600))
			}
			require.Error(t, ClaimDirectory(vfs.Default, directory, "prod", 3))
			require.Error(t, ClaimDirectory(vfs.Default, directory, "prod 2", 4))
			if !test.namesOwner {
				path := filepath.Join(directory, "node.owner-3-prod%202")
				require.ErrorContains(t, ClaimDirectory(vfs.Default, directory, "prod 2", 3), path)
				require.NoError(t, os.WriteFile(path, nil, 0o600))
			}
			require.NoError(t, ClaimDirectory(vfs.Default, directory, "prod 2", 3))
			require.NoError(t, os.RemoveAll(filepath.Join(directory, stateFileName)))
			require.NoError(t, ClaimDirectory(vfs.Default, directory, "prod 2", 3))
			require.ErrorContains(t, ClaimDirectory(vfs.Default, directory, "prod", 3), "belongs to cluster prod 2")
			require.ErrorContains(t, ClaimDirectory(vfs.Default, directory, "prod 2", 4), "belongs to node ID 3")
		})
	}
}
