package campaign

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

const secret = "SECRET=1\n"

func TestIgnoredFileIsNotSavedAfterAnotherAgentChangesTheRules(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct {
		before, after, local tree
		prefix               string
		syncExitCode         int
	}{
		"moved":     {before: tree{"web/.gitignore": ".env\n"}, after: tree{"web/.gitignore": absent, "site/.gitignore": ".env\n"}},
		"edited":    {before: tree{".gitignore": ".env\n"}, after: tree{".gitignore": "*.o\n"}},
		"negated":   {before: tree{".gitignore": ".env\n"}, after: tree{"web/.gitignore": "!.env\n"}},
		"symlink":   {before: tree{".gitignore": ".env\n"}, after: tree{".gitignore": "symlink:other"}},
		"directory": {before: tree{".gitignore": "web/\n"}, after: tree{".gitignore": absent}},
		"entered":   {before: tree{".gitignore": "web/\n"}, after: tree{".gitignore": absent, "web/page": "1"}},
		"sparse":    {before: tree{".gitignore": ".env\n", "web/page": "1"}, after: tree{".gitignore": absent}, prefix: "web"},
		"submodule": {before: tree{"web": submodule}, after: tree{"web": absent, "web/page": "1"}},
		"nested":    {before: tree{"file": "1"}, after: tree{"web/page": "1"}, local: tree{"web/.git/HEAD": ""}},
		"tracked":   {before: tree{".gitignore": ".env\n"}, after: tree{"web/.env": ""}, syncExitCode: exitConflict},
		"both":      {before: tree{".gitignore": ".env\n"}, after: tree{".gitignore": absent, "web/.env": ""}, syncExitCode: exitConflict},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.Cluster, t, f.store}
			f.saveFiles("setup", prependDirectory(name, test.before))
			directory := filepath.Join(f.createCheckout("--prefix", filepath.Join(name, test.prefix)), name)
			editFiles(t, directory, tree{"web/.env": secret})
			editFiles(t, directory, test.local)
			position := f.saveFiles("other", prependDirectory(name, test.after))
			for range 2 {
				f.runIn(directory, test.syncExitCode, "sync")
				f.runIn(directory, 0, "save")
				require.Equal(t, position+"\n", f.Run("head"), "the save has published something")
			}
			require.Equal(t, secret, gittest.ReadTree(t, directory)["web/.env"])
		})
	}
}

func prependDirectory(directory string, files tree) tree {
	moved := tree{}
	for path, description := range files {
		moved[directory+"/"+path] = description
	}
	return moved
}

func TestWithheldFileIsReportedAndSavedOnlyOnRequest(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{".gitignore": "*.key\nbuild/\n*.own\n"})
	directory := f.createCheckout()
	editFiles(t, directory, tree{"a.key": secret, "build/a": "1", "build/b": "1", "a.own": "1", "new": "1"})
	f.saveFiles("other", tree{".gitignore": "*.own\n"})
	require.Contains(t, f.runIn(directory, 0, "sync").Stderr, "skipped a.key: it was ignored")
	require.Contains(t, f.runIn(directory, 1, "save", "a.key", "new").Stderr, "--include")

	editFiles(t, directory, tree{".gitignore": ""}) // the user's own edit takes effect
	require.Contains(t, f.runIn(directory, 0, "save", "--include", "build/a").Stderr, "skipped build/b")
	require.Equal(t, ".gitignore\na.own\nbuild/a\nnew\n", f.Run("ls"))
	f.runIn(directory, 0, "save", "--include", "build")
	editFiles(t, directory, tree{"build/c": "1", ".gitignore": "b.key\n", "b.key": secret})
	f.runIn(directory, 0, "restore", ".gitignore")
	require.Equal(t, "added    build/c\n", f.runIn(directory, 0, "changes").Stdout)
}
