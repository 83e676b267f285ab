package imports

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestImportKeepsADeletionThatPrecedesAnotherRepositorysImport(t *testing.T) {
	for _, relation := range []string{"fetched", "shallow", "merged", "merged earlier"} {
		t.Run(relation, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"app/main": "1"})
			library := f.WithRepository(gittest.InitRepository(t))
			library.CommitEdits(tree{"lib/main": "1"})
			mergeLibrary := func() {
				f.RunGit("pull", "--no-rebase", "--no-edit", "--allow-unrelated-histories", library.Repository, "main")
			}
			if relation == "merged earlier" {
				mergeLibrary()
			}
			f.CommitEdits(tree{"app/obsolete": "1"})
			f.RunCommand(0, "import .")
			if relation == "merged earlier" { // only --replace imports a library that shares paths with the last import
				f.Run("import", library.Repository, "--replace")
				f.SaveFiles("agent", tree{"app/main": "1", "app/obsolete": "1"})
				library.CommitEdits(tree{"lib/new": "2"})
			}
			f.SaveFiles("agent", tree{"app/obsolete": absent})
			f.Run("import", library.Repository)
			switch relation {
			case "shallow":
				f.Repository = f.CreateClone("--depth=1")
				f.RunGit("fetch", "--quiet", library.Repository, "main")
			case "merged":
				mergeLibrary()
			default:
				f.RunGit("fetch", "--quiet", library.Repository, "main")
			}
			f.CommitEdits(tree{"app/new": "1"})
			f.RequireRefusal(1, "import . --replace", "app/obsolete: deleted at position")
			if relation == "merged earlier" {
				f.RequireRefusal(1, "import .", "does not descend")
			} else {
				f.RunCommand(0, "import .")
				require.Contains(t, f.ReadStore(), "app/new")
			}
			require.NotContains(t, f.ReadStore(), "app/obsolete")
		})
	}
}

func TestImportAcceptsAPathThatAnAgentDeletedBeforeTheRepositorysOwnImport(t *testing.T) {
	for name, options := range map[string][]string{"full": nil, "shallow": {"--depth=2"}} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"a": "1"})
			f.SaveFiles("agent", tree{"util": "agent", "notes": "1"})
			f.SaveFiles("agent", tree{"util": absent})
			f.CommitEdits(tree{"b": "1"})
			clone := f.WithRepository(f.CreateClone(options...))
			clone.RunCommand(0, "import .")
			f.CommitEdits(tree{"util": "upstream"})
			clone.RunGit(append([]string{"fetch", "--quiet"}, options...)...)
			clone.RunCommand(0, "import . --ref origin/main")
			require.Equal(t, tree{"a": "1", "b": "1", "notes": "1", "util": "upstream"}, f.ReadStore())
		})
	}
}
