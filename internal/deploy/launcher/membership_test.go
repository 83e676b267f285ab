package launcher

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
)

func TestMembershipRecordFollowsOnlyCommittedViews(t *testing.T) {
	file, err := clusterfile.Plan(clusterfile.Counts{LogServers: 3, Sequencers: 3, Indexers: 2, Gateways: 2})
	require.NoError(t, err)
	for index := range file.Nodes {
		file.Nodes[index].Host, file.Nodes[index].Address = file.Nodes[index].Name, fmt.Sprint("127.0.0.1:", 1000+index)
	}
	path := filepath.Join(t.TempDir(), clusterfile.Name)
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
