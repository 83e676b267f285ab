package campaign

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

// createClone returns a clone that lacks the unreachable commits.
func (f *gitFixture) createClone(options ...string) string {
	directory := f.T.TempDir()
	f.runGit(append([]string{"clone", "--quiet", "file://" + f.repository, directory}, options...)...)
	return directory
}

func TestImportDoesNotKeepAFileThatAnAmendRemoved(t *testing.T) {
	for name, options := range map[string][]string{"full": nil, "shallow": {"--depth=2"}} {
		t.Run(name, func(t *testing.T) {
			f := startGitFixture(t, tree{"a": "1"})
			f.SaveFiles("agent", tree{"notes": "1"})
			f.commitEdits(tree{"secret": "1"})
			f.Run("import", f.createClone(options...))
			f.runGit("rm", "secret")
			f.runGit("commit", "--amend", "--allow-empty", "--no-edit")
			f.requireRefusedImport("import "+f.createClone(), "does not descend")
			require.Equal(t, tree{"a": "1"}, f.readStore())
		})
	}
}

func TestToolsDropNoWorkAcrossForcePushes(t *testing.T) {
	runWorkModel(t, func(m *workModel) []func() { return []func(){m.rewriteUpstream} })
}

// rewriteUpstream imports a commit, amends or removes it, and imports the result from a repository that has pruned the commit.
func (m *workModel) rewriteUpstream() {
	path := fmt.Sprint("upstream", len(m.upstreamPaths))
	m.upstreamPaths = append(m.upstreamPaths, path)
	m.commitEdits(tree{path: path + "\n"})
	m.importMain(m.random.IntN(4) == 0, m.random.IntN(4) == 0)
	if m.random.IntN(2) == 0 {
		m.saveEdits()
	}
	if m.random.IntN(2) == 0 {
		m.runGit("reset", "--hard", "HEAD^")
	} else {
		edits, _ := m.generateEdit(gittest.ReadTree(m.T, m.repository))
		edits[path] = absent
		campaigntest.EditFiles(m.T, m.repository, edits)
		m.runGit("add", "--all")
		m.runGit("commit", "--amend", "--allow-empty", "--no-edit")
	}
	m.T.Logf("upstream after the force push: %q", gittest.ReadTree(m.T, m.repository))
	m.runGit("reflog", "expire", "--expire=now", "--all")
	m.runGit("prune")
	m.importMain(m.random.IntN(4) == 0, false)
}

func TestImportDoesNotKeepAFileOfARemovedMergeWithAnotherRoot(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"notes": "1"})
	initialCommit := f.runGit("rev-parse", "main")
	f.commitEdits(tree{"vendored": "1"})
	otherRoot := f.runGit("commit-tree", "-m", "Root", "main^{tree}")
	f.runCommand(0, "import . --ref "+f.runGit("commit-tree", "-p", otherRoot, "-p", initialCommit, "-m", "Merge", "main^{tree}"))
	f.runGit("reset", "--hard", initialCommit)
	f.commitEdits(tree{"b": "1"})
	f.requireRefusedImport("import "+f.createClone(), "does not descend")
	require.Equal(t, tree{"a": "1", "b": "1"}, f.readStore())
}

func TestImportDeletesOnlyWhatItsRepositoryDeletedSinceTheLastImport(t *testing.T) {
	f := &gitFixture{startFixture(t), gittest.InitRepository(t)}
	forkPoint := f.commitEdits(tree{"app": "1", "lib/split": "1", "notes": "1", "obsolete": "1"})
	f.commitEdits(tree{"lib/split": absent, "notes": absent})
	f.runCommand(0, "import .")
	library := &gitFixture{f.fixture, gittest.InitRepository(t)}
	library.commitEdits(tree{"lib/split": "1", "lib/temporary": "1"})
	f.Run("import", library.repository)
	f.SaveFiles("agent", tree{"notes": "agent"})
	f.commitEdits(tree{"obsolete": absent})
	f.runGit("merge", "--no-ff", "--no-edit", f.runGit("commit-tree", "-p", forkPoint, "-m", "Old branch", forkPoint+"^{tree}"))
	f.runCommand(0, "import .")
	require.Equal(t, tree{"app": "1", "lib/split": "1", "lib/temporary": "1", "notes": "agent"}, f.readStore())
}

func TestImportKeepsAnotherRepositoryWhoseCommitWasFetched(t *testing.T) {
	f := startGitFixture(t, tree{"app/main": "1", "app/old": "1"})
	library := &gitFixture{f.fixture, gittest.InitRepository(t)}
	library.commitEdits(tree{"lib/main": "1"})
	f.Run("import", library.repository)
	f.runGit("fetch", "--quiet", library.repository, "main:library")
	f.commitEdits(tree{"app/old": absent})
	f.runCommand(0, "import .")
	require.Equal(t, tree{"app/main": "1", "lib/main": "1"}, f.readStore())
}
