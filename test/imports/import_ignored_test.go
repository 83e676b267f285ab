package imports

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestDirectoryImportLeavesOutIgnoredFiles(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(t.TempDir())
	requireStored := func(expected tree) {
		t.Helper()
		require.Equal(t, expected, gittest.ReadTree(t, f.CreateCheckout()))
	}
	campaigntest.EditFiles(t, f.Repository, tree{
		".gitignore": ".env\nout\n", "web/.env": "secret", "web/a": "1", "out/a": "1", "web/.git": "gitdir: gone",
	})
	require.Contains(t, f.RunCommand(0, "import ."), "\n  out/\n  web/.env\n")
	requireStored(tree{".gitignore": ".env\nout\n", "web/a": "1"})

	f.RunGit("init", "--quiet")
	campaigntest.EditFiles(t, f.Repository, tree{
		"web/.git": absent, ".git/info/exclude": "*.key\n", "web/a.key": "secret", "web/tracked.key": "1",
		"web/nested/.gitignore": "token", "web/nested/token": "secret",
	})
	gittest.RunGit(t, filepath.Join(f.Repository, "web", "nested"), "init", "--quiet")
	f.RunGit("add", "--force", "web/tracked.key")
	require.Contains(t, f.RunCommand(0, "import web --replace"), "\n  .env\n  a.key\n  nested/token\n")
	requireStored(tree{"a": "1", "tracked.key": "1", "nested/.gitignore": "token"})
	f.RunCommand(0, "import . --directory --replace")
	requireStored(tree{".gitignore": ".env\nout\n", "web/a": "1", "web/tracked.key": "1", "web/nested/.gitignore": "token"})

	require.Contains(t, f.RunCommand(1, "import out --replace"), "--gitignore=false")
	f.RunCommand(0, "import out --replace --gitignore=false")
	requireStored(tree{"a": "1"})
}

func TestDirectoryImportLeavesOutWhatACheckoutExcludes(t *testing.T) {
	f, parent := campaigntest.StartFixture(t), t.TempDir()
	f.SaveFiles("setup", tree{".gitignore": "*.key\nout\n", "web/.gitignore": ".env\n", "web/a": "1", "web/tracked.key": "1"})
	f.RunIn(parent, 0, "checkout", "work", "--prefix", "web")
	checkout := filepath.Join(parent, "work")
	campaigntest.EditFiles(t, checkout, tree{
		".cutlog/exclude": "token\n", "web/token": "secret", "web/.env": "secret", "web/\xff/a.key": "secret", "web/out/a": "secret",
		"web/new": "1",
	})
	f.SaveFiles("other", tree{"web/.gitignore": absent})
	f.RunIn(checkout, 0, "sync")
	for source, prefix := range map[string]string{".": "work/web/", "work": "web/", "work/web": ""} {
		f.Run("import", t.TempDir(), "--replace", "--force") // the next import keeps the files outside the prefix
		require.Contains(t, f.RunIn(parent, 0, "import", source, "--replace", "--force").Stderr, "\n  "+prefix+".env\n")
		require.Equal(t, prefix+"a\n"+prefix+"new\n"+prefix+"tracked.key\n", f.Run("ls"))
	}
	require.Contains(t, f.RunIn(checkout, 1, "import", "web/out").Stderr, "--gitignore=false")
	f.RunIn(checkout, 0, "import", "web", "--replace", "--force", "--gitignore=false")
	require.Equal(t, "secret", f.Run("cat", ".env"))
}

func TestDirectoryImportReadsASubmoduleOlderThanTheOldestPosition(t *testing.T) {
	f := campaigntest.StartFixture(t)
	f.SaveFiles("setup", tree{"zlib": submodule})
	f.SaveFiles("setup", tree{"later": "1"})
	expected, checkout := f.ReadStore(), f.CreateCheckout()
	f.Run("gc", "--before", "2", "--force")
	f.Run("import", checkout, "--replace")
	require.Equal(t, expected, f.ReadStore())
}

func TestDirectoryImportKeepsWhatACheckoutTracks(t *testing.T) {
	f, parent := campaigntest.StartFixture(t), t.TempDir()
	tracked := tree{".gitignore": "*.log\nout\n", "expected.log": "1", "out/kept": "1", "zlib": submodule, "zlib.txt": "1"}
	f.SaveFiles("setup", campaigntest.PrependDirectory("web", tracked))
	expected := f.ReadStore()
	f.RunIn(parent, 0, "checkout", "work")
	campaigntest.EditFiles(t, filepath.Join(parent, "work/web"), tree{"new.log": "secret", "out/new": "secret", "zlib/source": "1"})
	f.RunIn(parent, 0, "import", "work", "--replace")
	require.Equal(t, expected, f.ReadStore())
	for source, prefix := range map[string]string{".": "work/web/", "work/web": ""} {
		f.RunIn(parent, 0, "import", source, "--replace", "--force")
		require.Len(t, f.ReadStore(), len(tracked))
		require.Equal(t, expected["web/zlib"], f.Run("cat", prefix+"zlib"))
	}
	f.RunIn(parent, 0, "import", "work", "--replace", "--force", "--gitignore=false")
	require.Subset(t, f.ReadStore(), expected)

	other := campaigntest.StartCluster(t)
	require.Contains(t, other.RunIn(parent, 0, "import", "work").Stderr, "\n  web/zlib")
	delete(expected, "web/zlib")
	require.Equal(t, expected, other.ReadStore())
}
