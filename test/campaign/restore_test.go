package campaign

import (
	"maps"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestRestoreDiscardsEditsAndTakesTheStoredSideOfConflicts(t *testing.T) {
	f, outside := startFixture(t), t.TempDir()
	stored := tree{
		"web/logo": "\x00base", "logo": "root", "link": "symlink:logo", "script": "executable:1", "deleted/a/b": "1", "gone": "1",
		"linked": "1", "module": submodule, "saved": "1", "parent/file": "1", "now-directory": "1",
	}
	f.saveFiles("setup", stored)
	directory := f.createCheckout()
	editFiles(t, directory, tree{"saved": "2"})
	f.runIn(directory, 0, "save")
	f.saveFiles("other", tree{"web/logo": "\x00theirs", "gone": absent})
	editFiles(t, outside, tree{"file": "outside"})
	editFiles(t, directory, tree{"deleted": absent, "now-directory": absent})
	editFiles(t, directory, tree{
		"web/logo": "\x00ours", "logo": "edited", "link": "text", "script": "1", "gone": "2", "new": "1", "module": "file",
		"linked": "symlink:" + filepath.Join(outside, "file"), "parent": "symlink:" + outside, "now-directory/new": "1",
	})
	f.runIn(directory, exitConflict, "sync")
	f.saveFiles("other", tree{"logo": "not synced"})

	require.Equal(t, "restored web/logo\n", f.runIn(filepath.Join(directory, "web"), 0, "restore", "logo").Stdout)
	require.Contains(t, f.runIn(directory, 0, "changes").Stdout, "conflict gone")
	require.Contains(t, f.runIn(directory, 1, "restore", "new").Stderr, "no stored version")
	editFiles(t, directory, tree{"saved": "3"})
	require.Len(t, decodeJSON(t, f.runIn(directory, exitConflict, "restore", ".", "--json").Stdout)["blocked"], 2)
	require.Equal(t, tree{"file": "outside"}, gittest.ReadTree(t, outside))

	editFiles(t, directory, tree{"parent": absent, "now-directory/new": absent})
	f.runIn(directory, 0, "restore", ".")
	maps.Copy(stored, tree{"web/logo": "\x00theirs", "saved": "2", "new": "1"})
	delete(stored, "gone")
	require.Equal(t, describeCheckout(stored), gittest.ReadTree(t, directory))
	editFiles(t, directory, tree{"web/logo": "\x00again"})
	require.Equal(t, "added    new\nmodified web/logo\n", f.runIn(directory, 0, "changes").Stdout)
}
