package campaign

import (
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

var preservedFileWarning = regexp.MustCompile(`cutlog: (\S+): .* that version is in (\S+)`)

// syncAndReadPreservedFiles syncs to each of positions, and returns the copies that the warnings name, by their original paths.
func (f *fixture) syncAndReadPreservedFiles(directory string, positions ...string) tree {
	files := tree{}
	for _, position := range positions {
		for _, match := range preservedFileWarning.FindAllStringSubmatch(f.runIn(directory, 0, "sync", "--at", position).Stderr, -1) {
			files[match[1]] = gittest.ReadTree(f.t, directory+"/"+path.Dir(match[2]))[path.Base(match[2])]
		}
	}
	return files
}

func TestSyncToAnEarlierPositionPreservesEditsThatUndoAChange(t *testing.T) {
	f, good := startFixture(t), formatNumberedLines("line", 20)
	original := tree{"whole": good, "hunk": good, "part": good, "mode": "1", "deleted": "1", "other": "1"}
	f.saveFiles("setup", original)
	f.saveFiles("setup", tree{
		"whole": "bug\n" + good, "hunk": "bug\n" + good, "part": "bug\n" + good + "feature\n", "mode": "executable:2", "deleted": absent,
	})
	directory := f.createCheckout()
	edited := tree{"whole": good, "hunk": good + "edit\n", "part": good + "feature\n", "mode": "2", "deleted": "1"}
	editFiles(t, directory, edited)
	editFiles(t, directory, tree{"other": "2"})
	require.Equal(t, edited, f.syncAndReadPreservedFiles(directory, "1"))
	f.runIn(directory, 0, "restore", ".")
	require.Equal(t, original, gittest.ReadTree(t, directory))
	require.Empty(t, f.syncAndReadPreservedFiles(directory, "2"))
	require.Contains(t, f.runIn(directory, 0, "save").Stderr, "holds 5 unsaved versions")
}

func TestForwardStepOfABisectionPreservesAnUndoingEdit(t *testing.T) {
	f, text := startFixture(t), formatNumberedLines("line", 20)
	edited := tree{"main": "check\n" + text, "helper": "1"}
	f.saveFiles("setup", tree{"main": text})
	f.saveFiles("setup", edited)
	f.saveFiles("setup", tree{"main": text, "helper": absent})
	directory := f.createCheckout()
	editFiles(t, directory, edited)
	require.Equal(t, edited, f.syncAndReadPreservedFiles(directory, "1", "2", "3"))
}

func TestSyncPreservesAFileWhoseDeletionTheCheckoutSaved(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"helper": "1"})
	directory := f.createCheckout()
	editFiles(t, directory, tree{"helper": absent})
	f.runIn(directory, 0, "save")
	editFiles(t, directory, tree{"helper": "1"})
	require.Equal(t, tree{"helper": "1"}, f.syncAndReadPreservedFiles(directory, "1", "2"))
}

func TestSyncPreservesAnUndoingEditOfAResolvedConflict(t *testing.T) {
	f, text := startFixture(t), formatNumberedLines("line", 20)
	f.saveFiles("setup", tree{"file": text})
	directory := f.createCheckout()
	f.saveFiles("other", tree{"file": "theirs\n" + text})
	f.saveFiles("other", tree{"file": "theirs\n" + text + "bug\n"})
	editFiles(t, directory, tree{"file": "ours\n" + text})
	f.runIn(directory, exitConflict, "sync")
	edited := tree{"file": "theirs\n" + text}
	editFiles(t, directory, edited)
	require.Equal(t, edited, f.syncAndReadPreservedFiles(directory, "2", "3"))
}

func TestSyncPreservesAnEditThatAUnionMergeCannotReverse(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{".gitattributes": "union merge=union\n", "union": "old\n", "disjoint": "old\n1\n2\n"})
	f.saveFiles("setup", tree{"union": "bug\n", "disjoint": "new\n1\n2\n"})
	directory := f.createCheckout()
	editFiles(t, directory, tree{"union": "fix\n", "disjoint": "new\n1\nedit\n"})
	require.Equal(t, tree{"union": "fix\n"}, f.syncAndReadPreservedFiles(directory, "1"))
}

func TestSyncPreservesNeitherIgnoredOutputNorAnEditThatArrives(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"parser.c": "1"})
	f.saveFiles("setup", tree{"parser.c": "2"})
	f.saveFiles("setup", tree{"parser.c": absent, ".gitignore": "parser.c\n"})
	directory := f.createCheckout()
	editFiles(t, directory, tree{"parser.c": "2", "new": "1"})
	f.saveFiles("other", tree{"new": "1"})
	require.Empty(t, f.syncAndReadPreservedFiles(directory, "4", "2", "1"))
	require.Equal(t, tree{"parser.c": "1"}, gittest.ReadTree(t, directory))
}

func TestKnownIssueSyncRoundTripDoesNotReapplyAnUndoingEdit(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"file": "good\n"})
	f.saveFiles("setup", tree{"file": "bug\n"})
	directory, edited := f.createCheckout(), tree{"file": "good\n"}
	editFiles(t, directory, edited)
	require.Equal(t, edited, f.syncAndReadPreservedFiles(directory, "1", "2"))
	content := gittest.ReadTree(t, directory)["file"]
	knownissue.ExpectFailure(t, !strings.Contains(content, "bug"), "the file has its unsaved edit", content)
}

func TestSyncPreservesAnUndoingEditThatAnEarlierRuleIgnores(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{".gitignore": "added\ntracked\n"})
	edited := tree{"added": "good", "tracked": "good"}
	f.saveFiles("setup", tree{".gitignore": "tracked\n", "added": "good", "tracked": "good"})
	f.saveFiles("setup", tree{"added": absent, "tracked": "bug"})
	directory := f.createCheckout()
	editFiles(t, directory, edited)
	f.runIn(directory, exitConflict, "sync", "--at", "1")
	require.Equal(t, edited, f.syncAndReadPreservedFiles(directory, "2"))
}

func TestSaveRefusesHalfOfARenameWhoseTargetASyncPreserved(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"old": "content"})
	f.saveFiles("setup", tree{"old": absent, "new": "content"})
	directory := f.createCheckout()
	runShell(t, directory, "mv new old")
	require.Equal(t, tree{"old": "content"}, f.syncAndReadPreservedFiles(directory, "1", "2"))
	require.Contains(t, f.runIn(directory, 1, "save").Stderr, "new may have moved to old")
	runShell(t, directory, "mv .cutlog/preserved/* old")
	f.runIn(directory, 0, "save")
	require.Equal(t, "old\n", f.Run("ls"))
}
