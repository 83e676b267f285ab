package mounts

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestUnsavedEditsOfAMountSurviveARestore(t *testing.T) {
	t.Parallel()
	requireFUSE(t)
	f := newFixture(t, testcluster.Start(t, "--sequencers", "1", "--indexers", "1"))
	f.SaveFiles("setup", tree{"file": "1\n2\n3\n"})
	behind := f.startMount()
	behind.writeFile("file", "own\n2\n3\n")
	f.SaveFiles("other", tree{"file": "1\n2\nother\n"})
	f.Run("backup")
	f.SaveFiles("other", tree{"lost": "1"})
	ahead := f.startMount()
	ahead.writeFile("file", "1\n2\nother\nahead\n")
	behind.stop()
	ahead.stop()
	f.Stop()
	restored := newFixture(t, testcluster.Restore(t, f.GetArchiveURL(), "--sequencers", "1", "--indexers", "1", "--restore-position=2"))

	require.Contains(t, restored.RunIn("", 1, "mount", behind.directory).Stderr, "--adopt-history")
	adopted := restored.newMount(behind.directory)
	adopted.start("--adopt-history")
	adopted.runCommand(0, "save", "--rebase")
	require.Equal(t, "own\n2\nother\n", restored.Run("cat", "file"))

	backingDirectory := filepath.Join(ahead.directory, ".cutlog/backing")
	require.Contains(t, restored.RunIn("", 1, "mount", ahead.directory, "--adopt-history").Stderr, ".cutlog/backing")
	require.Contains(t, restored.RunIn(backingDirectory, 0, "changes", "--patch").Stdout, "\n+ahead\n")
}
