package syncs

import (
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestPrefixMayBeAFile(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"go.mod": "a\nb\nc\n", "go.mod.orig": "1", "cart/a": "1", "search/a": "1"})
	directory := f.CreateCheckout("--prefix", "cart", "--prefix", "go.mod", "--prefix", "cart/a")
	campaigntest.EditFiles(t, directory, tree{"go.mod": "A\nb\nc\n"})
	f.SaveFiles("other", tree{"go.mod": "a\nb\nC\n"})
	f.RunIn(directory, 0, "sync")
	f.RunIn(directory, 0, "save")
	require.Equal(t, "A\nb\nC\n", f.Run("cat", "go.mod"))

	swapped := f.SaveFiles("other", tree{"go.mod": absent, "go.mod/a": "2", "cart/a": absent, "cart": "3"})
	for _, position := range []string{swapped, "1", "0", swapped} {
		f.RunIn(directory, 0, "sync", "--at", position)
		expected := map[string]tree{swapped: {"go.mod/a": "2", "cart": "3"}, "1": {"go.mod": "a\nb\nc\n", "cart/a": "1"}, "0": {}}
		require.Equal(t, expected[position], gittest.ReadTree(t, directory))
		require.Empty(t, f.RunIn(directory, 0, "changes").Stdout)
	}
}

func TestSyncAddsAndRemovesPrefixes(t *testing.T) {
	f := startFixture(t)
	files := tree{".gitignore": "*.o\n", "go.mod": "1", "cart/a": "1", "lib/.gitignore": "*.key\n", "lib/net/a": "1", "lib/io/a": "1"}
	f.SaveFiles("setup", files)
	directory := f.CreateCheckout("--prefix", "cart")
	campaigntest.EditFiles(t, directory, tree{"cart/a": "2", "cart/a.o": "3"})
	f.SaveFiles("other", tree{"lib/net/b": "2"})
	syncAndListFiles := func(arguments ...string) string {
		require.Empty(t, f.RunIn(directory, 0, append([]string{"sync"}, arguments...)...).Stderr)
		return strings.Join(slices.Sorted(maps.Keys(gittest.ReadTree(t, directory))), " ")
	}
	require.Equal(t, "cart/a cart/a.o go.mod lib/net/a", syncAndListFiles("--add", "lib/net", "--add", "go.mod", "--at", "1"))
	campaigntest.EditFiles(t, directory, tree{"lib/net/a.key": secret})
	require.Equal(t, ".gitignore cart/a cart/a.o go.mod lib/.gitignore lib/io/a lib/net/a lib/net/a.key lib/net/b",
		syncAndListFiles("--add", "."))
	require.Equal(t, "modified cart/a\n", f.RunIn(directory, 0, "changes").Stdout)

	before := gittest.ReadTree(t, directory)
	for line, expected := range map[string]string{
		"--remove . --add lib": "would leave the checkout:\n  cart/a\n", "--remove lib": "not one of the checkout's prefixes",
		"--remove .": "needs a prefix", "--remove . --add cart --at 1": "run `cutlog sync --at 1` first",
	} {
		require.Contains(t, f.RunIn(directory, 1, strings.Fields("sync "+line)...).Stderr, expected)
		require.Equal(t, before, gittest.ReadTree(t, directory))
	}
	require.Equal(t, "cart/a cart/a.o lib/net/a lib/net/a.key lib/net/b",
		syncAndListFiles("--remove", ".", "--add", "cart", "--add", "lib/net"))
	require.Equal(t, "modified cart/a\n", f.RunIn(directory, 0, "changes").Stdout)
	f.RunIn(directory, 0, "sync", "--remove", "lib")
	f.RunIn(directory, 0, "save")
	require.Equal(t, tree{"cart/a": "2", "cart/a.o": "3", "lib/net/a.key": secret}, gittest.ReadTree(t, directory))
	require.Equal(t, len(files)+1, strings.Count(f.Run("ls"), "\n"))
}

func TestKilledChangeOfPrefixesResumes(t *testing.T) {
	f, random, files := startFixture(t), rand.New(rand.NewPCG(5, 5)), campaigntest.GenerateManyFiles(200, "")
	f.SaveFiles("setup", campaigntest.PrependDirectory("old", files))
	f.SaveFiles("setup", campaigntest.PrependDirectory("new", files))
	directory := f.CreateCheckout("--prefix", "old")
	// A kill after the last commit leaves nothing to remove, which the command refuses.
	for delay := 10 * time.Millisecond; delay < 200*time.Millisecond; delay += delay / 4 {
		f.RunUntilKilled(random, delay, directory, "sync", "--remove", "old", "--add", "new")
	}
	f.Invoke(testcluster.Invocation{Arguments: []string{"sync", "--remove", "old", "--add", "new"}, Directory: directory})
	require.Equal(t, campaigntest.PrependDirectory("new", files), gittest.ReadTree(t, directory))
	require.Empty(t, f.RunIn(directory, 0, "changes").Stdout)
}

func TestRefusedPrefixRemovalAdvisesCommandsThatSucceed(t *testing.T) {
	f := startFixture(t)
	for index, expected := range []string{"edited new", "deleted edited"} {
		name := []string{"save", "discard"}[index]
		root, directory := f.createPrefixedCheckout(name, "", tree{"src/edited": "1", "src/deleted": "2", "lib/kept": "3"})
		campaigntest.EditFiles(t, directory, tree{"src/edited": "4", "src/deleted": absent, "src/new": "5", "lib/kept": "6"})
		arguments := []string{"sync", "--remove", name, "--add", name + "/lib"}
		advice := regexp.MustCompile("run `([^`]*)`").FindAllStringSubmatch(f.RunIn(root, 1, arguments...).Stderr, -1)
		require.Len(t, advice, 2)
		output, exitCode := f.runScript(root, advice[index][1])
		require.Zero(t, exitCode, output)
		f.RunIn(root, 0, arguments...)
		require.Equal(t, expected, f.listFiles(name+"/src"))
		require.Equal(t, "modified "+name+"/lib/kept\n", f.RunIn(root, 0, "changes").Stdout)
	}
}
