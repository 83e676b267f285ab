package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func TestCopiedDirectoryKeepsNoFormerAddresses(t *testing.T) {
	saved := &cluster.View{Nodes: []cluster.Node{{ID: 1, Address: "127.0.0.1:1"}, {ID: 2, Address: "127.0.0.1:2"}}}
	edited := saved.Clone()
	edited.Nodes[1].Address = "127.0.0.1:3"
	for origin, expectedCount := range map[protocol.DirectoryOrigin]int{protocol.OriginInPlace: 2, protocol.OriginCopy: 0} {
		p := &process{options: Options{ClusterFile: edited}}
		p.Self, p.FS, p.DataDirectory = saved.Nodes[0], vfs.Default, t.TempDir()
		p.heartbeats.Witness.SetRecord(WitnessRecord{Origin: origin})
		p.Views = cluster.NewNodeViewHolder(edited)
		p.ClientDialer = transport.NewDialer(p.Views, 0, nil)
		require.NoError(t, os.WriteFile(p.getMovedPath(2, "127.0.0.1:4"), nil, 0o600))
		require.NoError(t, p.restoreFormerAddresses(saved))
		paths, err := filepath.Glob(filepath.Join(p.DataDirectory, "node.moved-*"))
		require.NoError(t, err)
		require.Len(t, paths, expectedCount, "origin %d", origin)
	}
}
