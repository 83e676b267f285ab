package campaign

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdvisedExclusionWorksUnderANegatedPattern(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{".gitignore": "*.json\n", "api/main.go": "1", "defaults": "2"})
	directory := f.createCheckout()
	editFiles(t, directory, tree{"api/config.json": secret})
	f.saveFiles("other", tree{".gitignore": "*.json\n!config.json\n"})
	f.runIn(directory, 0, "sync")
	for _, script := range []string{"cp -r api worker", "mv defaults api/config.json"} {
		runShell(t, directory, script)
		f.excludeRefusedPaths(directory)
		f.runIn(directory, 0, "save")
	}
	require.Equal(t, ".gitignore\napi/main.go\nworker/main.go\n", f.Run("ls"))
}

func TestAdvisedInclusionKeepsTheArgumentsOfTheSave(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout(".env\n", tree{"-docs/a": "1", "unfinished": "1"}, tree{".env": secret})
	editFiles(t, directory, tree{"-docs/a": "2", "-docs/example": secret, "unfinished": "2"})
	f.saveFiles("other", tree{"-docs/a": absent})
	f.runIn(directory, exitConflict, "sync")
	refusal := f.runIn(directory, 1, "save", "--resolved", ".", "-m", "Subject", "--agent", "author", "./-docs")
	arguments, _ := findAdvisedCommands(t, refusal.Stderr)
	f.runIn(directory, 0, arguments...)
	patch := f.Run("show", "4")
	for _, expected := range []string{"Subject", "author", "-docs/a", "-docs/example"} {
		require.Contains(t, patch, expected)
	}
	require.NotContains(t, patch, "unfinished")
}

func TestSaveRefusesAMoveOverWithheldFilesOfTheSameNames(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{".gitignore": "/public/\n", "static/page": "1", "unrelated": "2"})
	f.saveFiles("other", tree{".gitignore": ""})
	createEditedCheckout := func(script string) string {
		directory := f.createCheckout("--at", "1")
		editFiles(t, directory, tree{"public/page": "1"})
		f.runIn(directory, 0, "sync")
		runShell(t, directory, script)
		f.runIn(directory, 0, "changes")
		return directory
	}
	for _, script := range []string{"rm -r public; mv static public", "mv static/page public; echo edit >public/page"} {
		require.Contains(t, f.runIn(createEditedCheckout(script), 1, "save").Stderr, "static/page may have moved to public/page")
	}
	f.runIn(createEditedCheckout("rm -r public unrelated; cp -r static public"), 0, "save")
}

func TestCopyOfAnAbsentWithheldDirectoryIsRefused(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout("keys/\n", tree{"api/main.go": "1"}, tree{"api/keys/key": secret})
	runShell(t, directory, "mv api .cutlog/api")
	f.runIn(directory, 0, "changes")
	runShell(t, directory, "cp -r .cutlog/api service; cp service/keys/key edited; echo PORT=80 >>edited")
	f.excludeRefusedPaths(directory)
	f.runIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nservice/main.go\n", f.Run("ls"))
}

func TestPublishedLinesOfADeletedWithheldFileRefuseNothing(t *testing.T) {
	const header = "// License 1\n// License 2\n// License 3\n"
	f := startFixture(t)
	directory := f.createWithheldCheckout("/version.go\n", tree{"main.go": header + "package main\n"}, tree{"version.go": header + secret})
	editFiles(t, directory, tree{"version.go": absent})
	f.runIn(directory, 0, "changes")
	editFiles(t, directory, tree{"a/doc.go": header + "package a\n"})
	f.runIn(directory, 0, "save")
	editFiles(t, directory, tree{"b/doc.go": header + secret + "package b\n"})
	require.Contains(t, f.runIn(directory, 1, "save").Stderr, "version.go")
}

func TestCopyOfACheckoutDoesNotCountAsAMoveOfItsWithheldFiles(t *testing.T) {
	f, copyDirectory := startFixture(t), t.TempDir()+"/copy"
	directory := f.createWithheldCheckout("/config.json\n", tree{}, tree{"config.json": secret})
	runShell(t, directory, "cp -Rp . "+copyDirectory)
	editFiles(t, copyDirectory, tree{"package/config.json": "unrelated\n"})
	f.runIn(copyDirectory, 0, "save")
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
	f.runIn(directory, 0, "changes")
	return directory
}

func TestCopyOfAnAbsentFileWithOnlyPublishedSampledLinesIsRefused(t *testing.T) {
	f := startFixture(t)
	directory := createCheckoutWithAbsentFile(t, f, secret)
	runShell(t, directory, "cp .cutlog/local.conf staging.conf; echo PORT=80 >>staging.conf")
	require.Contains(t, f.runIn(directory, 1, "save").Stderr, "local.conf")
	require.Equal(t, ".gitignore\nexample.conf\n", f.Run("ls"))
}

func TestNearCopyIsRefusedIfItsSecretLineIsEdited(t *testing.T) {
	f, template := startFixture(t), formatNumberedLines("setting", 10)
	directory := f.createWithheldCheckout("/local\n", tree{"example": template}, tree{"local": template + "token = secret\n"})
	editFiles(t, directory, tree{"staging": template + "token = secret,\ndebug = true\n"})
	require.Contains(t, f.runIn(directory, 1, "save").Stderr, "staging")
	require.Equal(t, ".gitignore\nexample\n", f.Run("ls"))
}

func TestNearCopyIsRefusedIfItsSecretWasAnUnsavedEdit(t *testing.T) {
	f, template := startFixture(t), formatNumberedLines("setting", 10)
	f.saveFiles("setup", tree{".gitignore": "/.env\n", "example": template})
	directory := f.createCheckout()
	editFiles(t, directory, tree{"example": template + secret, ".env": template + secret})
	f.saveFiles("other", tree{".gitignore": ""})
	f.runIn(directory, 0, "sync")
	editFiles(t, directory, tree{"example": template, "staging": template + secret + "DEBUG=1\n"})
	require.Contains(t, f.runIn(directory, 1, "save").Stderr, "staging")
	require.Equal(t, ".gitignore\nexample\n", f.Run("ls"))
}
