package campaign

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
)

func TestImportListsUnmergedFilesInOneChangeAndOnlyOnce(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", campaigntest.GenerateManyFiles(300, ""))
	f.SaveFiles("agent", tree{"merged": "1"})
	for _, path := range []string{"merged", "second", "third"} {
		head := f.GetHead()
		f.commitEdits(tree{path: "1"})
		f.Run("import", f.createClone("--depth=1"))
		require.Equal(t, head+1, f.GetHead(), "the first import saves only the list, and the others only their file")
	}
}
