package campaign

import (
	"strings"
	"testing"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssueRevertSplitsARewrittenMoveOfTwoChanges(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"user.conf": "user=1\n"})
	f.saveFiles("reverted", tree{"account.conf": "account=1\n"})
	f.saveFiles("reverted", tree{"user.conf": absent})
	f.saveFiles("other", tree{"user.conf": "other\n"})
	f.runIn("", exitConflict, "revert", "--agent", "reverted", "--since", "1")
	files := f.readStore()
	knownissue.ExpectFailure(t, files["account.conf"] != "", "account.conf stays", files)
}

func TestKnownIssueShallowImportKeepsAFileThatWasMergedAndDeleted(t *testing.T) {
	f, clone := startGitFixture(t, tree{"a": "1"}), t.TempDir()
	f.saveFiles("agent", tree{"b": "1"})
	f.runCommand(0, "export . --branch night")
	f.runGit("merge", "night")
	f.commitEdits(tree{"b": absent})
	f.runGit("clone", "--quiet", "--depth=1", "file://"+f.repository, clone)
	f.Run("import", clone)
	files := f.readStore()
	knownissue.ExpectFailure(t, files["b"] == "", "b is deleted", files)
}

func TestKnownIssueRevertDropsASmallRewrittenPart(t *testing.T) {
	f, text := startFixture(t), generateLines("line", 20)
	f.saveFiles("setup", tree{"source": text + "old_limit=1\n", "target": "port=1\n"})
	position := f.saveFiles("reverted", tree{"source": text, "target": "port=1\nnew_limit=1\n"})
	f.saveFiles("other", tree{"source": text + "fix\n"})
	f.runIn("", exitConflict, "revert", position)
	files := f.readStore()
	knownissue.ExpectFailure(t, strings.Contains(files["source"]+files["target"], "_limit"), "a file holds the limit", files)
}

func TestKnownIssueExportNormalizesMode100664(t *testing.T) {
	f, destination := startGitFixture(t, tree{"a": "1"}), gittest.InitRepository(t)
	commit := f.commitLegacyMode()
	f.runCommand(0, "import . --replace --ref "+commit)
	f.Run("export", destination, "--branch", "night")
	treeID := getTreeID(t, destination, "night")
	knownissue.ExpectFailure(t, treeID == getTreeID(t, f.repository, commit), "the tree id is kept", treeID)
}
