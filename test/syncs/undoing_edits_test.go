package syncs

import (
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

var preservedFileWarning = regexp.MustCompile(`cutlog: (\S+): .* that version is in (\S+)`)

// syncAndReadPreservedFiles syncs to each of positions, and returns the copies that the warnings name, by their original paths.
func (f *fixture) syncAndReadPreservedFiles(directory string, positions ...string) tree {
	files := tree{}
	for _, position := range positions {
		for _, match := range preservedFileWarning.FindAllStringSubmatch(f.RunIn(directory, 0, "sync", "--at", position).Stderr, -1) {
			files[match[1]] = gittest.ReadTree(f.T, directory+"/"+path.Dir(match[2]))[path.Base(match[2])]
		}
	}
	return files
}

func TestSyncToAnEarlierPositionPreservesEditsThatUndoAChange(t *testing.T) {
	f, good := startFixture(t), formatNumberedLines("line", 20)
	original := tree{"whole": good, "hunk": good, "part": good, "mode": "1", "deleted": "1", "other": "1"}
	f.SaveFiles("setup", original)
	f.SaveFiles("setup", tree{
		"whole": "bug\n" + good, "hunk": "bug\n" + good, "part": "bug\n" + good + "feature\n", "mode": "executable:2", "deleted": absent,
	})
	directory := f.CreateCheckout()
	edited := tree{"whole": good, "hunk": good + "edit\n", "part": good + "feature\n", "mode": "2", "deleted": "1"}
	campaigntest.EditFiles(t, directory, edited)
	campaigntest.EditFiles(t, directory, tree{"other": "2"})
	require.Equal(t, edited, f.syncAndReadPreservedFiles(directory, "1"))
	f.RunIn(directory, 0, "restore", ".")
	require.Equal(t, original, gittest.ReadTree(t, directory))
	require.Empty(t, f.syncAndReadPreservedFiles(directory, "2"))
	require.Contains(t, f.RunIn(directory, 0, "save").Stderr, "holds 5 unsaved versions")
}

func TestForwardStepOfABisectionPreservesAnUndoingEdit(t *testing.T) {
	f, text := startFixture(t), formatNumberedLines("line", 20)
	edited := tree{"main": "check\n" + text, "helper": "1"}
	f.SaveFiles("setup", tree{"main": text})
	f.SaveFiles("setup", edited)
	f.SaveFiles("setup", tree{"main": text, "helper": absent})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, edited)
	require.Equal(t, edited, f.syncAndReadPreservedFiles(directory, "1", "2", "3"))
}

func TestSyncPreservesAFileWhoseDeletionTheCheckoutSaved(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"helper": "1"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"helper": absent})
	f.RunIn(directory, 0, "save")
	campaigntest.EditFiles(t, directory, tree{"helper": "1"})
	require.Equal(t, tree{"helper": "1"}, f.syncAndReadPreservedFiles(directory, "1", "2"))
}

func TestSyncPreservesAnUndoingEditOfAResolvedConflict(t *testing.T) {
	f, text := startFixture(t), formatNumberedLines("line", 20)
	f.SaveFiles("setup", tree{"file": text})
	directory := f.CreateCheckout()
	f.SaveFiles("other", tree{"file": "theirs\n" + text})
	f.SaveFiles("other", tree{"file": "theirs\n" + text + "bug\n"})
	campaigntest.EditFiles(t, directory, tree{"file": "ours\n" + text})
	f.RunIn(directory, exitConflict, "sync")
	edited := tree{"file": "theirs\n" + text}
	campaigntest.EditFiles(t, directory, edited)
	require.Equal(t, edited, f.syncAndReadPreservedFiles(directory, "2", "3"))
}

func TestSyncPreservesAnEditThatAUnionMergeCannotReverse(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitattributes": "union merge=union\n", "union": "old\n", "disjoint": "old\n1\n2\n"})
	f.SaveFiles("setup", tree{"union": "bug\n", "disjoint": "new\n1\n2\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"union": "fix\n", "disjoint": "new\n1\nedit\n"})
	require.Equal(t, tree{"union": "fix\n"}, f.syncAndReadPreservedFiles(directory, "1"))
}

func TestSyncPreservesNeitherIgnoredOutputNorAnEditThatArrives(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"parser.c": "1"})
	f.SaveFiles("setup", tree{"parser.c": "2"})
	f.SaveFiles("setup", tree{"parser.c": absent, ".gitignore": "parser.c\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"parser.c": "2", "new": "1"})
	f.SaveFiles("other", tree{"new": "1"})
	require.Empty(t, f.syncAndReadPreservedFiles(directory, "4", "2", "1"))
	require.Equal(t, tree{"parser.c": "1"}, gittest.ReadTree(t, directory))
}

func TestKnownIssueSyncRoundTripDoesNotReapplyAnUndoingEdit(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"file": "good\n"})
	f.SaveFiles("setup", tree{"file": "bug\n"})
	directory, edited := f.CreateCheckout(), tree{"file": "good\n"}
	campaigntest.EditFiles(t, directory, edited)
	require.Equal(t, edited, f.syncAndReadPreservedFiles(directory, "1", "2"))
	content := gittest.ReadTree(t, directory)["file"]
	knownissue.ExpectFailure(t, !strings.Contains(content, "bug"), "the file has its unsaved edit", content)
}

func TestSyncPreservesAnUndoingEditThatAnEarlierRuleIgnores(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "added\ntracked\n"})
	edited := tree{"added": "good", "tracked": "good"}
	f.SaveFiles("setup", tree{".gitignore": "tracked\n", "added": "good", "tracked": "good"})
	f.SaveFiles("setup", tree{"added": absent, "tracked": "bug"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, edited)
	f.RunIn(directory, exitConflict, "sync", "--at", "1")
	require.Equal(t, edited, f.syncAndReadPreservedFiles(directory, "2"))
}

func TestSaveRefusesHalfOfARenameWhoseTargetASyncPreserved(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"old": "content"})
	f.SaveFiles("setup", tree{"old": absent, "new": "content"})
	directory := f.CreateCheckout()
	runShell(t, directory, "mv new old")
	require.Equal(t, tree{"old": "content"}, f.syncAndReadPreservedFiles(directory, "1", "2"))
	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "new may have moved to old")
	runShell(t, directory, "mv .cutlog/preserved/* old")
	f.RunIn(directory, 0, "save")
	require.Equal(t, "old\n", f.Run("ls"))
}
