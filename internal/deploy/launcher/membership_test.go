package launcher

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func planClusterFile(t *testing.T) (path string, _ *clusterfile.File) {
	file, err := clusterfile.Plan(clusterfile.Counts{LogServers: 3, Sequencers: 3, Indexers: 2, Gateways: 2})
	require.NoError(t, err)
	for index := range file.Nodes {
		file.Nodes[index].Host, file.Nodes[index].Address = file.Nodes[index].Name, fmt.Sprint("127.0.0.1:", 1000+index)
	}
	return filepath.Join(t.TempDir(), clusterfile.Name), file
}

func TestMembershipRecordFollowsOnlyCommittedViews(t *testing.T) {
	path, file := planClusterFile(t)
	recordPath, view := getMembershipPath(path, file), file.GetView()

	view.Version, view.Nodes[0].Removed = 3, true
	require.NoError(t, recordMembership(path, file, view))
	require.NoError(t, recordMembership(path, file, file.GetView()))
	require.FileExists(t, recordPath)

	view.Version, view.Nodes[0].Removed = 2, false
	require.NoError(t, recordMembership(path, file, view))
	require.NoFileExists(t, recordPath)

	file.Nodes[0].Host = "edited"
	require.NotEqual(t, recordPath, getMembershipPath(path, file))
}

func TestMembershipRecordHasAddedNodesAndTheArchiveButNoRepair(t *testing.T) {
	path, file := planClusterFile(t)
	view := file.GetView()
	loadRecord := func() *clusterfile.File {
		view.Version++
		require.NoError(t, recordMembership(path, file, view))
		recorded, err := LoadMembership(path, file)
		require.NoError(t, err)
		return recorded
	}
	rejoined := view.Nodes[0]
	view.Nodes[0].Removed, rejoined.ID = true, 100
	view.Nodes = append(view.Nodes, rejoined)
	require.Same(t, file, loadRecord())

	view.ArchiveURL = "file:///archive"
	require.Equal(t, view.ArchiveURL, loadRecord().Archive)

	added := clusterfile.Node{ID: 101, Name: "added", Role: cluster.Gateway, Address: "127.0.0.1:99", Host: "added"}
	view.Nodes = append(view.Nodes, cluster.Node{ID: added.ID, Name: added.Name, Role: added.Role, Address: added.Address, Host: added.Host})
	require.Equal(t, append(slices.Clone(file.Nodes), added), loadRecord().Nodes, "a rejoined node keeps the ID that other hosts' files have")
}

func TestNewVolumeCountsAsAnEmptyDirectory(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	require.NoError(t, checkEmptyDirectory(directory))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "raft"), 0o700))
	require.Error(t, checkEmptyDirectory(directory))
}

func TestOutdatedFileDoesNotMoveANodeWithAReusedName(t *testing.T) {
	_, file := planClusterFile(t)
	views, view := cluster.NewNodeViewHolder(file.GetView()), file.GetView()
	view.Version, view.Nodes[0].Host, view.Nodes[0].Address, view.Nodes[1].Address = 1, "new", "127.0.0.2:1", "127.0.0.1:2"
	views.Update(view)
	require.Equal(t, "127.0.0.2:1", views.Get().Nodes[0].Address)
	require.Equal(t, file.Nodes[1].Address, views.Get().Nodes[1].Address)
}
