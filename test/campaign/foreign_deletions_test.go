package campaign

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestImportKeepsADeletionThatPrecedesAnotherRepositorysImport(t *testing.T) {
	for _, relation := range []string{"fetched", "shallow", "merged", "merged earlier"} {
		t.Run(relation, func(t *testing.T) {
			f := startGitFixture(t, tree{"app/main": "1"})
			library := &gitFixture{f.fixture, gittest.InitRepository(t)}
			library.commitEdits(tree{"lib/main": "1"})
			mergeLibrary := func() {
				f.runGit("pull", "--no-rebase", "--no-edit", "--allow-unrelated-histories", library.repository, "main")
			}
			if relation == "merged earlier" {
				mergeLibrary()
			}
			f.commitEdits(tree{"app/obsolete": "1"})
			f.runCommand(0, "import .")
			if relation == "merged earlier" { // only --replace imports a library that shares paths with the last import
				f.Run("import", library.repository, "--replace")
				f.SaveFiles("agent", tree{"app/main": "1", "app/obsolete": "1"})
				library.commitEdits(tree{"lib/new": "1"})
			}
			f.SaveFiles("agent", tree{"app/obsolete": absent})
			f.Run("import", library.repository)
			switch relation {
			case "shallow":
				f.repository = f.createClone("--depth=1")
				f.runGit("fetch", "--quiet", library.repository, "main")
			case "merged":
				mergeLibrary()
			default:
				f.runGit("fetch", "--quiet", library.repository, "main")
			}
			f.commitEdits(tree{"app/new": "1"})
			f.requireRefusal(1, "import . --replace", "app/obsolete: deleted at position")
			if relation == "merged earlier" {
				f.requireRefusal(1, "import .", "does not descend")
			} else {
				f.runCommand(0, "import .")
				require.Contains(t, f.readStore(), "app/new")
			}
			require.NotContains(t, f.readStore(), "app/obsolete")
		})
	}
}

func TestImportAcceptsAPathThatAnAgentDeletedBeforeTheRepositorysOwnImport(t *testing.T) {
	for name, options := range map[string][]string{"full": nil, "shallow": {"--depth=2"}} {
		t.Run(name, func(t *testing.T) {
			f := startGitFixture(t, tree{"a": "1"})
			f.SaveFiles("agent", tree{"util": "agent", "notes": "1"})
			f.SaveFiles("agent", tree{"util": absent})
			f.commitEdits(tree{"b": "1"})
			clone := &gitFixture{f.fixture, f.createClone(options...)}
			clone.runCommand(0, "import .")
			f.commitEdits(tree{"util": "upstream"})
			clone.runGit(append([]string{"fetch", "--quiet"}, options...)...)
			clone.runCommand(0, "import . --ref origin/main")
			require.Equal(t, tree{"a": "1", "b": "1", "notes": "1", "util": "upstream"}, f.readStore())
		})
	}
}
