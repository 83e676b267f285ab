package imports

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

// startTwoRepositoryFixture imports two repositories, and fetches the second into the first as the branch library.
func startTwoRepositoryFixture(t *testing.T) *gitFixture {
	t.Helper()
	f := campaigntest.StartGitFixture(t, tree{"app/main": "1", "app/old": "1"})
	library := f.WithRepository(gittest.InitRepository(t))
	library.CommitEdits(tree{"lib/main": "1", "lib/old": "1", "notes": "1"})
	library.CommitEdits(tree{"notes": absent})
	f.Run("import", library.Repository)
	f.RunGit("fetch", "--quiet", library.Repository, "main:library")
	return f
}

func TestImportAppliesDeletionsAfterUpstreamMergedTwoRepositories(t *testing.T) {
	for _, newestImport := range []string{"app", "library"} {
		t.Run(newestImport, func(t *testing.T) {
			f, expected := startTwoRepositoryFixture(t), tree{"app/main": "1", "lib/main": "1", "notes": "agent"}
			if newestImport == "app" {
				expected["app/new"] = "1"
				f.CommitEdits(tree{"app/new": "1"})
				f.RunCommand(0, "import .")
			}
			f.SaveFiles("agent", tree{"notes": "agent"})
			f.RunGit("merge", "--no-edit", "--allow-unrelated-histories", "library")
			f.CommitEdits(tree{"app/old": absent, "lib/old": absent})
			f.RunCommand(0, "import .")
			require.Equal(t, expected, f.ReadStore())
		})
	}
}

func TestImportDeletesAnotherRepositorysFileOnlyIfUpstreamHadItsContent(t *testing.T) {
	for content, isDeleted := range map[string]bool{"1": true, "unrelated": false} {
		t.Run(content, func(t *testing.T) {
			f := startTwoRepositoryFixture(t)
			expected := f.ReadStore()
			if isDeleted {
				delete(expected, "lib/old")
			}
			f.CommitEdits(tree{"lib/main": "1", "lib/old": content})
			f.CommitEdits(tree{"lib/old": absent})
			if isDeleted {
				f.RequireTreeAfterUndoConflict("source", expected)
			} else {
				f.RequireTreeAfterImport("", expected)
			}
		})
	}
}
