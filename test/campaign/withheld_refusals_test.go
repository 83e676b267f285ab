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

func TestCopyOfAnAbsentFileWithOneUnsampledLineIsRefused(t *testing.T) {
	f := startFixture(t)
	directory := createCheckoutWithAbsentFile(t, f, secret+formatNumberedLines("override", 20))
	runShell(t, directory, "sed /override/d .cutlog/local.conf >staging.conf")
	require.Contains(t, f.runIn(directory, 1, "save").Stderr, `absent withheld paths ["local.conf"]`)
	require.Equal(t, ".gitignore\nexample.conf\n", f.Run("ls"))
}

func TestWithheldNearCopyDoesNotRefuseAnEditedMoveOfItsSource(t *testing.T) {
	f, source := startFixture(t), formatNumberedLines("setting", 30)
	for name, scripts := range map[string][]string{
		"present":               {"true"},
		"deleted-before-a-scan": {"rm -r build m.py", "true"},
		"deleted-with-the-move": {"rm -r build m.py"},
		"rebuilt-from-an-edit":  {"echo import re | tee -a src/m.py build/m.py", "rm -r build m.py"},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.Cluster, t, f.store}
			f.saveFiles("setup", prependDirectory(name, tree{".gitignore": "/build/\n/m.py\n", "src/m.py": source}))
			directory := f.createCheckout("--prefix", name) + "/" + name
			editFiles(t, directory, tree{"build/m.py": source + "# built\n", "m.py": source + secret})
			f.saveFiles("other", tree{name + "/.gitignore": ""})
			f.runIn(directory, 0, "sync")
			for index, script := range scripts {
				if index > 0 {
					f.runIn(directory, 0, "changes")
				}
				runShell(t, directory, script)
			}
			runShell(t, directory, "mv src lib; echo import os >>lib/m.py")
			f.runIn(directory, 0, "save")
			require.Equal(t, name+"/.gitignore\n"+name+"/lib/m.py\n", f.Run("ls", name))

			editFiles(t, directory, tree{"lib/m.py": absent, "app/m.py": source + secret + "import sys\n"})
			require.Contains(t, f.runIn(directory, 1, "save").Stderr, "app/m.py")
		})
	}
}
