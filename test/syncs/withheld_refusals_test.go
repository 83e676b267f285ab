package syncs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
)

func TestAdvisedExclusionWorksUnderANegatedPattern(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "*.json\n", "api/main.go": "1", "defaults": "2"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"api/config.json": secret})
	f.SaveFiles("other", tree{".gitignore": "*.json\n!config.json\n"})
	f.RunIn(directory, 0, "sync")
	runShell(t, directory, "cp -r api worker")
	f.excludeRefusedPaths(directory)
	f.RunIn(directory, 0, "save")
	runShell(t, directory, "mv defaults api/config.json")
	f.RunIn(directory, 1, "save")
	runShell(t, directory, "echo /api/config.json >>.cutlog/exclude")
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\napi/main.go\nworker/main.go\n", f.Run("ls"))
}

func TestAdvisedInclusionKeepsTheArgumentsOfTheSave(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout(".env\n", tree{"-docs/a": "1", "unfinished": "1"}, tree{".env": secret})
	campaigntest.EditFiles(t, directory, tree{"-docs/a": "2", "-docs/example": secret, "unfinished": "2"})
	f.SaveFiles("other", tree{"-docs/a": absent})
	f.RunIn(directory, exitConflict, "sync")
	refusal := f.RunIn(directory, 1, "save", "--resolved", ".", "-m", "Subject", "--agent", "author", "./-docs")
	arguments, _ := findAdvisedCommands(t, refusal.Stderr)
	f.RunIn(directory, 0, arguments...)
	patch := f.Run("show", "4")
	for _, expected := range []string{"Subject", "author", "-docs/a", "-docs/example"} {
		require.Contains(t, patch, expected)
	}
	require.NotContains(t, patch, "unfinished")
}

func TestSaveRefusesAMoveOverWithheldFilesOfTheSameNames(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "/public/\n", "static/page": "1"})
	f.SaveFiles("other", tree{".gitignore": ""})
	createEditedCheckout := func(script string) string {
		directory := f.CreateCheckout("--at", "1")
		campaigntest.EditFiles(t, directory, tree{"public/page": "1"})
		f.RunIn(directory, 0, "sync")
		runShell(t, directory, script)
		f.RunIn(directory, 0, "changes")
		return directory
	}
	for _, script := range []string{"rm -r public; mv static public", "mv static/page public; echo edit >public/page"} {
		require.Contains(t, f.RunIn(createEditedCheckout(script), 1, "save").Stderr, "static/page is deleted, and may have moved to public")
	}
}

func TestCopyOfAnAbsentWithheldDirectoryIsRefused(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout("keys/\n", tree{"api/main.go": "1"}, tree{"api/keys/key": secret})
	runShell(t, directory, "mv api .cutlog/api")
	f.RunIn(directory, 0, "changes")
	runShell(t, directory, "cp -r .cutlog/api service; cp service/keys/key copy")
	f.excludeRefusedPaths(directory)
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nservice/main.go\n", f.Run("ls"))
}

func TestCopyOfACheckoutKeepsItsWithheldFiles(t *testing.T) {
	f, copyDirectory := startFixture(t), t.TempDir()+"/copy"
	directory := f.createWithheldCheckout("/config.json\n", tree{}, tree{"config.json": secret})
	runShell(t, directory, "cp -Rp . "+copyDirectory)
	campaigntest.EditFiles(t, copyDirectory, tree{"package/other.json": "unrelated\n"})
	f.RunIn(copyDirectory, 0, "save")
	require.Equal(t, ".gitignore\npackage/other.json\n", f.Run("ls"))
}

func formatNumberedLines(prefix string, lineCount int) string {
	var lines strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&lines, "%s_%d = default\n", prefix, index)
	}
	return lines.String()
}
