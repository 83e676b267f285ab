package syncs

import (
	"maps"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestRestoreDiscardsEditsAndTakesTheStoredSideOfConflicts(t *testing.T) {
	f, outside := startFixture(t), t.TempDir()
	stored := tree{
		"web/logo": "\x00base", "logo": "root", "link": "symlink:logo", "script": "executable:1", "deleted/a/b": "1", "gone": "1",
		"linked": "1", "module": submodule, "saved": "1", "parent/file": "1", "now-directory": "1",
	}
	f.SaveFiles("setup", stored)
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"saved": "2"})
	f.RunIn(directory, 0, "save")
	f.SaveFiles("other", tree{"web/logo": "\x00theirs", "gone": absent})
	campaigntest.EditFiles(t, outside, tree{"file": "outside"})
	campaigntest.EditFiles(t, directory, tree{"deleted": absent, "now-directory": absent})
	campaigntest.EditFiles(t, directory, tree{
		"web/logo": "\x00ours", "logo": "edited", "link": "text", "script": "1", "gone": "2", "new": "1", "module": "file",
		"linked": "symlink:" + filepath.Join(outside, "file"), "parent": "symlink:" + outside, "now-directory/new": "1",
	})
	f.RunIn(directory, exitConflict, "sync")
	f.SaveFiles("other", tree{"logo": "not synced"})

	require.Equal(t, "restored web/logo\n", f.RunIn(filepath.Join(directory, "web"), 0, "restore", "logo").Stdout)
	require.Contains(t, f.RunIn(directory, 0, "changes").Stdout, "conflict gone")
	require.Contains(t, f.RunIn(directory, 1, "restore", "new").Stderr, "no stored version")
	campaigntest.EditFiles(t, directory, tree{"saved": "3"})
	require.Len(t, campaigntest.DecodeJSON(t, f.RunIn(directory, exitConflict, "restore", ".", "--json").Stdout)["blocked"], 2)
	require.Equal(t, tree{"file": "outside"}, gittest.ReadTree(t, outside))

	campaigntest.EditFiles(t, directory, tree{"parent": absent, "now-directory/new": absent})
	f.RunIn(directory, 0, "restore", ".")
	maps.Copy(stored, tree{"web/logo": "\x00theirs", "saved": "2", "new": "1"})
	delete(stored, "gone")
	require.Equal(t, campaigntest.DescribeCheckout(stored), gittest.ReadTree(t, directory))
	campaigntest.EditFiles(t, directory, tree{"web/logo": "\x00again"})
	require.Equal(t, "added    new\nmodified web/logo\n", f.RunIn(directory, 0, "changes").Stdout)
}
