package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const repositoryName = "project.git"

// recordRepository imports main, exports one edit to the branch night, and leaves another edit unexported.
func recordRepository(r *recorder) {
	source := gittest.InitRepository(r.t)
	for _, name := range []string{"exported", "unexported", "unchanged"} {
		gittest.WriteFile(r.t, source, "project/"+name, "imported\n")
	}
	gittest.RunGit(r.t, source, "add", ".")
	gittest.RunGit(r.t, source, "commit", "--message=first")
	gittest.RunGit(r.t, r.directory, "init", "--bare", "--template=", "--initial-branch=main", repositoryName)
	gittest.RunGit(r.t, source, "push", filepath.Join(r.directory, repositoryName), "main")
	r.run("import", repositoryName)
	r.putFile("night", "project/exported", "exported\n")
	r.run("export", repositoryName, "--branch", "night")
	r.putFile("night", "project/unexported", "unexported\n")
}

func TestExportAndImportContinueThoseOfARelease(t *testing.T) {
	testcluster.MarkAsSmokeTest(t)
	t.Parallel()
	for commit, recorded := range releases {
		if recorded.hasRepository {
			t.Run(commit, func(t *testing.T) { checkReleasedRepository(t, commit) })
		}
	}
}

func checkReleasedRepository(t *testing.T, commit string) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, formatArchivePath(commit))
	repository := filepath.Join(c.Directory, repositoryName)
	w := newWorkspace(t, testcluster.GetBinary(t))
	w.environment = append(w.environment, c.GetEnvironment()...)
	releasedExport := gittest.RunGit(t, repository, "rev-parse", "night")

	w.run("export", repository, "--branch", "night")
	require.Equal(t, releasedExport, gittest.RunGit(t, repository, "rev-parse", "night^"))
	require.Equal(t, "project/unexported", gittest.RunGit(t, repository, "diff", "--name-only", "night^", "night"))

	clone := t.TempDir()
	gittest.RunGit(t, clone, "clone", "--sparse", repository, ".") // the tree has a path that is not UTF-8
	gittest.RunGit(t, clone, "merge", "origin/night")
	gittest.WriteFile(t, clone, "upstream", "upstream\n")
	gittest.RunGit(t, clone, "add", "upstream")
	gittest.RunGit(t, clone, "commit", "--message=second")
	w.run("import", clone)
	require.Equal(t, "upstream\n", w.run("cat", "upstream"))
	w.run("export", clone, "--branch", "second-night")
	require.Equal(t, gittest.RunGit(t, clone, "rev-parse", "main^{tree}"), gittest.RunGit(t, clone, "rev-parse", "second-night^{tree}"))
}
