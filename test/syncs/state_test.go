package syncs

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestDamagedStateIsRefusedAndNoFileChanges(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", campaigntest.GenerateManyFiles(1000, ""))
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"d00/f0000": "edit"})
	expected, statePath := gittest.ReadTree(t, directory), filepath.Join(directory, ".cutlog/state.db")
	state, err := os.ReadFile(statePath)
	require.NoError(t, err)
	metaBytes := 2 * os.Getpagesize()
	for _, damaged := range [][]byte{
		state[:2*metaBytes], state[:metaBytes], state[:100], nil,
		slices.Concat(state[:metaBytes], make([]byte, len(state)-metaBytes)), bytes.Repeat([]byte{0xff}, len(state)),
	} {
		require.NoError(t, os.WriteFile(statePath, damaged, 0o666))
		for _, line := range []string{"changes", "save", "sync", "checkout .", "restore ."} {
			require.Contains(t, f.RunIn(directory, 1, strings.Fields(line)...).Stderr, "state.db is damaged", "%d bytes", len(damaged))
		}
	}
	require.Equal(t, "0\n", f.RunIn(directory, 0, "cat", "d00/f0000").Stdout)
	require.Equal(t, expected, gittest.ReadTree(t, directory))
	require.EqualValues(t, 1, f.GetHead())
}

func requireNoStateFileNamed(t *testing.T, directory, part string) {
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".cutlog", func(path string, _ fs.DirEntry, err error) error {
		require.NotContains(t, path, part)
		return err
	}))
}

func TestStateDirectoryHasNoNameOfASourceFile(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"old/main.go": "package old\n", "user.go": "old\n"})
	directory := f.CreateCheckout()
	f.SaveFiles("other", tree{"old/main.go": absent, "new/main.go": "package new\n", "user.go": "new\n"})
	f.RunIn(directory, 0, "sync")
	requireNoStateFileNamed(t, directory, ".go")

	// A directory's name is the time at which its files were displaced.
	displaced := filepath.Join(directory, ".cutlog/displaced")
	entries, err := os.ReadDir(displaced)
	require.NoError(t, err)
	require.NotEmpty(t, entries)
	for index, entry := range entries {
		require.NoError(t, os.Rename(filepath.Join(displaced, entry.Name()), filepath.Join(displaced, strconv.Itoa(index))))
	}
	f.RunIn(directory, 0, "changes")
	requireNoStateFileNamed(t, directory, "displaced/")
}

func TestPreservedFilesAreListedUntilTheyAreDeleted(t *testing.T) {
	f := startFixture(t)
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{".cutlog/displaced/1/" + strings.Repeat("0", 64) + "-NAME-file": "late\n"})
	for _, command := range []string{"sync", "changes", "save", "changes"} {
		require.Regexp(t, "file: .* is in .cutlog/preserved/NAME", f.RunIn(directory, 0, command).Stderr)
	}
	campaigntest.EditFiles(t, directory, tree{".cutlog/preserved/NAME": absent})
	require.Empty(t, f.RunIn(directory, 0, "sync").Stderr+f.RunIn(directory, 0, "changes").Stderr)
	requireNoStateFileNamed(t, directory, "NAME")
}

func TestCheckoutRefusesAnotherHistoryInEveryCommand(t *testing.T) {
	f, other := startFixture(t), startCluster(t)
	// The checkout stays at position 0, which has the same hash in every history.
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"file": "own"})
	f.RunIn(directory, 0, "save")
	campaigntest.EditFiles(t, directory, tree{"file": "edit"})
	other.SaveFiles("other", tree{"file": "other"})
	for _, line := range []string{"save", "sync", "restore file", "put file --base-version 1", "rm file -f", "revert 1", "cat file", "log"} {
		require.Contains(t, other.RunIn(directory, 1, strings.Fields(line)...).Stderr, "history_mismatch", line)
	}
	require.EqualValues(t, 1, other.GetHead())
	other.RunIn(directory, 0, "checkout", t.TempDir())
	f.RunIn(directory, 0, "save")
}
