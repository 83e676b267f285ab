package exports

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

// writeTree takes entries in the format of `git ls-tree`, and keeps their modes.
func writeTree(f *gitFixture, entries ...string) string {
	return gittest.RunGitWithInput(f.T, f.Repository, strings.Join(entries, "\n"), "mktree")
}

// commitModes returns a commit whose files "a", "b c/d" and "b c/e" have the content of HEAD's a, and the given modes.
func commitModes(f *gitFixture, modes ...string) string {
	blob := " blob " + f.RunGit("rev-parse", "HEAD:a") + "\t"
	subtree := writeTree(f, modes[1]+blob+"d", modes[2]+blob+"e")
	return f.RunGit("commit-tree", "-p", "HEAD", "-m", "Modes", writeTree(f, modes[0]+blob+"a", "040000 tree "+subtree+"\tb c"))
}

func TestExportKeepsNonstandardModes(t *testing.T) {
	f, destination := campaigntest.StartGitFixture(t, tree{"a": "1"}), gittest.InitRepository(t)
	for index, modes := range [][]string{
		{"100664", "100664", "100775"}, {"100644", "100664", "100775"}, {"100644", "100644", "100755"}, {"100600", "100644", "100755"},
	} {
		commit := commitModes(f, modes...)
		require.Empty(t, f.RunCommand(0, "import . --replace --ref "+commit))
		// The first branch continues across imports that change only modes.
		for _, branch := range []string{"continued", strings.Repeat("new", index+1)} {
			f.Run("export", destination, "--branch", branch, "--root")
			require.Equal(t, campaigntest.GetTreeID(t, f.Repository, commit), campaigntest.GetTreeID(t, destination, branch), "modes %s", modes)
		}
	}
	gittest.RunGit(t, destination, "fsck")
}

func TestExportNormalizesTheModesOfEditedFilesOnly(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	f.CommitEdits(tree{"a": "1"})
	f.RunCommand(0, "import . --ref "+commitModes(f, "100664", "100664", "100775"))
	f.SaveFiles("agent", tree{"b c/d": "2"})
	f.SaveFiles("agent", tree{"b c/d": "1"})
	f.SaveFiles("agent", tree{"b c/e": "1"})
	expected := campaigntest.GetTreeID(t, f.Repository, commitModes(f, "100664", "100664", "100644"))
	for branch, flags := range map[string]string{"child": "", "root": "--root"} {
		f.RunCommand(0, "export . --every 1 --branch "+branch+" "+flags)
		tip := f.RunGit("rev-parse", branch)
		f.RunCommand(0, "export . --branch "+branch+" "+flags)
		require.Equal(t, tip, f.RunGit("rev-parse", branch))
		require.Equal(t, expected, campaigntest.GetTreeID(t, f.Repository, branch), branch)
	}
}
