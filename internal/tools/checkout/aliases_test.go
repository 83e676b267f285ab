package checkout

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// listInUpperCase imitates a case-insensitive file system on which the entry that name resolves to is in upper case.
func (f *raceFixture) listInUpperCase(name string) {
	f.aliases = &aliasDetector{listNames: func(directory *os.Root) ([]string, error) {
		names, err := localfs.ListNames(directory)
		if index := slices.Index(names, name); index >= 0 {
			names[index] = strings.ToUpper(name)
		}
		return names, err
	}}
}

func TestSyncAddsNoFileThroughAnAlias(t *testing.T) {
	for _, test := range []struct{ upperCaseName, path, localContent, expectedReason string }{
		{"file", racedPath, "new", reasonAlias},
		{"directory", "directory/added", "old", reasonAlias},
		{"concurrent", "concurrent/added", "old", reasonAlias},
		{"file", "directory/added", "old", ""},
	} {
		f := newRaceFixture(t)
		f.writeContent(test.localContent)
		f.listInUpperCase(test.upperCaseName)
		addition := &update{target: f.update.target}
		addition.target.Path = test.path
		require.NoError(t, f.writeFile(t.Context(), f.cursor, nil, addition, []byte("new")))
		require.NoError(t, f.installStagedFiles(t.Context(), []*update{addition}))
		require.Equal(t, test.expectedReason, addition.blockReason, "%+v", test)
		require.Equal(t, test.expectedReason == "" || test.path == racedPath, f.hasPath(test.path))
	}
}

func TestRestoreReplacesNoFileThroughAnAlias(t *testing.T) {
	f := newRaceFixture(t)
	f.writeContent("own")
	f.listInUpperCase("file")
	require.NoError(t, f.installBase(f.cursor, f.aliases, f.update, f.update.replacement.stagedPath))
	f.requireContents("own")
	require.Equal(t, reasonAlias, f.update.blockReason)
}
