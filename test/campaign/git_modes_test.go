package campaign

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

// writeTree takes entries in the format of `git ls-tree`, and keeps their modes.
func (f *gitFixture) writeTree(entries ...string) string {
	return gittest.RunGitWithInput(f.T, f.repository, strings.Join(entries, "\n"), "mktree")
}

// commitModes returns a commit whose files "a", "b c/d" and "b c/e" have the content of HEAD's a, and the given modes.
func (f *gitFixture) commitModes(modes ...string) string {
	blob := " blob " + f.runGit("rev-parse", "HEAD:a") + "\t"
	subtree := f.writeTree(modes[1]+blob+"d", modes[2]+blob+"e")
	return f.runGit("commit-tree", "-p", "HEAD", "-m", "Modes", f.writeTree(modes[0]+blob+"a", "040000 tree "+subtree+"\tb c"))
}

func TestExportKeepsNonstandardModes(t *testing.T) {
	f, destination := startGitFixture(t, tree{"a": "1"}), gittest.InitRepository(t)
	for index, modes := range [][]string{
		{"100664", "100664", "100775"}, {"100644", "100664", "100775"}, {"100644", "100644", "100755"}, {"100600", "100644", "100755"},
	} {
		commit := f.commitModes(modes...)
		require.Empty(t, f.runCommand(0, "import . --replace --ref "+commit))
		// The first branch continues across imports that change only modes.
		for _, branch := range []string{"continued", strings.Repeat("new", index+1)} {
			f.Run("export", destination, "--branch", branch, "--root")
			require.Equal(t, getTreeID(t, f.repository, commit), getTreeID(t, destination, branch), "modes %s", modes)
		}
	}
	gittest.RunGit(t, destination, "fsck")
}

func TestExportNormalizesTheModesOfEditedFilesOnly(t *testing.T) {
	f := &gitFixture{startFixture(t), gittest.InitRepository(t)}
	f.commitEdits(tree{"a": "1"})
	f.runCommand(0, "import . --ref "+f.commitModes("100664", "100664", "100775"))
	f.SaveFiles("agent", tree{"b c/d": "2"})
	f.SaveFiles("agent", tree{"b c/d": "1"})
	f.SaveFiles("agent", tree{"b c/e": "1"})
	expected := getTreeID(t, f.repository, f.commitModes("100664", "100664", "100644"))
	for branch, flags := range map[string]string{"child": "", "root": "--root"} {
		f.runCommand(0, "export . --every 1 --branch "+branch+" "+flags)
		tip := f.runGit("rev-parse", branch)
		f.runCommand(0, "export . --branch "+branch+" "+flags)
		require.Equal(t, tip, f.runGit("rev-parse", branch))
		require.Equal(t, expected, getTreeID(t, f.repository, branch), branch)
	}
}
