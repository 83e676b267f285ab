package campaign

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

// startTwoRepositoryFixture imports two repositories, and fetches the second into the first as the branch library.
func startTwoRepositoryFixture(t *testing.T) *gitFixture {
	t.Helper()
	f := startGitFixture(t, tree{"app/main": "1", "app/old": "1"})
	library := &gitFixture{f.fixture, gittest.InitRepository(t)}
	library.commitEdits(tree{"lib/main": "1", "lib/old": "1", "notes": "1"})
	library.commitEdits(tree{"notes": absent})
	f.Run("import", library.repository)
	f.runGit("fetch", "--quiet", library.repository, "main:library")
	return f
}

func TestImportAppliesDeletionsAfterUpstreamMergedTwoRepositories(t *testing.T) {
	for _, newestImport := range []string{"app", "library"} {
		t.Run(newestImport, func(t *testing.T) {
			f, expected := startTwoRepositoryFixture(t), tree{"app/main": "1", "lib/main": "1", "notes": "agent"}
			if newestImport == "app" {
				expected["app/new"] = "1"
				f.commitEdits(tree{"app/new": "1"})
				f.runCommand(0, "import .")
			}
			f.SaveFiles("agent", tree{"notes": "agent"})
			f.runGit("merge", "--no-edit", "--allow-unrelated-histories", "library")
			f.commitEdits(tree{"app/old": absent, "lib/old": absent})
			f.runCommand(0, "import .")
			require.Equal(t, expected, f.readStore())
		})
	}
}

func TestImportDeletesAnotherRepositorysFileOnlyIfUpstreamHadItsContent(t *testing.T) {
	for content, isDeleted := range map[string]bool{"1": true, "unrelated": false} {
		t.Run(content, func(t *testing.T) {
			f := startTwoRepositoryFixture(t)
			expected := f.readStore()
			if isDeleted {
				delete(expected, "lib/old")
			}
			f.commitEdits(tree{"lib/main": "1", "lib/old": content})
			f.commitEdits(tree{"lib/old": absent})
			f.requireTreeAfterImport("", expected)
		})
	}
}
