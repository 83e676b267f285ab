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
	for _, script := range []string{"cp -r api worker", "mv defaults api/config.json"} {
		runShell(t, directory, script)
		f.excludeRefusedPaths(directory)
		f.RunIn(directory, 0, "save")
	}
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
	f.SaveFiles("setup", tree{".gitignore": "/public/\n", "static/page": "1", "unrelated": "2"})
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
		require.Contains(t, f.RunIn(createEditedCheckout(script), 1, "save").Stderr, "static/page may have moved to public/page")
	}
	f.RunIn(createEditedCheckout("rm -r public unrelated; cp -r static public"), 0, "save")
}

func TestCopyOfAnAbsentWithheldDirectoryIsRefused(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout("keys/\n", tree{"api/main.go": "1"}, tree{"api/keys/key": secret})
	runShell(t, directory, "mv api .cutlog/api")
	f.RunIn(directory, 0, "changes")
	runShell(t, directory, "cp -r .cutlog/api service; cp service/keys/key edited; echo PORT=80 >>edited")
	f.excludeRefusedPaths(directory)
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nservice/main.go\n", f.Run("ls"))
}

func TestPublishedLinesOfADeletedWithheldFileRefuseNothing(t *testing.T) {
	const header = "// License 1\n// License 2\n// License 3\n"
	f := startFixture(t)
	directory := f.createWithheldCheckout("/version.go\n", tree{"main.go": header + "package main\n"}, tree{"version.go": header + secret})
	campaigntest.EditFiles(t, directory, tree{"version.go": absent})
	f.RunIn(directory, 0, "changes")
	campaigntest.EditFiles(t, directory, tree{"a/doc.go": header + "package a\n"})
	f.RunIn(directory, 0, "save")
	campaigntest.EditFiles(t, directory, tree{"b/doc.go": header + secret + "package b\n"})
	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "version.go")
}

func TestCopyOfACheckoutDoesNotCountAsAMoveOfItsWithheldFiles(t *testing.T) {
	f, copyDirectory := startFixture(t), t.TempDir()+"/copy"
	directory := f.createWithheldCheckout("/config.json\n", tree{}, tree{"config.json": secret})
	runShell(t, directory, "cp -Rp . "+copyDirectory)
	campaigntest.EditFiles(t, copyDirectory, tree{"package/config.json": "unrelated\n"})
	f.RunIn(copyDirectory, 0, "save")
	require.Equal(t, ".gitignore\npackage/config.json\n", f.Run("ls"))
}

func formatNumberedLines(prefix string, lineCount int) string {
	var lines strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&lines, "%s_%d = default\n", prefix, index)
	}
	return lines.String()
}

// createCheckoutWithAbsentFile withholds a file of a tracked template and addedLines, and moves it to .cutlog/local.conf.
// The template's lines keep secret out of the file's sample.
func createCheckoutWithAbsentFile(t *testing.T, f *fixture, addedLines string) string {
	template := formatNumberedLines("setting", 80)
	directory := f.createWithheldCheckout("/local.conf\n", tree{"example.conf": template}, tree{"local.conf": template + addedLines})
	runShell(t, directory, "mv local.conf .cutlog")
	f.RunIn(directory, 0, "changes")
	return directory
}

func TestCopyOfAnAbsentFileWithOnlyPublishedSampledLinesIsRefused(t *testing.T) {
	f := startFixture(t)
	directory := createCheckoutWithAbsentFile(t, f, secret)
	runShell(t, directory, "cp .cutlog/local.conf staging.conf; echo PORT=80 >>staging.conf")
	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "local.conf")
	require.Equal(t, ".gitignore\nexample.conf\n", f.Run("ls"))
}

func TestNearCopyIsRefusedIfItsSecretLineIsEdited(t *testing.T) {
	f, template := startFixture(t), formatNumberedLines("setting", 10)
	directory := f.createWithheldCheckout("/local\n", tree{"example": template}, tree{"local": template + "token = secret\n"})
	campaigntest.EditFiles(t, directory, tree{"staging": template + "token = secret,\ndebug = true\n"})
	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "staging")
	require.Equal(t, ".gitignore\nexample\n", f.Run("ls"))
}

func TestNearCopyIsRefusedIfItsSecretWasAnUnsavedEdit(t *testing.T) {
	f, template := startFixture(t), formatNumberedLines("setting", 10)
	f.SaveFiles("setup", tree{".gitignore": "/.env\n", "example": template})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"example": template + secret, ".env": template + secret})
	f.SaveFiles("other", tree{".gitignore": ""})
	f.RunIn(directory, 0, "sync")
	campaigntest.EditFiles(t, directory, tree{"example": template, "staging": template + secret + "DEBUG=1\n"})
	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "staging")
	require.Equal(t, ".gitignore\nexample\n", f.Run("ls"))
}
