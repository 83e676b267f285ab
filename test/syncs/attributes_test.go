package syncs

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestSyncObeysMergeAttributes(t *testing.T) {
	const base, ours, theirs, merged = "a\nb\nc\n", "A\nb\nc\n", "a\nb\nC\n", "A\nb\nC\n"
	f := startFixture(t)
	expected := tree{
		"src/a.driver": ours, "src/a.unset": ours, "src/a.bin": ours, "src/a.macro": ours, "src/a.custom": ours, "src/added/a": ours,
		"src/removed/a": ours, "src/nested/a.bin": merged, "src/a.txt": merged,
	}
	buildTree := func(content string, others tree) tree {
		for path := range expected {
			others[path] = content
		}
		return others
	}
	f.SaveFiles("setup", buildTree(base, tree{
		".gitattributes": "\xef\xbb\xbf[attr]generated binary\r\n*.driver merge=binary\r\n*.unset -merge\r\n*.bin binary\r\n" +
			"*.macro generated\r\n*.custom merge=lfs\r\n*.txt -text\r\nlist merge=union\r\n",
		"src/nested/.gitattributes": "*.bin merge\n", "src/removed/.gitattributes": "a -merge\n", "src/list": "a\n",
	}))
	directories := []string{f.CreateCheckout(), f.CreateCheckout("--prefix", "src")}
	f.SaveFiles("other", buildTree(theirs, tree{
		"src/added/.gitattributes": "a -merge\n", "src/removed/.gitattributes": absent, "src/list": "a\ntheirs\n",
	}))
	for _, directory := range directories {
		campaigntest.EditFiles(t, directory, buildTree(ours, tree{"src/list": "a\nours\n"}))
		f.RunIn(directory, exitConflict, "sync")
		actual := gittest.ReadTree(t, directory)
		list := actual["src/list"]
		maps.DeleteFunc(actual, func(path, _ string) bool { return expected[path] == "" })
		require.Equal(t, expected, actual)
		require.Equal(t, "a\nours\ntheirs\n", list)
		require.Contains(t, f.RunIn(directory, exitConflict, "save").Stderr, "src/a.macro: changed on both sides")
	}
}
