package exports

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
			f := campaigntest.StartGitFixture(t, tree{"a": "1"})
			f.SaveFiles("agent", tree{"debug": "1"})
			f.RunCommand(0, "export . --branch night")
			if importsInBetween {
				f.CommitEdits(tree{"b": "1"})
				f.RunCommand(0, "import .")
			}
			f.CommitEdits(tree{"debug": "1"})
			f.SaveFiles("agent", tree{"debug": absent})
			f.RunCommand(0, "export . --branch night")
			f.RunCommand(0, "import . --replace --force")
			require.Contains(t, f.RunCommand(1, "export . --branch night"), `replaced its change to "debug"`)
		})
	}
}

func TestExportKeepsWorkThatARepeatedImportReplaced(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"first": "1"})
	f.RunCommand(0, "export . --branch night")
	f.RunCommand(0, "import . --replace")
	require.Contains(t, f.RunCommand(1, "export . --branch night"), `"first"; repeat the export with --branch cutlog-3`)
	f.RunCommand(0, "export . --branch cutlog-3")
}

func TestExportRefusesBranchesThatAreInUse(t *testing.T) {
	f, linked := campaigntest.StartGitFixture(t, tree{"a": "1"}), t.TempDir()
	f.SaveFiles("agent", tree{"a": "2"})
	f.RunCommand(0, "export . --branch night")
	f.CommitEdits(tree{"a": "3"})
	f.RunGit("worktree", "add", linked, "night")
	require.Error(t, gittest.NewGitCommand(linked, "rebase", "main").Run())
	f.RunGit("symbolic-ref", "refs/heads/alias", "refs/heads/night")
	f.SaveFiles("agent", tree{"b": "1"})
	require.Contains(t, f.RunCommand(1, "export . --branch night"), "being rebased")
	require.Contains(t, f.RunCommand(1, "export . --branch alias"), "symbolic ref")
	require.Contains(t, f.RunCommand(1, "export "+gittest.InitRepository(t)+" --branch main"), "checked out")
}

func TestExportCreatesABranchNamedLikeGitDescribe(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	name := "v1-3-g" + f.RunGit("rev-parse", "--short", "HEAD")
	f.RunCommand(0, "export . --branch "+name)
	f.RunGit("show-ref", "--verify", "refs/heads/"+name)
}

func TestExportNeverLacksAFileThatDoesNotDecode(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"imported": "1"})
	wrongPart := content.Part{Data: []byte("wrong")}
	f.SaveStored("broken", testcluster.NewStoredPut("imported", 1, []byte("right"), wrongPart),
		testcluster.NewStoredPut("created", 0, []byte("right"), wrongPart))
	refusal := f.RunCommand(1, "export . --branch night --parent main")
	require.Empty(t, f.RunGit("branch", "--list", "night"))
	require.Contains(t, refusal, "position 3: the version of \"created\"")
	f.Run("revert", "3")
	require.Contains(t, f.RunCommand(1, "export . --branch night --parent main"), "stored versions of 1 files")
	require.Contains(t, f.RunCommand(0, "export . --branch night --parent main --skip-unexportable"), "does not decode")
	require.Equal(t, "1", f.RunGit("show", "night:imported"))
}

func TestExportFindsAnUnrecordedImportOfAnyAgent(t *testing.T) {
	f, ctx := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t)), testcluster.NewContext(t)
	agent, err := f.Store.OpenAgent(ctx, "nightly")
	require.NoError(t, err)
	for _, path := range []string{"a", "b"} {
		files := []client.Operation{client.Put(path, []byte("1"), client.Base{})}
		_, err := agent.Save(ctx, client.Change{Message: "Import git commit " + f.CommitEdits(tree{path: "1"}), Files: files})
		require.NoError(t, err)
	}
	require.NoError(t, control.NewClient(f.Connect("")).PutImportTag(ctx, "git-"+f.RunGit("rev-parse", "main^"), 1))
	require.Contains(t, f.RunCommand(1, "export . --branch night"), "not recorded as complete")
	f.RunCommand(0, "import .")
	f.RunCommand(0, "export . --branch night")
	require.Equal(t, f.RunGit("rev-parse", "main"), f.RunGit("rev-parse", "night"))
}

// commitEmptyDirectory returns a commit that has only the file a of HEAD, and an empty directory.
func commitEmptyDirectory(f *gitFixture) string {
	treeID := writeTree(f, "100644 blob "+f.RunGit("rev-parse", "HEAD:a")+"\ta", "040000 tree "+writeTree(f)+"\tempty")
	return f.RunGit("commit-tree", "-m", "Empty directory", treeID)
}

func TestImportWarnsIfAnExportWouldHaveAnotherTreeID(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.CommitEdits(tree{"b/c/d": "1", "b/c.e": "executable:1", "b/f/g": "1", "b0": "symlink:a"})
	require.Empty(t, f.RunCommand(0, "import ."))
	require.Contains(t, f.RunCommand(0, "import . --replace --ref "+commitEmptyDirectory(f)),
		"has tree "+campaigntest.GetTreeID(t, f.Repository, "main^"))
	f.RunCommand(0, "export . --branch night --root")
	require.Equal(t, campaigntest.GetTreeID(t, f.Repository, "main^"), campaigntest.GetTreeID(t, f.Repository, "night"),
		"the export lacks the empty directory")
}

func TestBinaryPatchAppliesInASHA256Repository(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(t.TempDir())
	f.RunGit("init", "--quiet", "--object-format=sha256")
	f.CommitEdits(tree{"image": "\x00old"})
	require.Empty(t, f.RunCommand(0, "import ."))
	expected := tree{"image": "\x00new", "created": "\x00"}
	gittest.RunGitWithInput(t, f.Repository, f.Run("show", f.SaveFiles("agent", expected)), "apply")
	require.Equal(t, expected, gittest.ReadTree(t, f.Repository))
}

func TestBinaryPatchAppliesWithEitherObjectFormat(t *testing.T) {
	for _, importLine := range []string{"import .", "import . --directory"} {
		t.Run(importLine, func(t *testing.T) {
			f, original := campaigntest.StartFixture(t).WithRepository(t.TempDir()), tree{"image": "\x00old", "deleted": "\x00"}
			f.RunGit("init", "--quiet", "--object-format=sha256")
			f.CommitEdits(original)
			f.RunCommand(0, importLine)
			sha1Repository := gittest.InitRepository(t)
			campaigntest.EditFiles(t, sha1Repository, original)
			directories := []string{f.CreateCheckout(), sha1Repository, f.Repository}
			patch := f.Run("show", f.SaveFiles("agent", tree{"image": "\x00new", "deleted": absent, "created": "\x00\x01"}))
			for _, directory := range directories {
				gittest.RunGitWithInput(t, directory, patch, "apply")
				require.Equal(t, f.ReadStore(), gittest.ReadTree(t, directory))
				gittest.RunGitWithInput(t, directory, patch, "apply", "--reverse")
				require.Equal(t, original, gittest.ReadTree(t, directory))
			}
		})
	}
}

func TestExportSearchesEachPositionOnceForUnrecordedImports(t *testing.T) {
	f, ctx := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t)), testcluster.NewContext(t)
	cachePath := filepath.Join(f.Repository, ".git/cutlog/searched-history-v1/1")
	formatHead := func() string {
		head, err := f.Store.GetHead(ctx)
		require.NoError(t, err)
		return fmt.Sprintf("%d %s", head.Position, head.HistoryHash)
	}
	f.SaveFiles("agent", tree{"a": "1"})
	f.RunCommand(0, "export . --branch night")
	cached, err := os.ReadFile(cachePath)
	require.NoError(t, err)
	require.Equal(t, formatHead(), string(cached))

	agent, err := f.Store.OpenAgent(ctx, "nightly")
	require.NoError(t, err)
	files := []client.Operation{client.Put("b", nil, client.Base{})}
	_, err = agent.Save(ctx, client.Change{Message: "Import git commit " + f.RunGit("rev-parse", "night"), Files: files})
	require.NoError(t, err)
	for _, content := range []string{string(cached), "", "2" + string(cached[1:]), "9" + string(cached[1:])} {
		require.NoError(t, os.WriteFile(cachePath, []byte(content), 0o666))
		require.Contains(t, f.RunCommand(1, "export . --branch night"), "not recorded as complete")
	}
	// The export succeeds only if it does not read the positions that the cache covers.
	require.NoError(t, os.WriteFile(cachePath, []byte(formatHead()), 0o666))
	f.RunCommand(0, "export . --branch night")
}

func TestBinaryPatchHasOneIndexLineWithoutASHA256Import(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"image": "\x00old"})
	patch := f.Run("show", f.SaveFiles("agent", tree{"image": "\x00new"}))
	require.Regexp(t, `b/image\nindex \w{40}\.\.\w{40} 100644\nGIT binary patch\n`, patch)
}

func TestBinaryPatchIsTheSameWithoutSequencers(t *testing.T) {
	for format, indexLineCount := range map[string]int{"sha1": 1, "sha256": 2} {
		for _, importLine := range []string{"import .", "import . --directory"} {
			t.Run(format+" "+importLine, func(t *testing.T) {
				f := campaigntest.StartFixture(t).WithRepository(t.TempDir())
				f.RunGit("init", "--quiet", "--object-format="+format)
				f.CommitEdits(tree{"image": "\x00old"})
				f.RunCommand(0, importLine)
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
	f := campaigntest.StartGitFixture(t, tree{"broken": "1", "deleted": "1", "upstream": "1", "type": "1"})
	f.SaveFiles("agent", tree{"deleted": absent, "type": absent, "type/file": "2"})
	f.CommitEdits(tree{"broken": "2", "upstream": absent})
	f.RunCommand(0, "import .")
	f.SaveStored("broken", testcluster.NewStoredPut("broken", 3, []byte("right"), content.Part{Data: []byte("wrong")}))
	clone := f.CreateClone("--depth=1")
	for _, repository := range []string{f.Repository, clone} {
		f.Run("export", repository, "--branch", "night", "--skip-unexportable")
	}
	require.Equal(t, gittest.RunGit(t, clone, "rev-parse", "night"), f.RunGit("rev-parse", "night"))
	require.Equal(t, "deleted\ntype\ntype/file", f.RunGit("diff", "--name-only", "--no-renames", "main", "night"))
}
