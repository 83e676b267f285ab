package checkout

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// stageTree stages the content "new" at paths, which are sorted.
func (f *raceFixture) stageTree(paths ...string) (updates []*update) {
	f.stagedTree = f.selectStagedTree()
	require.NotEmpty(f.t, f.stagedTree)
	for _, path := range paths {
		created := &update{target: f.update.target}
		created.target.Path = path
		require.NoError(f.t, f.writeFile(f.t.Context(), f.cursor, f.cursor, created, []byte("new")))
		updates = append(updates, created)
	}
	return updates
}

func TestStagedDirectoryReplacesNothingAndHidesNoMissingFile(t *testing.T) {
	f := newRaceFixture(t)
	updates := f.stageTree("directory/new/a", "directory/top", "fresh/a/b", "fresh/deleted", "fresh2/a", "raced/a", "raced/b", "top")
	stagedDirectory, err := f.root.Lstat(f.stagedTree + "/fresh")
	require.NoError(t, err)
	require.NoError(t, f.root.Remove(f.stagedTree+"/fresh/deleted"))
	require.NoError(t, f.root.Mkdir("raced", 0o777))
	require.NoError(t, f.root.WriteFile("raced/a", []byte("local"), 0o666))
	require.NoError(t, f.installStagedFiles(t.Context(), updates))

	installedDirectory, err := f.root.Lstat("fresh")
	require.NoError(t, err)
	require.True(t, os.SameFile(stagedDirectory, installedDirectory))
	expectedReasons := map[string]string{"fresh/deleted": reasonStagedFileMissing, "raced/a": reasonConcurrentEdit}
	expectedContents := map[string]string{"fresh/deleted": "", "raced/a": "local"}
	for _, u := range updates {
		require.Equal(t, expectedReasons[u.target.Path], u.blockReason, u.target.Path)
		expected, isBlocked := expectedContents[u.target.Path]
		if !isBlocked {
			expected = "new"
		}
		content, _ := f.root.ReadFile(u.target.Path)
		require.Equal(t, expected, string(content), u.target.Path)
	}
}

func TestRecoveryOfAStagedDirectory(t *testing.T) {
	const path = "new directory/100%\nedited"
	for name, test := range map[string]struct {
		interrupt       func(f *raceFixture, updates []*update) error
		expectedVersion uint64
	}{
		"not renamed": {func(*raceFixture, []*update) error { return nil }, 0},
		"edited after the rename": {func(f *raceFixture, updates []*update) error {
			f.renameDirectories(updates)
			return f.root.WriteFile(path, []byte("edit"), 0o666)
		}, 2},
		"deleted before the rename": {func(f *raceFixture, updates []*update) error {
			defer f.renameDirectories(updates)
			return f.root.Remove(updates[0].replacement.stagedPath)
		}, 0},
		"deleted after the rename": {func(f *raceFixture, updates []*update) error {
			f.renameDirectories(updates)
			return f.root.Remove(path)
		}, 2},
		"deleted after the installation": {func(f *raceFixture, updates []*update) error {
			return errors.Join(f.installStagedTree(f.t.Context(), updates), f.root.Remove(path))
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRaceFixture(t)
			updates := f.stageTree(path)
			require.NoError(t, errors.Join(f.commitIntents(updates), test.interrupt(f, updates)))
			f.requireRecovered(path, test.expectedVersion, "")
		})
	}
}

func TestDeletionBeforeTheLogOfARenameIsAConflict(t *testing.T) {
	for _, renamed := range []string{"fresh", "top"} {
		f := newRaceFixture(t)
		updates := f.stageTree("fresh/deleted", "later/discarded", "later/staged", "top")
		require.NoError(t, f.commitIntents(updates))
		f.logStagedFiles(updates)
		deleted := map[string]string{"fresh": "fresh/deleted", "top": "top"}[renamed]
		require.NoError(t, errors.Join(f.root.Rename(f.stagedTree+"/"+renamed, renamed), f.root.Remove(deleted)))

		// A first recovery is killed after one file.
		discarded := updates[1]
		logLines := map[string]bool{formatLogLine(discarded.replacement.stagedPath) + stagedLineSuffix: true}
		_, err := f.recoverIntent(f.cursor, discarded.target.Path, &intent{replacement: *discarded.replacement}, logLines)
		require.NoError(t, errors.Join(err, f.recoverStagedFiles()))
		conflicts, err := f.listUnreportedConflicts()
		require.NoError(t, err)
		require.Equal(t, []Conflict{{deleted, ConflictDeletedLocally}}, conflicts)
		base, err := f.loadRecord(deleted)
		require.NoError(t, err)
		require.False(t, base.isAbsent())
	}
}
