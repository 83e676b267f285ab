package mounts

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A command that created the cache's files while it held the mount's lock would wait for itself.
func TestCommandsAcceptContentCacheInsideMount(t *testing.T) {
	f := startFixture(t, tree{".gitignore": "/*-cache/\n", "file": fiveLines})
	mounted := f.startMount()
	mounted.writeFile("file", fiveLines+"local\n")
	f.SaveFiles("other", tree{"file": "first\n" + fiveLines})
	mounted.runScript("CUTLOG_CACHE_DIR=$PWD/sync-cache cutlog sync")
	f.SaveFiles("other", tree{"file": "second\n" + fiveLines})
	mounted.runScript("CUTLOG_CACHE_DIR=$PWD/save-cache cutlog save --rebase")
	require.Equal(t, "second\n"+fiveLines+"local\n", mounted.runCommand(0, "cat", "file"))
	require.DirExists(t, mounted.getPath("sync-cache"))
	require.DirExists(t, mounted.getPath("save-cache"))
}
