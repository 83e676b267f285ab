package syncs

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestSyncCarriesAnEditAlongOnlyAnExactRename(t *testing.T) {
	testcluster.MarkAsSmokeTest(t)
	f := startFixture(t)
	const base, edited, changed, merged = "a\nb\nc\n", "A\nb\nc\n", "a\nb\nC\n", "A\nb\nC\n"
	rename := tree{"src/old": absent, "src/new": base}
	for name, test := range map[string]struct {
		local, expected  tree
		changes          []tree
		expectedConflict string
	}{
		"edit":     {changes: []tree{rename}, expected: tree{"new": edited}},
		"mode":     {local: tree{"old": "executable:" + base}, changes: []tree{rename}, expected: tree{"new": "executable:" + base}},
		"binary":   {local: tree{"old": "\x00"}, changes: []tree{rename}, expected: tree{"new": "\x00"}},
		"deletion": {local: tree{"old": absent}, changes: []tree{rename}, expected: tree{}},
		"chain": {
			changes:  []tree{rename, {"src/new": changed}, {"src/new": absent, "src/a/last": changed}},
			expected: tree{"a/last": merged},
		},
		"changed-first": {changes: []tree{{"src/old": changed}, {"src/old": absent, "src/new": changed}}, expected: tree{"new": merged}},
		"same-move":     {local: tree{"old": absent, "new": base}, changes: []tree{rename}, expected: tree{"new": base}},
		"overlap":       {changes: []tree{rename, {"src/new": "X\nb\nc\n"}}, expectedConflict: "src/new: edit it"},
		"changed-deletion": {
			local: tree{"old": absent}, changes: []tree{rename, {"src/new": changed}}, expected: tree{}, expectedConflict: "src/new: deleted here",
		},
		"inexact":     {changes: []tree{{"src/old": absent, "src/new": changed}}, expected: tree{"old": edited, "new": changed}},
		"two-changes": {changes: []tree{{"src/new": base}, {"src/old": absent}}, expected: tree{"old": edited, "new": base}},
		"two-targets": {changes: []tree{{"src/old": absent, "src/a": base, "src/b": base}}, expected: tree{"old": edited, "a": base, "b": base}},
		"two-sources": {
			changes:  []tree{{"src/twin": base}, {"src/old": absent, "src/twin": absent, "src/new": base}},
			expected: tree{"old": edited, "new": base},
		},
		"then-deleted":    {changes: []tree{rename, {"src/new": absent}}, expected: tree{"old": edited}},
		"beyond-prefixes": {changes: []tree{{"src/old": absent, "lib/new": base}}, expected: tree{"old": edited}},
		"occupied":        {local: tree{"old": edited, "new": base}, changes: []tree{rename}, expected: tree{"old": edited, "new": base}},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			root, directory := f.createPrefixedCheckout(name, "src", tree{"src/old": base, "src/kept": "kept"})
			if directory += "/src"; test.local == nil {
				test.local = tree{"old": edited}
			}
			campaigntest.EditFiles(t, directory, test.local)
			for _, files := range test.changes {
				f.SaveFiles("other", campaigntest.PrependDirectory(name, files))
			}
			if test.expected["old"] != "" {
				test.expectedConflict = "src/old: changed here but deleted in the store"
			}
			if test.expectedConflict != "" {
				require.Contains(t, f.RunIn(root, exitConflict, "sync").Stderr, test.expectedConflict)
				f.RunIn(root, exitConflict, "save")
				f.RunIn(root, 0, "save", "--resolved", ".")
			} else {
				require.Equal(t, name != "same-move", strings.Contains(f.RunIn(root, 0, "sync").Stderr, "your edit moved"))
				f.RunIn(root, 0, "save")
			}
			actual := gittest.ReadTree(t, directory)
			require.Equal(t, actual, gittest.ReadTree(t, filepath.Join(f.CreateCheckout("--prefix", name), name, "src")))
			if delete(actual, "kept"); test.expected != nil {
				require.Equal(t, test.expected, actual)
			}
		})
	}
}

func TestCarriedEditKeepsItsPermissionsAndFollowsASavedFile(t *testing.T) {
	f := startFixture(t)
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"old/file": "saved\n"})
	f.RunIn(directory, 0, "save")
	runShell(t, directory, "chmod 600 old/file; echo edit >>old/file")
	f.SaveFiles("other", tree{"old/file": absent, "new/file": "saved\n"})
	require.Contains(t, f.RunIn(directory, 0, "sync", "--json").Stdout, `"renamed":[{"from":{"path":"old/file"},"to":{"path":"new/file"}}]`)
	require.Equal(t, tree{"new/file": "saved\nedit\n"}, gittest.ReadTree(t, directory))
	require.Equal(t, "modified new/file\n", f.RunIn(directory, 0, "changes").Stdout)
	runShell(t, directory, "find new/file -perm 600 | grep .")
}

func TestKilledSyncCarriesEachEditOnce(t *testing.T) {
	f := startFixture(t)
	files, edited := campaigntest.GenerateManyFiles(200, "a\nb\n"), campaigntest.GenerateManyFiles(200, "A\na\nb\n")
	f.SaveFiles("setup", campaigntest.PrependDirectory("old", files))
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, campaigntest.PrependDirectory("old", edited))
	f.ReplaceTree(campaigntest.PrependDirectory("old", files), campaigntest.PrependDirectory("new", files))
	f.RunWithKills(rand.New(rand.NewPCG(4, 4)), directory, "sync")
	require.Equal(t, campaigntest.PrependDirectory("new", edited), gittest.ReadTree(t, directory))
	require.Equal(t, len(files), strings.Count(f.RunIn(directory, 0, "changes").Stdout, "modified new/"))
}

func TestNewFileInARemovedDirectoryIsAConflict(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup",
		tree{".gitignore": "*.o\n", "billing/tax": "tax", "gone/deep/a": "a", "replaced/a": "b", "kept/a": "c", "kept/b": "d"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory,
		tree{"billing/refund": "1", "billing/a.o": "2", "gone/new/b": "3", "replaced/new": "4", "kept/new": "5", "fresh/new": "6"})
	f.SaveFiles("other",
		tree{"billing/tax": absent, "payments/tax": "tax", "gone/deep/a": absent, "replaced/a": absent, "replaced/b": "e", "kept/a": absent})
	for _, command := range []string{"sync", "save", "save"} {
		stderr := f.RunIn(directory, exitConflict, command).Stderr
		require.Regexp(t, "\n  billing/refund: new here.*\n  gone/new/b: new here.*\n`cutlog save --resolved PATH` [^`]*$", stderr)
		require.Equal(t, 2, strings.Count(stderr, "new here"))
	}
	runShell(t, directory, "mv billing/refund payments")
	f.RunIn(directory, 0, "save", "--resolved", "gone/new/b")
	require.Equal(t,
		".gitignore\nfresh/new\ngone/new/b\nkept/b\nkept/new\npayments/refund\npayments/tax\nreplaced/b\nreplaced/new\n", f.Run("ls"))
}

func TestNewFileConflictsAfterABisectionOnlyIfItsDirectoryDoesNotReturn(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"first": "1"})
	f.SaveFiles("setup", tree{"moved/a": "a", "kept/a": "b"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"moved/new": "1", "kept/deep/new": "2"})
	f.RunIn(directory, 0, "sync", "--at", "1")
	f.SaveFiles("other", tree{"moved/a": absent, "target/a": "a"})
	stderr := f.RunIn(directory, exitConflict, "sync").Stderr
	require.Contains(t, stderr, "moved/new: new here")
	require.NotContains(t, stderr, "kept")
	f.RunIn(directory, 0, "save", "kept")
}

func TestNewFileInADirectoryWhoseRemovalTheCheckoutSavedIsNoConflict(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"old/a": "a"})
	directory := f.CreateCheckout()
	runShell(t, directory, "mv old new")
	f.RunIn(directory, 0, "save")
	campaigntest.EditFiles(t, directory, tree{"old/b": "b"})
	f.RunIn(directory, 0, "sync")
	f.RunIn(directory, 0, "save")
}

func TestDeletionThatCannotFollowARenameStaysAConflict(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct{ newPath, resolution, expected string }{
		"restore":    {"lib/new", "cutlog restore src/old", "lib/new src/edit src/tracked"},
		"resolved":   {"lib/new", "cutlog save --resolved src/old", "lib/new src/edit src/tracked"},
		"add-prefix": {"lib/new", "cutlog sync --add :/add-prefix/lib/new", "src/edit src/tracked"},
		"tracked":    {"src/tracked", "rm src/tracked; cutlog sync", "src/edit"},
		"excluded":   {"src/ignored", "rm src/ignored; cutlog sync", "src/edit src/tracked"},
		"deleted":    {"lib/new", "cutlog rm --force lib/new; cutlog sync", "src/edit src/tracked"},
		"returned":   {"lib/new", "cutlog mv lib/new src/old; cutlog sync", "src/edit src/tracked"},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			root, directory := f.createPrefixedCheckout(name, "src", tree{"src/old": "1", "src/tracked": "2"})
			position := fmt.Sprint(f.GetHead())
			campaigntest.EditFiles(t, root, tree{".cutlog/exclude": "ignored\n"})
			campaigntest.EditFiles(t, directory, tree{"src/old": absent, "src/edit": "3", "src/ignored": secret})
			if test.newPath == "src/tracked" {
				f.SaveFiles("other", tree{name + "/src/tracked": absent})
			}
			f.SaveFiles("other", campaigntest.PrependDirectory(name, tree{"src/old": absent, test.newPath: "1"}))
			require.Contains(t, f.RunIn(root, exitConflict, "sync").Stderr, "renamed it to "+name+"/"+test.newPath)
			if name == "resolved" {
				f.RunIn(root, 0, "sync", "--at", position)
				f.RunIn(root, exitConflict, "sync")
			}
			output, _ := f.runScript(root, "cutlog sync")
			require.Contains(t, output, "renamed it to")
			require.Contains(t, f.RunIn(root, 0, "changes", "--json", "--patch").Stdout, "renamed_in_store")
			require.Contains(t, f.RunIn(root, exitConflict, "save").Stderr, "src/old: deleted here but renamed")
			output, exitCode := f.runScript(directory, test.resolution+"; cutlog save --allow-deletions; cutlog sync")
			require.Zero(t, exitCode, output)
			require.Equal(t, test.expected, f.listFiles(name))
			require.Empty(t, f.RunIn(root, 0, "changes").Stdout)
			require.Empty(t, f.RunIn(root, 0, "sync").Stderr)
		})
	}
}
