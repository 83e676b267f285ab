package exports

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestAwkwardEntriesSurviveImportAndExport(t *testing.T) {
	f, repository := campaigntest.StartFixture(t), gittest.InitRepository(t)
	campaigntest.CommitFiles(t, repository, tree{
		"script": "executable:#!/bin/sh\n", "dangling": "symlink:nowhere", "module": submodule, "latin\xe9": "1", "empty": "", "-dash": "1",
		"\"quoted\"": "1", "new\nline": "1", " spaces ": "1", "back\\slash": "1", "Case": "1", "case": "2", "a.b": "1", "a/b": "crlf\r\n",
		".gitattributes": "* text=auto ident\n", "binary": "\x00\xff", strings.Repeat("n", 255): "1", "é": "1", "e\u0301": "2", ".cutlog/x": "1",
	})
	imported := campaigntest.DecodeJSON(t, f.Run("import", repository, "--json"))
	require.Equal(t, true, imported["exact"])
	f.RequireRoundTrip(repository)
	require.Equal(t, imported["commit"], campaigntest.DecodeJSON(t, f.Run("export", repository, "--branch", "same", "--json"))["commit"])

	f.SaveFiles("agent", tree{"empty": "filled", "surplus/file": "1", "a/b": absent, "a": "file"})
	require.EqualValues(t, 0, campaigntest.DecodeJSON(t, f.Run("import", repository, "--json"))["saved"])
	f.Run("import", repository, "--replace", "--force")
	f.RequireRoundTrip(repository)
	require.Contains(t, f.RunIn(repository, 1, "import", ".", "--ref=--all").Stderr, "names no commit")
}

func TestPatchesAndExportsReproduceEveryTree(t *testing.T) {
	f, random := campaigntest.StartFixture(t), rand.New(rand.NewPCG(3, 3))
	repository, scratch := gittest.InitRepository(t), gittest.InitRepository(t)
	previous := campaigntest.GenerateTree(random)
	campaigntest.CommitFiles(t, repository, previous)
	f.Run("import", repository)
	other := filepath.Join(t.TempDir(), "other")
	gittest.RunGit(t, repository, "clone", "--quiet", "--bare", ".", other)
	firstTreeID := campaigntest.WriteGitTree(t, scratch, previous)
	for range 15 {
		next := campaigntest.GenerateTree(random)
		position := f.ReplaceTree(previous, next)
		gittest.RunGitWithInput(t, scratch, f.Run("show", position), "apply", "--cached")
		patchedTreeID := gittest.RunGit(t, scratch, "write-tree")
		expectedTreeID := campaigntest.WriteGitTree(t, scratch, next)
		require.Equal(t, expectedTreeID, patchedTreeID)
		f.Run("export", repository, "--branch", "night")
		require.Equal(t, expectedTreeID, campaigntest.GetTreeID(t, repository, "night"))
		previous = next
	}
	gittest.RunGitWithInput(t, scratch, f.Run("diff", "import"), "apply", "--cached", "--reverse")
	require.Equal(t, firstTreeID, gittest.RunGit(t, scratch, "write-tree"))
	require.Contains(t, campaigntest.DecodeJSON(t, f.Run("show", "2", "--json")), "differences")

	f.Run("export", other, "--branch", "night", "--every", "1")
	require.Equal(t, gittest.RunGit(t, repository, "rev-parse", "night"),
		gittest.RunGit(t, other, "rev-parse", "night"), "exports are deterministic")
	f.Run("tag", "halfway", "8")
	f.Run("export", other, "--branch", "tags", "--per-tag")
	require.Equal(t, []string{"16", "8"},
		strings.Fields(gittest.RunGit(t, other, "log", "--format=%(trailers:key=Cutlog-Position,valueonly)", "tags")))
	require.Equal(t, "refs/heads/main\nrefs/heads/night\nrefs/heads/tags", gittest.RunGit(t, other, "for-each-ref", "--format=%(refname)"))
	gittest.RunGit(t, other, "fsck", "--strict")
}

func TestExportRefusesUnsafeBranches(t *testing.T) {
	f, repository := campaigntest.StartFixture(t), gittest.InitRepository(t)
	f.SaveFiles("earlier", tree{"existing": "1"})
	campaigntest.CommitFiles(t, repository, tree{"file": "1"})
	require.Equal(t, false, campaigntest.DecodeJSON(t, f.Run("import", repository, "--json"))["exact"])
	f.SaveFiles("agent", tree{"file": "2"})
	f.Run("export", repository, "--branch", "night")
	require.Equal(t, "existing\nfile", gittest.RunGit(t, repository, "diff", "--name-only", "main", "night"))
	gittest.RunGit(t, repository, "branch", "foreign",
		gittest.RunGit(t, repository, "commit-tree", "-p", "night", "-m", "Review", "night^{tree}"))
	refs := gittest.RunGit(t, repository, "for-each-ref")
	for expected, arguments := range map[string][]string{
		"neither an export": {"--branch=foreign"}, "checked out": {"--branch=main"}, "not a valid branch": {"--branch=--force"},
		"after position 2": {"--branch=night", "--at=2"},
	} {
		require.Contains(t, f.RunIn(repository, 1, append([]string{"export", "."}, arguments...)...).Stderr, expected)
	}
	require.Equal(t, refs, gittest.RunGit(t, repository, "for-each-ref"))
}

func TestImportOfADirectoryNamesRefusedFiles(t *testing.T) {
	f, directory := campaigntest.StartFixture(t), t.TempDir()
	campaigntest.EditFiles(t, directory,
		tree{".GIT/x": "1", ".gitmodules": "symlink:x", "huge": "", "a.o": "1", ".gitignore": "*.o", "link": "symlink:/"})
	require.NoError(t, os.Truncate(filepath.Join(directory, "huge"), change.MaxFileBytes+1))
	refusal := f.RunIn(directory, 1, "import", ".").Stderr
	for _, path := range []string{".GIT/x", ".gitmodules", "huge"} {
		require.Contains(t, refusal, "  "+path+": ")
	}
	require.Zero(t, f.GetHead())
	campaigntest.EditFiles(t, directory, tree{".GIT": absent, ".gitmodules": absent, "huge": absent})
	f.RunIn(directory, 0, "import", ".", "--gitignore")
	require.Equal(t, tree{".gitignore": "*.o", "link": "symlink:/"}, gittest.ReadTree(t, f.CreateCheckout()))
	campaigntest.EditFiles(t, directory, tree{"link": "changed"})
	require.Contains(t, f.RunIn(directory, 1, "import", ".").Stderr, "--replace")
}
