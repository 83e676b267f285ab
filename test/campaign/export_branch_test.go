package campaign

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestExportKeepsAChangeThatUndoesASquashedOne(t *testing.T) {
	for name, importsInBetween := range map[string]bool{"one-import": false, "mixed-import": true} {
		t.Run(name, func(t *testing.T) {
			f := startGitFixture(t, tree{"a": "1"})
			f.SaveFiles("agent", tree{"debug": "1"})
			f.runCommand(0, "export . --branch night")
			if importsInBetween {
				f.commitEdits(tree{"b": "1"})
				f.runCommand(0, "import .")
			}
			f.commitEdits(tree{"debug": "1"})
			f.SaveFiles("agent", tree{"debug": absent})
			f.runCommand(0, "export . --branch night")
			f.runCommand(0, "import . --replace --force")
			require.Contains(t, f.runCommand(1, "export . --branch night"), `replaced its change to "debug"`)
		})
	}
}

func TestExportKeepsWorkThatARepeatedImportReplaced(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"first": "1"})
	f.runCommand(0, "export . --branch night")
	f.runCommand(0, "import . --replace")
	require.Contains(t, f.runCommand(1, "export . --branch night"), `"first"; repeat the export with --branch cutlog-3`)
	f.runCommand(0, "export . --branch cutlog-3")
}

func TestExportRefusesBranchesThatAreInUse(t *testing.T) {
	f, linked := startGitFixture(t, tree{"a": "1"}), t.TempDir()
	f.SaveFiles("agent", tree{"a": "2"})
	f.runCommand(0, "export . --branch night")
	f.commitEdits(tree{"a": "3"})
	f.runGit("worktree", "add", linked, "night")
	require.Error(t, gittest.NewGitCommand(linked, "rebase", "main").Run())
	f.runGit("symbolic-ref", "refs/heads/alias", "refs/heads/night")
	f.SaveFiles("agent", tree{"b": "1"})
	require.Contains(t, f.runCommand(1, "export . --branch night"), "being rebased")
	require.Contains(t, f.runCommand(1, "export . --branch alias"), "symbolic ref")
	require.Contains(t, f.runCommand(1, "export "+gittest.InitRepository(t)+" --branch main"), "checked out")
}

func TestExportCreatesABranchNamedLikeGitDescribe(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	name := "v1-3-g" + f.runGit("rev-parse", "--short", "HEAD")
	f.runCommand(0, "export . --branch "+name)
	f.runGit("show-ref", "--verify", "refs/heads/"+name)
}

func TestExportNeverLacksAFileThatDoesNotDecode(t *testing.T) {
	f := startGitFixture(t, tree{"imported": "1"})
	wrongPart := content.Part{Data: []byte("wrong")}
	f.SaveStored("broken", testcluster.NewStoredPut("imported", 1, []byte("right"), wrongPart),
		testcluster.NewStoredPut("created", 0, []byte("right"), wrongPart))
	refusal := f.runCommand(1, "export . --branch night --parent main")
	require.Empty(t, f.runGit("branch", "--list", "night"))
	f.runAdvisedCommands(refusal)
	require.Contains(t, f.runCommand(0, "export . --branch night --parent main"), "does not decode")
	require.Equal(t, "1", f.runGit("show", "night:imported"))
}

func TestExportFindsAnUnrecordedImportOfAnyAgent(t *testing.T) {
	f, ctx := &gitFixture{startFixture(t), gittest.InitRepository(t)}, testcluster.NewContext(t)
	agent, err := f.Store.OpenAgent(ctx, "nightly")
	require.NoError(t, err)
	for _, path := range []string{"a", "b"} {
		files := []client.Operation{client.Put(path, []byte("1"), client.Base{})}
		_, err := agent.Save(ctx, client.Change{Message: "Import git commit " + f.commitEdits(tree{path: "1"}), Files: files})
		require.NoError(t, err)
	}
	require.NoError(t, control.NewClient(f.Connect("")).PutImportTag(ctx, "git-"+f.runGit("rev-parse", "main^"), 1))
	require.Contains(t, f.runCommand(1, "export . --branch night"), "not recorded as complete")
	f.runCommand(0, "import .")
	f.runCommand(0, "export . --branch night")
	require.Equal(t, f.runGit("rev-parse", "main"), f.runGit("rev-parse", "night"))
}

// commitEmptyDirectory returns a commit that has only the file a of HEAD, and an empty directory.
func (f *gitFixture) commitEmptyDirectory() string {
	treeID := f.writeTree("100644 blob "+f.runGit("rev-parse", "HEAD:a")+"\ta", "040000 tree "+f.writeTree()+"\tempty")
	return f.runGit("commit-tree", "-m", "Empty directory", treeID)
}

func TestImportWarnsIfAnExportWouldHaveAnotherTreeID(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.commitEdits(tree{"b/c/d": "1", "b/c.e": "executable:1", "b/f/g": "1", "b0": "symlink:a"})
	require.Empty(t, f.runCommand(0, "import ."))
	require.Contains(t, f.runCommand(0, "import . --replace --ref "+f.commitEmptyDirectory()),
		"has tree "+getTreeID(t, f.repository, "main^"))
	f.runCommand(0, "export . --branch night --root")
	require.Equal(t, getTreeID(t, f.repository, "main^"), getTreeID(t, f.repository, "night"), "the export lacks the empty directory")
}

func TestBinaryPatchAppliesInASHA256Repository(t *testing.T) {
	f := &gitFixture{startFixture(t), t.TempDir()}
	f.runGit("init", "--quiet", "--object-format=sha256")
	f.commitEdits(tree{"image": "\x00old"})
	require.Empty(t, f.runCommand(0, "import ."))
	expected := tree{"image": "\x00new", "created": "\x00"}
	gittest.RunGitWithInput(t, f.repository, f.Run("show", f.SaveFiles("agent", expected)), "apply")
	require.Equal(t, expected, gittest.ReadTree(t, f.repository))
}

func TestBinaryPatchAppliesWithEitherObjectFormat(t *testing.T) {
	for _, importLine := range []string{"import .", "import . --directory"} {
		t.Run(importLine, func(t *testing.T) {
			f, original := &gitFixture{startFixture(t), t.TempDir()}, tree{"image": "\x00old", "deleted": "\x00"}
			f.runGit("init", "--quiet", "--object-format=sha256")
			f.commitEdits(original)
			f.runCommand(0, importLine)
			sha1Repository := gittest.InitRepository(t)
			campaigntest.EditFiles(t, sha1Repository, original)
			directories := []string{f.CreateCheckout(), sha1Repository, f.repository}
			patch := f.Run("show", f.SaveFiles("agent", tree{"image": "\x00new", "deleted": absent, "created": "\x00\x01"}))
			for _, directory := range directories {
				gittest.RunGitWithInput(t, directory, patch, "apply")
				require.Equal(t, f.readStore(), gittest.ReadTree(t, directory))
				gittest.RunGitWithInput(t, directory, patch, "apply", "--reverse")
				require.Equal(t, original, gittest.ReadTree(t, directory))
			}
		})
	}
}

func TestExportSearchesEachPositionOnceForUnrecordedImports(t *testing.T) {
	f, ctx := &gitFixture{startFixture(t), gittest.InitRepository(t)}, testcluster.NewContext(t)
	cachePath := filepath.Join(f.repository, ".git/cutlog/searched-history-v1/1")
	formatHead := func() string {
		head, err := f.Store.GetHead(ctx)
		require.NoError(t, err)
		return fmt.Sprintf("%d %s", head.Position, head.HistoryHash)
	}
	f.SaveFiles("agent", tree{"a": "1"})
	f.runCommand(0, "export . --branch night")
	cached, err := os.ReadFile(cachePath)
	require.NoError(t, err)
	require.Equal(t, formatHead(), string(cached))

	agent, err := f.Store.OpenAgent(ctx, "nightly")
	require.NoError(t, err)
	files := []client.Operation{client.Put("b", nil, client.Base{})}
	_, err = agent.Save(ctx, client.Change{Message: "Import git commit " + f.runGit("rev-parse", "night"), Files: files})
	require.NoError(t, err)
	for _, content := range []string{string(cached), "", "2" + string(cached[1:]), "9" + string(cached[1:])} {
		require.NoError(t, os.WriteFile(cachePath, []byte(content), 0o666))
		require.Contains(t, f.runCommand(1, "export . --branch night"), "not recorded as complete")
	}
	// The export succeeds only if it does not read the positions that the cache covers.
	require.NoError(t, os.WriteFile(cachePath, []byte(formatHead()), 0o666))
	f.runCommand(0, "export . --branch night")
}

func TestBinaryPatchHasOneIndexLineWithoutASHA256Import(t *testing.T) {
	f := startGitFixture(t, tree{"image": "\x00old"})
	patch := f.Run("show", f.SaveFiles("agent", tree{"image": "\x00new"}))
	require.Regexp(t, `b/image\nindex \w{40}\.\.\w{40} 100644\nGIT binary patch\n`, patch)
}

func TestBinaryPatchIsTheSameWithoutSequencers(t *testing.T) {
	for format, indexLineCount := range map[string]int{"sha1": 1, "sha256": 2} {
		for _, importLine := range []string{"import .", "import . --directory"} {
			t.Run(format+" "+importLine, func(t *testing.T) {
				f := &gitFixture{startFixture(t), t.TempDir()}
				f.runGit("init", "--quiet", "--object-format="+format)
				f.commitEdits(tree{"image": "\x00old"})
				f.runCommand(0, importLine)
				position := f.SaveFiles("agent", tree{"image": "\x00new"})
				patch := f.Run("show", position)
				require.Equal(t, indexLineCount, strings.Count(patch, "\nindex "))
				f.GetNode("sequencer-1").Kill()
				require.Equal(t, patch, f.Run("show", position))
			})
		}
	}
}

func TestExportAfterAMixedImportIsTheSameWithoutTheExactOne(t *testing.T) {
	f := startGitFixture(t, tree{"broken": "1", "deleted": "1", "upstream": "1", "type": "1"})
	f.SaveFiles("agent", tree{"deleted": absent, "type": absent, "type/file": "2"})
	f.commitEdits(tree{"broken": "2", "upstream": absent})
	f.runCommand(0, "import .")
	f.SaveStored("broken", testcluster.NewStoredPut("broken", 3, []byte("right"), content.Part{Data: []byte("wrong")}))
	clone := f.createClone("--depth=1")
	for _, repository := range []string{f.repository, clone} {
		f.Run("export", repository, "--branch", "night")
	}
	require.Equal(t, gittest.RunGit(t, clone, "rev-parse", "night"), f.runGit("rev-parse", "night"))
	require.Equal(t, "deleted\ntype\ntype/file", f.runGit("diff", "--name-only", "--no-renames", "main", "night"))
}
