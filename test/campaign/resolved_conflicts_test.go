package campaign

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestRestoreKeepsANewFileAtThePathOfAResolvedConflict(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"a": "1", "b": "1"})
	f.saveFiles("other", tree{"a": absent})
	for _, line := range []string{"sync", "save b", "restore b"} {
		directory := f.createCheckout("--at", "1")
		editFiles(t, directory, tree{"a": "2"})
		f.runIn(directory, exitConflict, "sync")
		editFiles(t, directory, tree{"a": absent})
		f.runIn(directory, 0, strings.Fields(line)...)
		editFiles(t, directory, tree{"a": "new"})
		f.runIn(directory, 0, "restore", ".")
		require.Equal(t, tree{"a": "new", "b": "1"}, gittest.ReadTree(t, directory), line)
	}
}

func TestConflictsWithEqualNameAndContentAreResolvedSeparately(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"a/file": "1", "b/file": "1"})
	f.saveFiles("other", tree{"a/file": absent, "b/file": absent})
	for _, test := range []struct{ script, line string }{
		{"", "restore b"}, {"", "save b --resolved b"}, {"mv b c", "save c --resolved c"},
	} {
		directory := f.createCheckout("--at", "1")
		editFiles(t, directory, tree{"a/file": "2", "b/file": "2"})
		f.runIn(directory, exitConflict, "sync", "--at", "2")
		runShell(t, directory, test.script)
		f.runIn(directory, 0, strings.Fields(test.line)...)
		runShell(t, directory, "mv a moved")
		require.Contains(t, f.runIn(directory, exitConflict, "save").Stderr, "moved/file")
	}
}

func TestConflictWithADeletionReturnsWithItsFile(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"old/a": "1", "b": "1"})
	f.saveFiles("other", tree{"old/a": absent})
	for _, line := range []string{"sync", "save b", "changes"} {
		directory := f.createCheckout("--at", "1")
		editFiles(t, directory, tree{"old/a": "2"})
		f.runIn(directory, exitConflict, "sync")
		runShell(t, directory, "mv old new")
		f.runIn(directory, 0, strings.Fields(line)...)
		runShell(t, directory, "mv new old")
		f.runIn(directory, exitConflict, "save")
		editFiles(t, directory, tree{"old/a": "3"})
		f.runIn(directory, exitConflict, "save")
		f.runIn(directory, 0, "restore", "old/a")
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
			f.saveFiles("setup", tree{"a": "1", "b": "1"})
			directory := f.createCheckout()
			editFiles(t, directory, tree{"a": "2"})
			f.saveFiles("other", tree{"a": test.storedContent})
			f.runIn(directory, exitConflict, "sync")
			f.saveFiles("other", tree{"a": "2"})
			f.runIn(directory, 0, "sync")
			runShell(t, directory, test.script)
			f.runIn(directory, 0, "save")
		})
	}
}

func TestExclusionEndsTheConflictOfAFileThatTheStoreDeleted(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{".env": "SECRET=\n"})
	directory := f.createCheckout()
	editFiles(t, directory, tree{".env": secret, "source": "1"})
	f.saveFiles("other", tree{".env": absent, ".gitignore": ".env\n"})
	f.runIn(directory, exitConflict, "sync")
	f.runIn(directory, exitConflict, "save")
	editFiles(t, directory, tree{".cutlog/exclude": "/.env\n"})
	f.runIn(directory, 0, "save")
	f.runIn(directory, 0, "restore", ".")
	require.Equal(t, ".gitignore\nsource\n", f.Run("ls"))
	require.FileExists(t, directory+"/.env")
}

func TestOlderExclusionKeepsTheConflictOfAFileThatTheStoreDeleted(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"saved.log": "1", "restored.log": "2"})
	directory := f.createCheckout()
	editFiles(t, directory, tree{".cutlog/exclude": "*.log\n", "saved.log": "3", "restored.log": "4"})
	f.saveFiles("other", tree{"saved.log": absent, "restored.log": absent})
	f.runIn(directory, exitConflict, "sync")
	f.runIn(directory, exitConflict, "save")
	f.runIn(directory, 0, "restore", "restored.log")
	f.runIn(directory, 0, "save", "--resolved", "saved.log")
	require.Equal(t, "saved.log\n", f.Run("ls"))
	require.NoFileExists(t, directory+"/restored.log")
}

func TestExclusionEndsTheConflictOfAFileThatWasIgnoredBeforeItsDeletion(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{".env": "SECRET=\n", ".gitignore": ".env\n"})
	directory := f.createCheckout()
	editFiles(t, directory, tree{".env": secret})
	f.saveFiles("other", tree{".env": absent})
	f.runIn(directory, exitConflict, "sync")
	editFiles(t, directory, tree{".cutlog/exclude": "/.env\n"})
	require.Equal(t, "nothing to save\n", f.runIn(directory, 0, "save").Stdout)
	require.FileExists(t, directory+"/.env")
}
