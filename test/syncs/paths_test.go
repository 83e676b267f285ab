package syncs

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

func TestCommandsResolvePathsAndServersInOneWay(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"logo": "root", "docs/a": "root", "web/logo": "web", "web/docs/b": "web", "web/link": "symlink:../logo"})
	root, alias := f.CreateCheckout(), filepath.Join(t.TempDir(), "alias")
	require.NoError(t, os.Symlink(filepath.Join(root, "web"), alias))
	require.Equal(t, "web", f.RunIn(alias, 0, "cat", "logo").Stdout)
	require.Equal(t, "web", f.Run("cat", ":/web/logo"))
	require.Contains(t, f.RunIn(alias, 1, "cat", "../../logo").Stderr, "outside the checkout")

	locked, err := checkout.Open(root) // as during a sync
	require.NoError(t, err)
	defer locked.Close()
	environment := slices.DeleteFunc(f.GetEnvironment(), func(entry string) bool { return strings.HasPrefix(entry, "CUTLOG_SERVER=") })
	for _, step := range [][2]string{
		{"cat ./logo", "web"}, {"cat ../logo", "root"}, {"cat :/logo", "root"}, {"cat " + alias + "/logo", "web"}, {"cat link", "../logo"},
		{"ls docs", "web/docs/b"}, {"diff 0 --prefix docs", "web/docs/b"}, {"archive docs", "web/docs/b"}, {"head", "1"},
		{"put new", "applied"}, {"mv new docs/new", "applied"}, {"rm logo --base-version 1", "applied"}, {"outcome cli 1", "applied"},
		{"log --path new", "put web/new"}, {"watch --from 2 -n 1 --prefix docs", "put web/docs/new"}, {"show 4", "delete web/logo"},
	} {
		invocation := testcluster.Invocation{Arguments: strings.Fields(step[0]), Directory: alias, Environment: environment}
		output, err := testcluster.NewCommand(t, invocation).CombinedOutput()
		require.NoError(t, err, "%s: %s", step[0], output)
		require.Contains(t, string(output), step[1], step[0])
	}
	require.Equal(t, "docs/a\nlogo\nweb/docs/b\nweb/docs/new\nweb/link\n", f.Run("ls"))
}

func TestArgumentWithoutEffectIsReported(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "*.o\n", "src/a": "1", "src/b": "1"})
	directory, unused := f.CreateCheckout(), filepath.Join(t.TempDir(), "unused")
	campaigntest.EditFiles(t, directory, tree{"a.o": "1", "src/a": "2"})
	for expectedExitCode, lines := range [][]string{
		{
			"ls nosuch", "diff 0 --prefix nosuch", "log --agent typo", "log --path nosuch", "log --prefix nosuch", "log --from 9 --to 1",
			"watch --to 1", "watch --from 1 --to 1 --prefix src/a",
			"ls src/a", "diff 0 --prefix src/a", "log --prefix src/a", "log --path src", "log --agent=",
		},
		{
			"revert --agent typo --since 0", "revert --agent setup --since 1",
			"archive nosuch -o UNUSED", "archive src/a", "checkout UNUSED --prefix nosuch", "sync --add nosuch",
			"log --from nosuch --to 0", "restore src/a nosuch", "restore a.o", "save a.o", "save src/a nosuch", "save --resolved nosuch",
			"save src/a --resolved src/b", "save --include nosuch",
		},
		{
			"cat src/a --at=", "cat src/a --change=", "sync --at=", "checkout UNUSED --prefix=", "log --limit 0",
			"log --prefix a --prefix src", "save -m one -m two", "put new EMPTY", "save EMPTY", "restore EMPTY",
		},
	} {
		for _, line := range lines {
			arguments := strings.Split(strings.NewReplacer("UNUSED", unused, "EMPTY", "").Replace(line), " ")
			result := f.Invoke(testcluster.Invocation{Arguments: arguments, Directory: directory})
			assert.Equal(t, expectedExitCode, result.ExitCode, "%s: %s", line, result.Stderr)
			assert.NotEmpty(t, result.Stderr, line)
		}
	}
	require.NoDirExists(t, unused)
	require.NoFileExists(t, unused)
	require.Equal(t, "modified src/a\n", f.RunIn(directory, 0, "changes").Stdout)
	require.Contains(t, f.RunIn("", 1, "dev", "--data-dir", f.Directory, "--listen", f.Host+":0", "--tls").Stderr, "--tls=false")
	require.Contains(t, f.Run("__complete", ""), "restore")
}
