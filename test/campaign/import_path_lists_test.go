package campaign

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportListsUnmergedFilesInOneChangeAndOnlyOnce(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.saveFiles("agent", generateManyFiles(300, ""))
	f.saveFiles("agent", tree{"merged": "1"})
	for _, path := range []string{"merged", "second", "third"} {
		head := f.getHead()
		f.commitEdits(tree{path: "1"})
		f.Run("import", f.createClone("--depth=1"))
		require.Equal(t, head+1, f.getHead(), "the first import saves only the list, and the others only their file")
	}
}
