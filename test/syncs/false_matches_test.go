package syncs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestRestoreKeepsNewFilesThatResembleAConflict(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"old/main.go": "base\n", "old/moved": "base\n", "text": "base\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory,
		tree{"old/main.go": "ours\n", "old/moved": "ours\n", "text": "ours\n", "new/main.go": "1", "saved/main.go": "2"})
	f.SaveFiles("other", tree{"old/main.go": absent, "old/moved": absent, "text": "theirs\n"})
	f.RunIn(directory, exitConflict, "sync")
	runShell(t, directory, "mv old/moved new; rm -r old; cp text backup")
	f.RunIn(directory, 0, "save", "saved")
	expected := gittest.ReadTree(t, directory)
	expected["text"] = "theirs\n"
	for range 2 {
		f.RunIn(directory, 0, "restore", ".")
		require.Equal(t, expected, gittest.ReadTree(t, directory))
	}
	f.RunIn(directory, exitConflict, "save")
	campaigntest.EditFiles(t, directory, tree{".cutlog/exclude": "backup\n"})
	f.RunIn(directory, 0, "save")
	require.Equal(t, "new/main.go\nnew/moved\nsaved/main.go\ntext\n", f.Run("ls"))
}

// createWithheldCheckout returns a checkout in which a sync has removed rules, which ignored the files of ignored.
func (f *fixture) createWithheldCheckout(rules string, tracked, ignored tree) string {
	tracked[".gitignore"] = rules
	f.SaveFiles("setup", tracked)
	directory := f.CreateCheckout()
	campaigntest.EditFiles(f.T, directory, ignored)
	f.SaveFiles("other", tree{".gitignore": "*.tmp\n"})
	f.RunIn(directory, 0, "sync")
	return directory
}

func TestRenamedTrackedFilesAreNotWithheld(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout("/app.json\n/dist\n/build\n",
		tree{"defaults/app.json": "{}", "static/page": "1", "static/empty": "", "tools/build/main.go": "2"},
		tree{"app.json": "{}", "dist/page": "1", "dist/empty": "", "build/object": "3"})
	runShell(t, directory, "mv defaults config; mv static public; rm -r build; mv tools internal; echo edit >internal/build/main.go")
	f.RunIn(directory, 0, "save", "--allow-deletions")
	require.Equal(t, ".gitignore\nconfig/app.json\ninternal/build/main.go\npublic/empty\npublic/page\n", f.Run("ls"))
}

func TestSaveRefusesARenameWhoseEditedTargetIsWithheld(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout("build/\n", tree{"tools/build/main.go": "1"}, tree{"build/object": "2"})
	runShell(t, directory, "mv tools internal; echo edit >internal/build/main.go")
	for range 2 {
		require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "internal/build/main.go has the name")
	}
	f.runAdvisedCommand(directory, f.RunIn(directory, 1, "save").Stderr)
	require.Equal(t, ".gitignore\ninternal/build/main.go\n", f.Run("ls"))
}

func TestEditedCopyOfAWithheldFileIsWithheld(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout(".env\nkeys/\n", tree{"api/main.go": "1"}, tree{"api/.env": secret, "api/keys/key": secret})
	runShell(t, directory, "cp -r api worker; echo PORT=2 | tee -a worker/.env worker/keys/key")
	f.excludeRefusedPaths(directory)
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\napi/main.go\nworker/main.go\n", f.Run("ls"))
}

func TestWithheldContentIsNotSavedFromAPathThatWasNeverIgnored(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout("/api/.env\nkeys/\n", tree{"api/main.go": "1"}, tree{"api/.env": secret, "keys/key": secret})
	runShell(t, directory, "cp api/.env copy; mv keys/key extracted; cp -r api worker; echo PORT=2 >>worker/.env")
	f.excludeRefusedPaths(directory)
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\napi/main.go\nworker/main.go\n", f.Run("ls"))
}
