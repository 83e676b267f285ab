package gitrepo

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func FuzzParseTreeLine(f *testing.F) {
	f.Add("100644 blob 78981922613b2afb6025042ff6bd878ac1994e85       2\ta b\tc")
	f.Add("160000 commit 78981922613b2afb6025042ff6bd878ac1994e85       -\tmodule")
	f.Add("100644 blob 78981922613b2afb6025042ff6bd878ac1994e85     BAD\ta")
	f.Fuzz(func(t *testing.T, line string) {
		if file, err := parseTreeLine(line); err == nil {
			require.NotEmpty(t, file.ObjectID)
			require.True(t, strings.HasSuffix(line, file.Path))
		}
	})
}

func TestFindFilesByPathAndByDirectory(t *testing.T) {
	directory, expected := gittest.InitRepository(t), []string{"!first", "a/b/c/deep", "a/file", "root", "z*/file"}
	for _, path := range append([]string{"other", "a/other", "a/b/other", "zz/file"}, expected...) {
		gittest.WriteFile(t, directory, path, "content")
	}
	gittest.RunGit(t, directory, "add", "--all")
	repository, err := Open(directory)
	require.NoError(t, err)
	tree, paths := Tree{repository, gittest.RunGit(t, directory, "write-tree")}, append([]string{"a", "a/b", "root/below"}, expected...)
	for _, absentCount := range []int{0, 2 * maxPathArguments} {
		for index := range absentCount {
			paths = append(paths, fmt.Sprintf("a/absent%d/file", index))
		}
		files, err := tree.FindFiles(t.Context(), paths)
		require.NoError(t, err)
		require.Equal(t, expected, slices.Sorted(maps.Keys(files)))
	}
}
