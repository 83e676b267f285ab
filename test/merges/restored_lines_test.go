package merges

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

func TestUnionMergeRestoresNoLineThatASideRemoved(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{
		".gitattributes": "*.log merge=union\n", "reverted.log": text, "agent.log": "1\n2\n", "upstream.log": "1\n2\n",
		"old.log": text + "x\n", "binary.log": "\x001",
	})
	position := f.SaveFiles("agent", tree{"reverted.log": text + "bad\n"})
	f.RunCommand(0, "export . --branch night")
	f.SquashBranch("night")
	f.Run("revert", position)
	f.SaveFiles("agent", tree{
		"agent.log": "1\n", "upstream.log": "1\n2\nagent\n", "old.log": text, "added.log": "agent\n", "binary.log": "\x00agent",
	})
	f.CommitEdits(tree{
		"reverted.log": text + "bad\nupstream\n", "agent.log": "1\n2\nupstream\n", "upstream.log": "1\n", "added.log": "upstream\n",
		"old.log": absent, "new.log": text + "x\nupstream\n", "binary.log": "\x00upstream",
	})
	f.RequireConflicts("binary.log")
	f.RequireTreeAfterImport("--on-conflict source", tree{
		".gitattributes": "*.log merge=union\n", "reverted.log": text + "upstream\n", "agent.log": "1\nupstream\n", "upstream.log": "1\nagent\n",
		"new.log": text + "upstream\n", "added.log": "agent\nupstream\n", "binary.log": "\x00upstream",
	})
}

func TestUnionMergeAfterASquashHasTheLinesOfBothSides(t *testing.T) {
	for name, test := range map[string]struct {
		isSquashed, isReverted bool
		earlier, expected      string
	}{
		"squash":                      {true, false, "", "0\nexported\nagent\nlater\n"},
		"squash after upstream":       {true, false, "earlier\n", "0\nearlier\nexported\nagent\nlater\n"},
		"revert of the squashed line": {true, true, "earlier\n", "0\nagent\nearlier\nlater\n"},
		"export that is not taken":    {false, false, "", "0\nexported\nagent\nlater\n"},
	} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{".gitattributes": "log merge=union\n", "log": "0\n"})
			stored, upstream := "0\nexported\n", "0\n"+test.earlier
			f.SaveFiles("agent", tree{"log": stored})
			f.RunCommand(0, "export . --branch night")
			f.CommitEdits(tree{"log": upstream, "other": "1"})
			if test.isSquashed {
				map[bool]func(string){false: f.SquashWithoutTrailers, true: f.SquashBranch}[test.isReverted]("night")
				upstream += "exported\n"
			}
			if test.isReverted {
				stored = "0\n"
			}
			f.SaveFiles("agent", tree{"log": stored + "agent\n"})
			f.CommitEdits(tree{"log": upstream + "later\n"})
			f.RunCommand(0, "import .")
			require.Equal(t, test.expected, f.ReadStore()["log"])
		})
	}
}

func TestRenameOntoANewPathOfTheOtherSideConflictsInBothPaths(t *testing.T) {
	text, other := campaigntest.GenerateLines("line", 20), campaigntest.GenerateLines("other", 20)
	for name, test := range map[string]struct {
		store, source, expected tree
		side                    string
		conflicts               []string
	}{
		"onto a file": {
			tree{"a": text + "agent\n", "b": "created\n"}, tree{"a": absent, "b": text},
			tree{"a": text + "agent\n", "b": "created\n", "c": other}, "store", []string{"a", "b"},
		},
		"onto a file, and the rename wins": {
			tree{"a": text + "agent\n", "b": "created\n"}, tree{"a": absent, "b": text},
			tree{"b": text + "agent\n", "c": other}, "source", []string{"a", "b"},
		},
		"onto a directory": {
			tree{"a": text + "agent\n", "b/file": "created\n"}, tree{"a": absent, "b": text},
			tree{"a": text + "agent\n", "b/file": "created\n", "c": other}, "store", []string{"a", "b"},
		},
		"below a file": {
			tree{"a": text + "agent\n", "b": "created\n"}, tree{"a": absent, "b/file": text},
			tree{"a": text + "agent\n", "b": "created\n", "c": other}, "store", []string{"a", "b"},
		},
		"below a file, and the rename wins": {
			tree{"a": text + "agent\n", "b": "created\n"}, tree{"a": absent, "b/file": text},
			tree{"b/file": text + "agent\n", "c": other}, "source", []string{"a", "b"},
		},
		"below a file, by the store": {
			tree{"a": absent, "b/file": text}, tree{"b": "created\n"},
			tree{"a": text, "b": "created\n", "c": other}, "source", []string{"b"},
		},
		"onto another rename": {
			tree{"a": text + "agent\n", "c": absent, "b": other}, tree{"a": absent, "b": text},
			tree{"a": text + "agent\n", "b": other}, "store", []string{"a", "b"},
		},
		"onto another rename, which loses": {
			tree{"a": text + "agent\n", "c": absent, "b": other}, tree{"a": absent, "b": text},
			tree{"b": text + "agent\n", "c": other}, "source", []string{"a", "b"},
		},
		"by the store": {
			tree{"a": absent, "b": text}, tree{"a": text + "upstream\n", "b": "created\n"},
			tree{"a": text + "upstream\n", "b": "created\n", "c": other}, "source", []string{"a", "b"},
		},
		"of an edited file to a directory": {
			tree{"a": text + "agent\n"}, tree{"a": absent, "c": absent, "a/file": "created\n"},
			tree{"a": text + "agent\n"}, "store", []string{"a"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"a": text, "c": other})
			f.SaveFiles("agent", test.store)
			for path, description := range test.source {
				if description == absent {
					f.RunGit("rm", path)
					delete(test.source, path)
				}
			}
			f.CommitEdits(test.source)
			f.RequireConflicts(test.conflicts...)
			f.RequireTreeAfterImport("--on-conflict "+test.side, test.expected)
		})
	}
}

// startUpgradedFixture has an import of files as release ce48c43 recorded it.
func startUpgradedFixture(t *testing.T, files tree) *gitFixture {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	commit := f.CommitEdits(files)
	f.SaveFiles("import", files)
	require.NoError(t, control.NewClient(f.Connect("")).PutImportTag(testcluster.NewContext(t), "git-"+commit, f.GetHead()))
	return f
}

// To the store and the clone, the squash of an unrecorded export whose branch is gone is any commit with the exported edits.
func TestImportDoesNotRestoreWhatAnUnrecordedExportHad(t *testing.T) {
	text, created := campaigntest.GenerateLines("line", 20), campaigntest.GenerateLines("created", 20)
	edited := strings.Replace(text, "line5\n", "", 1)
	original := tree{"added": text, "removed": text, "old": "old\n" + edited, "deleted": "0", "mode": "1", "kept": text, "binary": "\x001"}
	f := startUpgradedFixture(t, original)
	position := f.SaveFiles("bad", tree{
		"added": text + "bad\n", "removed": edited, "old": "old\n" + edited + "bad\n", "deleted": absent, "mode": "executable:1",
		"created": "bad\n", "moved": created, "binary": "\x002",
	})
	f.SaveFiles("agent", tree{"kept": text + "first\n"})
	f.SaveFiles("agent", tree{"kept": text + "second\n"})
	f.Run("revert", position)
	f.CommitEdits(tree{
		"added": text + "bad\nupstream\n", "removed": edited, "old": absent, "new": "old\n" + edited + "bad\n", "deleted": absent,
		"mode": "executable:1", "created": "bad\n", "renamed": created, "binary": "\x002", "kept": "upstream\n" + text, "upstream": "1",
	})
	f.RequireConflicts("added", "binary", "created", "deleted", "mode", "new", "old", "removed", "renamed")
	original["kept"], original["upstream"] = "upstream\n"+text+"second\n", "1"
	original["new"] = original["old"]
	delete(original, "old")
	f.RequireTreeAfterImport("--on-conflict store", original)

	// The same holds without any export.
	f.Run("revert", f.SaveFiles("agent", tree{"upstream": "2"}))
	f.CommitEdits(tree{"upstream": "2"})
	original["upstream"] = "2"
	f.RequireTreeAfterUndoConflict("source", original)
}

func TestImportChecksUnrecordedExportsBeforeAMergedOne(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := startUpgradedFixture(t, tree{"reverted": text})
	f.Run("revert", f.SaveFiles("bad", tree{"reverted": text + "bad\n"}))
	f.CommitEdits(tree{"reverted": text + "bad\n"})
	f.SaveFiles("agent", tree{"created": "1"})
	f.RunCommand(0, "export . --branch night")
	f.RunGit("merge", "--no-edit", "night")
	f.RequireConflicts("reverted")
	f.RequireTreeAfterImport("--on-conflict store", tree{"reverted": text, "created": "1"})
}

func TestLateSquashOfAnUnrecordedExportUndoesNoRevert(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	original := tree{"added": text, "deleted": "0", "kept": text}
	f := startUpgradedFixture(t, original)
	edits := tree{"added": text + "bad\n", "deleted": absent, "created": "bad\n"}
	position := f.SaveFiles("bad", edits)
	f.SaveFiles("agent", tree{"kept": text + "agent\n"})
	f.CommitEdits(tree{"kept": "upstream\n" + text})
	f.RunCommand(0, "import .")
	f.Run("revert", position)
	f.CommitEdits(tree{"kept": text, "added": "upstream\n" + text})
	original["kept"], original["added"] = text+"agent\n", "upstream\n"+text
	f.RequireTreeAfterImport("", original)
	edits["added"] = "upstream\n" + edits["added"]
	f.CommitEdits(edits)
	f.RequireConflicts("added", "created", "deleted")
	f.RequireTreeAfterImport("--on-conflict store", original)
}

func TestFirstImportAfterAnUpgradeRecordsTheExportsOnBranches(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	commit := f.CommitEdits(tree{"a": text})
	f.SaveFiles("import", tree{"a": text})
	f.PutImportTag("git-"+commit, 1)
	position := f.SaveFiles("bad", tree{"a": text + "bad\n"})
	head, err := f.Store.GetHead(testcluster.NewContext(t))
	require.NoError(t, err)
	f.RunGit("switch", "--create", "night")
	f.CommitEdits(tree{"a": text + "bad\n"})
	output, exitCode := f.RunShell("GIT_COMMITTER_NAME=cutlog GIT_COMMITTER_EMAIL=cutlog@localhost git commit --amend -m Export -m '" +
		lineage.Trailers{Position: head.Position, HistoryHash: head.HistoryHash.String()}.Format() + "'")
	require.Zero(t, exitCode, output)
	f.RunGit("switch", "main")
	f.Run("revert", position)
	f.CommitEdits(tree{"b": "1"})
	f.RunCommand(0, "import .")
	f.CollectHistory()
	f.SquashWithoutTrailers("night")
	f.RequireTreeAfterUndoConflict("store", tree{"a": text, "b": "1"})
}

func TestImportFollowsTheRevertOfASquashedRename(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"old": text})
	position := f.SaveFiles("agent", tree{"old": absent, "new": text})
	f.RunCommand(0, "export . --branch night")
	f.Run("revert", position)
	f.SquashBranch("night")
	f.RequireTreeAfterImport("", tree{"old": text})
	f.CommitEdits(tree{"new": text + "upstream\n"})
	f.RequireTreeAfterImport("", tree{"old": text + "upstream\n"})
	f.CommitEdits(tree{"new": absent})
	f.RequireConflicts("new", "old")
}

func TestUnionMergeKeepsBothHunksWholeAndRepeatsNoContext(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{".gitattributes": "log merge=union\n", "log": "a\nb\nc\n"})
	f.SaveFiles("agent", tree{"log": "a\nagent\nb\nc\n[\nagent\n]\n"})
	f.CommitEdits(tree{"log": "a\nupstream\nb\nc\n[\nupstream\n]\n"})
	f.RunCommand(0, "import .")
	require.Equal(t, "a\nagent\nupstream\nb\nc\n[\nagent\n]\n[\nupstream\n]\n", f.ReadStore()["log"])
}

func TestImportUsesTheMergeAttributeOfARenamesTarget(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"generated/.gitattributes": "a -merge\n", "a": text})
	f.SaveFiles("agent", tree{"a": text + "agent\n"})
	f.CommitEdits(tree{"a": absent, "generated/a": "upstream\n" + text})
	f.RequireConflicts("generated/a")
}
