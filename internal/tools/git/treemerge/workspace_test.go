package treemerge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
)

func TestOpenWorkspaceRemovesOnlyAbandonedOnes(t *testing.T) {
	source, err := gitrepo.Open(gittest.InitRepository(t))
	require.NoError(t, err)
	t.Setenv("TMPDIR", t.TempDir())
	openWorkspace := func() *Workspace {
		workspace, err := OpenWorkspace(t.Context(), source, gitformat.SHA1)
		require.NoError(t, err)
		t.Cleanup(workspace.Close)
		return workspace
	}
	running, killed := openWorkspace(), openWorkspace()
	require.NoError(t, killed.lock.Close())
	openWorkspace()
	require.DirExists(t, running.directory)
	require.NoDirExists(t, killed.directory)
}
