package syncs

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

// requireSyncIsRefused requires that a sync to position names exactly paths and changes nothing, and that its advice works.
func (f *fixture) requireSyncIsRefused(directory, position string, paths ...string) {
	f.T.Helper()
	files, changes := gittest.ReadTree(f.T, directory), f.RunIn(directory, 0, "changes")
	refusal := f.RunIn(directory, 1, "sync", "--at", position).Stderr
	require.Contains(f.T, refusal, ":\n  "+strings.Join(paths, "\n  ")+"\nsave or discard")
	require.Equal(f.T, files, gittest.ReadTree(f.T, directory))
	require.Equal(f.T, changes, f.RunIn(directory, 0, "changes"))
	require.Contains(f.T, f.runAdvisedCommand(directory, refusal), "at position "+position)
}

func TestSyncToAnEarlierPositionRefusesEditsThatWouldNotReturn(t *testing.T) {
	f, good := startFixture(t), formatNumberedLines("line", 20)
	original := tree{
		".gitattributes": "union merge=union\n", "whole": good, "hunk": good, "part": good, "mode": "1", "deleted": "1", "other": "1",
		"union": "old\n", "overlap": "old\n", "binary": "\x001", "disjoint": good, "removed": "1",
	}
	f.SaveFiles("setup", original)
	f.SaveFiles("setup", tree{
		"whole": "bug\n" + good, "hunk": "bug\n" + good, "part": "bug\n" + good + "feature\n", "mode": "executable:2", "deleted": absent,
		"union": "bug\n", "overlap": "bug\n", "binary": "\x002", "added": "1", "disjoint": "bug\n" + good, "removed": absent,
	})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{
		"whole": good, "hunk": good + "edit\n", "part": good + "feature\n", "mode": "2", "deleted": "1", "other": "2",
		"union": "fix\n", "overlap": "fix\n", "binary": "\x003", "added": "2", "disjoint": "bug\n" + good + "edit\n",
	})
	paths := []string{"added", "binary", "deleted", "hunk", "mode", "overlap", "part", "union", "whole"}
	for range 2 { // the second advice needs another directory
		f.requireSyncIsRefused(directory, "1", paths...)
	}
	runShell(t, directory, "rm deleted")
	f.RunIn(directory, 0, append([]string{"restore"}, slices.Delete(paths, 2, 3)...)...)
	edited := gittest.ReadTree(t, directory)
	f.RunIn(directory, 0, "sync", "--at", "1")
	maps.Copy(original, tree{"other": "2", "disjoint": good + "edit\n"})
	require.Equal(t, original, gittest.ReadTree(t, directory))
	f.RunIn(directory, 0, "sync")
	require.Equal(t, edited, gittest.ReadTree(t, directory))
}

func TestForwardStepOfABisectionRefusesAnUndoingEdit(t *testing.T) {
	f, text := startFixture(t), formatNumberedLines("line", 20)
	edited := tree{"src/main": "check\n" + text, "src/helper": "1"}
	f.SaveFiles("setup", tree{"src/main": text})
	f.SaveFiles("setup", edited)
	f.SaveFiles("setup", tree{"src/main": text, "src/helper": absent})
	directory := f.CreateCheckout("--prefix", "src")
	campaigntest.EditFiles(t, directory, edited)
	f.RunIn(directory, 0, "sync", "--at", "1")
	f.requireSyncIsRefused(directory, "2", "src/helper", "src/main")
	f.RunIn(directory, 0, "sync")
	require.Equal(t, edited, gittest.ReadTree(t, directory))
}

func TestSyncRefusesToAbsorbAFileWhoseDeletionTheCheckoutSaved(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"helper": "1"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"helper": absent})
	f.RunIn(directory, 0, "save")
	campaigntest.EditFiles(t, directory, tree{"helper": "1"})
	f.requireSyncIsRefused(directory, "1", "helper")
}

func TestSyncRefusesAnUndoingEditOfAResolvedConflict(t *testing.T) {
	f, text := startFixture(t), formatNumberedLines("line", 20)
	f.SaveFiles("setup", tree{"file": text})
	directory := f.CreateCheckout()
	f.SaveFiles("other", tree{"file": "theirs\n" + text})
	f.SaveFiles("other", tree{"file": "theirs\n" + text + "bug\n"})
	campaigntest.EditFiles(t, directory, tree{"file": "ours\n" + text})
	f.RunIn(directory, exitConflict, "sync")
	campaigntest.EditFiles(t, directory, tree{"file": "theirs\n" + text})
	f.requireSyncIsRefused(directory, "2", "file")
}

func TestSyncRefusesNeitherIgnoredOutputNorAnEditThatArrives(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"parser.c": "1"})
	f.SaveFiles("setup", tree{"parser.c": "2"})
	f.SaveFiles("setup", tree{"parser.c": absent, ".gitignore": "parser.c\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"parser.c": "2", "new": "1"})
	f.SaveFiles("other", tree{"new": "1"})
	for _, position := range []string{"4", "2"} {
		f.RunIn(directory, 0, "sync", "--at", position)
	}
	require.Contains(t, f.RunIn(directory, exitConflict, "sync", "--at", "1").Stderr, "parser.c: not written")
	require.Equal(t, tree{"parser.c": "2"}, gittest.ReadTree(t, directory))
}

func TestSyncRefusesAnUndoingEditThatAnEarlierRuleIgnores(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "added\n"})
	f.SaveFiles("setup", tree{".gitignore": "", "added": "good"})
	f.SaveFiles("setup", tree{"added": absent})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"added": "good"})
	f.RunIn(directory, 0, "sync", "--at", "1")
	f.requireSyncIsRefused(directory, "2", "added")
}

func TestSyncRefusesToSplitAMoveThatUndoesARename(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"old": "content"})
	f.SaveFiles("setup", tree{"old": absent, "new": "content"})
	f.SaveFiles("setup", tree{"other": "1"})
	directory := f.CreateCheckout()
	runShell(t, directory, "mv new old")
	f.requireSyncIsRefused(directory, "1", "old")

	runShell(t, directory, "mv old new")
	f.RunIn(directory, 0, "sync", "--at", "1")
	runShell(t, directory, "rm old")
	f.requireSyncIsRefused(directory, "2", "old")
	f.RunIn(directory, 0, "sync")
	require.Equal(t, "deleted  new\n", f.RunIn(directory, 0, "changes").Stdout)
}
