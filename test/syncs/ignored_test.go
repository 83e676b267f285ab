package syncs

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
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
			f := &fixture{f.WithTest(t)}
			f.SaveFiles("setup", campaigntest.PrependDirectory(name, test.before))
			directory := filepath.Join(f.CreateCheckout("--prefix", filepath.Join(name, test.prefix)), name)
			campaigntest.EditFiles(t, directory, tree{"web/.env": secret})
			campaigntest.EditFiles(t, directory, test.local)
			position := f.SaveFiles("other", campaigntest.PrependDirectory(name, test.after))
			for range 2 {
				f.RunIn(directory, test.syncExitCode, "sync")
				f.RunIn(directory, 0, "save")
				require.Equal(t, position+"\n", f.Run("head"), "the save has published something")
			}
			require.Equal(t, secret, gittest.ReadTree(t, directory)["web/.env"])
		})
	}
}

func TestWithheldFileIsReportedAndSavedOnlyOnRequest(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "*.key\nbuild/\n*.own\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"a.key": secret, "build/a": "1", "build/b": "1", "a.own": "1", "new": "1"})
	f.SaveFiles("other", tree{".gitignore": "*.own\n"})
	require.Contains(t, f.RunIn(directory, 0, "sync").Stderr, "skipped a.key: it was ignored")
	require.Contains(t, f.RunIn(directory, 1, "save", "a.key", "new").Stderr, "--include")

	campaigntest.EditFiles(t, directory, tree{".gitignore": ""}) // the user's own edit takes effect
	require.Contains(t, f.RunIn(directory, 0, "save", "--include", "build/a").Stderr, "skipped build/b")
	require.Equal(t, ".gitignore\na.own\nbuild/a\nnew\n", f.Run("ls"))
	f.RunIn(directory, 0, "save", "--include", "build")
	campaigntest.EditFiles(t, directory, tree{"build/c": "1", ".gitignore": "b.key\n", "b.key": secret})
	f.RunIn(directory, 0, "restore", ".gitignore")
	require.Equal(t, "added    build/c\n", f.RunIn(directory, 0, "changes").Stdout)
}
