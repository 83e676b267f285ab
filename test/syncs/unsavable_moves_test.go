package syncs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

func TestSaveRefusesToDropAMovedSubmodule(t *testing.T) {
	for name, script := range map[string]string{"empty": "true", "cloned": "git init --quiet third_party/zlib"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.SaveFiles("setup", tree{"third_party/README": "readme\n", "third_party/zlib": submodule, "obsolete": submodule})
			directory := f.CreateCheckout()
			runShell(t, directory, script+"; mv third_party vendor; rmdir obsolete; mkdir unrelated")
			require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "`cutlog mv ':/third_party/zlib' ':/vendor/zlib' && cutlog sync`")
			f.RunIn(directory, 0, "mv", ":/third_party/zlib", ":/vendor/zlib")
			f.RunIn(directory, 0, "sync")
			f.RunIn(directory, 0, "save")
			require.Equal(t, "vendor/README\nvendor/zlib\n", f.Run("ls"))
		})
	}
}

func TestSaveRefusesHalfOfAMoveBeyondThePrefixes(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"src/moved": "moved\n", "src/deleted": "deleted\n", "src/renamed": "renamed\n"})
	directory := f.CreateCheckout("--prefix", "src")
	runShell(t, directory, "mkdir -p pkg/a; echo other >pkg/deleted; rm src/deleted; cp src/renamed pkg; mv src/renamed src/new")
	runShell(t, directory, "mkdir pkg/ignored; echo '*' >pkg/ignored/.gitignore; echo deleted >pkg/ignored/copy")
	f.RunIn(directory, 0, "save")

	runShell(t, directory, "mv src/moved pkg/a/target")
	refusal := f.RunIn(directory, 1, "save").Stderr
	require.Contains(t, refusal, "src/moved has moved to pkg/a/target")
	require.Contains(t, refusal, "add it to .cutlog/exclude")
	require.Equal(t, "src/moved\nsrc/new\n", f.Run("ls"))
	runShell(t, directory, "echo /pkg/a/target >>.cutlog/exclude")
	f.RunIn(directory, 0, "save")
	require.Equal(t, "src/new\n", f.Run("ls"))
}

func TestSaveBelowAReplacedFileAdvisesItsDirectory(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"x": "file\n", "y": "file\n"})
	directory := f.CreateCheckout()
	runShell(t, directory, "rm x y; mkdir -p x/a; echo new >x/a/new; echo other >x/other")
	require.Contains(t, f.RunIn(directory, 1, "save", "x/a/new").Stderr, "`cutlog save -- x/a/new x`")
	f.RunIn(directory, 0, "save", "--", "x/a/new", "x")
	require.Equal(t, "x/a/new\nx/other\ny\n", f.Run("ls"))
}

func skipWithoutBirthTimes(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	if localfs.GetBirthTime(root, ".") == 0 {
		t.Skip("the file system of TMPDIR has no birth times")
	}
}

func TestSaveRefusesToDropARenamedSubmodule(t *testing.T) {
	skipWithoutBirthTimes(t)
	for name, script := range map[string]string{"empty": "true", "cloned": "git init --quiet old", "ignored content": "touch old/a.log"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.SaveFiles("setup", tree{".gitignore": "*.log\n", "old": submodule})
			directory := f.CreateCheckout()
			runShell(t, directory, script+"; mv old new")
			require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "`cutlog mv ':/old' ':/new' && cutlog sync`")
			f.RunIn(directory, 0, "mv", ":/old", ":/new")
			f.RunIn(directory, 0, "sync")
			require.Equal(t, "nothing to save\n", f.RunIn(directory, 0, "save").Stdout)
			require.Equal(t, ".gitignore\nnew\n", f.Run("ls"))
		})
	}
}

func TestSaveDeletesARenamedSubmoduleOnlyIfItsPathIsGiven(t *testing.T) {
	skipWithoutBirthTimes(t)
	f := startFixture(t)
	f.SaveFiles("setup", tree{"src/file": "1"})
	f.SaveFiles("setup", tree{"src/old": submodule})
	directory := f.CreateCheckout("--prefix", "src")
	runShell(t, directory, "rmdir src/old")
	f.RunIn(directory, 0, "restore", "src/old")
	runShell(t, directory, "mkdir outside; mv src/old outside/new")
	f.RunIn(directory, 0, "sync", "--at", "1")
	f.RunIn(directory, 0, "sync")
	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "`cutlog save ':/src/old'` to delete it")
	f.RunIn(directory, 0, "save", ":/src/old")
	require.Equal(t, "src/file\n", f.Run("ls"))
}

func TestSaveReplacesARenamedSubmoduleWithItsFiles(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"old": submodule})
	directory := f.CreateCheckout()
	runShell(t, directory, "echo source >old/file; mv old vendored")
	f.RunIn(directory, 0, "save")
	require.Equal(t, "vendored/file\n", f.Run("ls"))
}

func TestKnownIssueSaveDeletesARenamedSubmoduleWithoutARecordedInode(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"file": "1", "old": submodule})
	directory := f.CreateCheckout()
	runShell(t, directory, "cp -R old copy; rmdir old; mv copy new")
	f.RunIn(directory, 0, "save")
	paths := f.Run("ls")
	knownissue.ExpectFailure(t, paths != "file\n", "the store has the submodule at some path", paths)
}
