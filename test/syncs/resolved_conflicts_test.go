package syncs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestRestoreKeepsANewFileAtThePathOfAResolvedConflict(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"a": "1", "b": "1"})
	f.SaveFiles("other", tree{"a": absent})
	for _, line := range []string{"sync", "save b", "restore b"} {
		directory := f.CreateCheckout("--at", "1")
		campaigntest.EditFiles(t, directory, tree{"a": "2"})
		f.RunIn(directory, exitConflict, "sync")
		campaigntest.EditFiles(t, directory, tree{"a": absent})
		f.RunIn(directory, 0, strings.Fields(line)...)
		campaigntest.EditFiles(t, directory, tree{"a": "new"})
		f.RunIn(directory, 0, "restore", ".")
		require.Equal(t, tree{"a": "new", "b": "1"}, gittest.ReadTree(t, directory), line)
	}
}

func TestConflictsWithEqualNameAndContentAreResolvedSeparately(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"a/file": "1", "b/file": "1"})
	f.SaveFiles("other", tree{"a/file": absent, "b/file": absent})
	for _, test := range []struct{ script, line string }{
		{"", "restore b"}, {"", "save b --resolved b"}, {"mv b c", "save c --resolved c"},
	} {
		directory := f.CreateCheckout("--at", "1")
		campaigntest.EditFiles(t, directory, tree{"a/file": "2", "b/file": "2"})
		f.RunIn(directory, exitConflict, "sync", "--at", "2")
		runShell(t, directory, test.script)
		f.RunIn(directory, 0, strings.Fields(test.line)...)
		runShell(t, directory, "mv a moved")
		require.Contains(t, f.RunIn(directory, exitConflict, "save").Stderr, "moved/file")
	}
}

func TestConflictWithADeletionReturnsWithItsFile(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"old/a": "1", "b": "1"})
	f.SaveFiles("other", tree{"old/a": absent})
	for _, line := range []string{"sync", "save b", "changes"} {
		directory := f.CreateCheckout("--at", "1")
		campaigntest.EditFiles(t, directory, tree{"old/a": "2"})
		f.RunIn(directory, exitConflict, "sync")
		runShell(t, directory, "mv old new")
		f.RunIn(directory, 0, strings.Fields(line)...)
		runShell(t, directory, "mv new old")
		f.RunIn(directory, exitConflict, "save")
		campaigntest.EditFiles(t, directory, tree{"old/a": "3"})
		f.RunIn(directory, exitConflict, "save")
		f.RunIn(directory, 0, "restore", "old/a")
		require.NoFileExists(t, directory+"/old/a")
	}
}

func TestSyncToAnEqualFileEndsItsConflict(t *testing.T) {
	for name, test := range map[string]struct{ storedContent, script string }{
		"deletion, then edit": {absent, "echo 3 >a"},
		"deletion, then move": {absent, "mkdir moved; mv a moved"},
		"binary, then edit":   {"\x00", "echo 3 >a"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.SaveFiles("setup", tree{"a": "1", "b": "1"})
			directory := f.CreateCheckout()
			campaigntest.EditFiles(t, directory, tree{"a": "2"})
			f.SaveFiles("other", tree{"a": test.storedContent})
			f.RunIn(directory, exitConflict, "sync")
			f.SaveFiles("other", tree{"a": "2"})
			f.RunIn(directory, 0, "sync")
			runShell(t, directory, test.script)
			f.RunIn(directory, 0, "save")
		})
	}
}

func TestExclusionEndsTheConflictOfAFileThatTheStoreDeleted(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".env": "SECRET=\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{".env": secret, "source": "1"})
	f.SaveFiles("other", tree{".env": absent, ".gitignore": ".env\n"})
	f.RunIn(directory, exitConflict, "sync")
	f.RunIn(directory, exitConflict, "save")
	campaigntest.EditFiles(t, directory, tree{".cutlog/exclude": "/.env\n"})
	f.RunIn(directory, 0, "save")
	f.RunIn(directory, 0, "restore", ".")
	require.Equal(t, ".gitignore\nsource\n", f.Run("ls"))
	require.FileExists(t, directory+"/.env")
}

func TestOlderExclusionKeepsTheConflictOfAFileThatTheStoreDeleted(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"saved.log": "1", "restored.log": "2"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{".cutlog/exclude": "*.log\n", "saved.log": "3", "restored.log": "4"})
	f.SaveFiles("other", tree{"saved.log": absent, "restored.log": absent})
	f.RunIn(directory, exitConflict, "sync")
	f.RunIn(directory, exitConflict, "save")
	f.RunIn(directory, 0, "restore", "restored.log")
	f.RunIn(directory, 0, "save", "--resolved", "saved.log")
	require.Equal(t, "saved.log\n", f.Run("ls"))
	require.NoFileExists(t, directory+"/restored.log")
}

func TestExclusionEndsTheConflictOfAFileThatWasIgnoredBeforeItsDeletion(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".env": "SECRET=\n", ".gitignore": ".env\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{".env": secret})
	f.SaveFiles("other", tree{".env": absent})
	f.RunIn(directory, exitConflict, "sync")
	campaigntest.EditFiles(t, directory, tree{".cutlog/exclude": "/.env\n"})
	require.Equal(t, "nothing to save\n", f.RunIn(directory, 0, "save").Stdout)
	require.FileExists(t, directory+"/.env")
}
