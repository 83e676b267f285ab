package campaign

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestSyncRoundTripKeepsEditsThatUndoAChange(t *testing.T) {
	f, good := startFixture(t), formatNumberedLines("line", 20)
	bad := strings.Replace(good, "line_5 ", "bug ", 1)
	f.saveFiles("setup", tree{"whole": good, "hunk": good, "mode": "1", "deleted": "1", "other": "1"})
	f.saveFiles("setup", tree{"other": "2"})
	f.saveFiles("setup", tree{"whole": bad, "hunk": bad, "mode": "executable:1", "deleted": absent})
	directory := f.createCheckout()
	expected := tree{"whole": good, "hunk": good + "edit\n", "mode": "1", "deleted": "1"}
	editFiles(t, directory, expected)
	for _, position := range []string{"2", "2", "1", "2", "3"} {
		f.runIn(directory, 0, "sync", "--at", position)
		expected["other"] = min(position, "2")
		require.Equal(t, expected, gittest.ReadTree(t, directory))
	}
	f.runIn(directory, 0, "save")
	require.Equal(t, expected, gittest.ReadTree(t, f.createCheckout()))
}

func TestSyncLeavesAFileWhoseEditUndoesPartOfAChange(t *testing.T) {
	f, good := startFixture(t), formatNumberedLines("line", 20)
	original := tree{"text": good, "mode": "1"}
	f.saveFiles("setup", original)
	f.saveFiles("setup", tree{"text": "bug\n" + good + "feature\n", "mode": "executable:2"})
	directory, edited := f.createCheckout(), tree{"text": good + "feature\n", "mode": "2"}
	editFiles(t, directory, edited)
	require.Equal(t, 2, strings.Count(f.runIn(directory, exitConflict, "sync", "--at", "1").Stderr, "undoes part of a later change"))
	f.runIn(directory, 0, "sync")
	require.Equal(t, edited, gittest.ReadTree(t, directory))

	f.runIn(directory, exitConflict, "sync", "--at", "1")
	f.runIn(directory, 0, "save", "text")
	f.runIn(directory, 0, "restore", "mode")
	f.runIn(directory, 0, "sync", "--at", "1")
	require.Equal(t, original, gittest.ReadTree(t, directory))
	require.Equal(t, edited["text"], f.Run("cat", "text"))
}
