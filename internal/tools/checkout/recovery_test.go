package checkout

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// requireRecovered runs the recovery, and compares the base version and the conflict of path.
func (f *raceFixture) requireRecovered(path string, expectedVersion uint64, expectedConflict ConflictKind) {
	f.t.Helper()
	require.NoError(f.t, f.recoverStagedFiles())
	require.NoError(f.t, f.viewState(func(state *transaction) error {
		base, err := state.getRecord(path)
		require.Equal(f.t, expectedVersion, base.version)
		require.EqualValues(f.t, expectedConflict, state.readBucket(conflictsBucket)[path])
		return err
	}))
}

func TestRecoveryNeedsEvidenceOfAnInstallation(t *testing.T) {
	for _, test := range []struct {
		path, steps      string
		expectedVersion  uint64
		expectedConflict ConflictKind
	}{
		{racedPath, "unstage", 0, ""},
		{racedPath, "unstage install", 0, ""},
		{racedPath, "unstage delete", 0, ""},
		{racedPath, "install unstage", 2, ""},
		{racedPath, "install delete", 2, ""},
		{racedPath, "unstage edit", 2, ConflictUnmergeable},
		{racedPath, "install unstage edit", 2, ConflictUnmergeable},
		{"created", "", 0, ""},
		{"created", "edit", 0, ""},
		{"created", "unstage", 0, ""},
		{"created", "install edit", 2, ""},
		{"created", "install delete", 2, ""},
		{"created", "install unstage", 2, ""},
		{"created", "link edit", 2, ""},
	} {
		for _, lacksAtomicExchange := range []bool{false, true} {
			t.Run(fmt.Sprint(test.path, " ", test.steps, " ", lacksAtomicExchange), func(t *testing.T) {
				f := newRaceFixture(t)
				f.lacksAtomicExchange.Store(lacksAtomicExchange)
				if test.path != racedPath {
					f.update = &update{target: f.update.target}
					f.update.target.Path = test.path
					require.NoError(t, f.writeFile(t.Context(), f.cursor, nil, f.update, []byte("new")))
					require.False(t, f.hasPath(test.path), "the file is in the tree before it is flushed")
					require.NoError(t, f.commitIntents([]*update{f.update}))
				}
				for step := range strings.FieldsSeq(test.steps) {
					require.NoError(t, map[string]func() error{
						"install": func() error { return f.installStagedFile(f.cursor, f.update) },
						"link":    func() error { return f.root.Link(f.update.replacement.stagedPath, test.path) },
						"unstage": func() error { return f.root.RemoveAll(stagingDirectory) },
						"edit":    func() error { return f.root.WriteFile(test.path, []byte("n"), 0o666) },
						"delete":  func() error { return f.root.Remove(test.path) },
					}[step]())
				}
				f.requireRecovered(test.path, test.expectedVersion, test.expectedConflict)
			})
		}
	}
}

func TestStagedFileThatIsDeletedDuringTheSyncBlocksItsPath(t *testing.T) {
	f := newRaceFixture(t)
	require.NoError(t, f.root.RemoveAll(stagingDirectory))
	require.NoError(t, f.installStagedFile(f.cursor, f.update))
	require.Equal(t, reasonStagedFileMissing, f.update.blockReason)
	f.requireContents("old")
}

func TestRecoveryPrunesTheDirectoryOfAFileThatWasBecomingADirectory(t *testing.T) {
	f := newRaceFixture(t)
	require.NoError(t, f.updateState(func(state *transaction) error { return state.replaceRecord(racedPath, &f.update.base) }))
	deletion, creation := &update{target: client.Entry{Path: racedPath}, base: f.update.base}, &update{target: f.update.target}
	creation.target.Path += "/below"
	require.NoError(t, errors.Join(f.deleteFile(f.cursor, deletion), f.installStagedFiles(t.Context(), []*update{deletion})))
	require.NoError(t, errors.Join(f.writeFile(t.Context(), f.cursor, nil, creation, []byte("new")), f.commitIntents([]*update{creation})))
	f.requireRecovered(racedPath, 0, "")
	require.False(t, f.hasPath(localfs.GetParentPath(racedPath)))
}

// After an interruption, a later batch deletes the submodule. It would take an absent directory for the user's deletion.
func TestNewFileWaitsForTheDeletionOfASubmoduleBelowIt(t *testing.T) {
	f := newRaceFixture(t)
	submodule := &record{fileState: fileState{mode: client.ModeSubmodule}, version: 1}
	require.NoError(t, f.updateState(func(state *transaction) error { return state.replaceRecord("parent/module", submodule) }))
	require.NoError(t, f.root.MkdirAll("parent/module", 0o777))
	creation := &update{target: f.update.target}
	creation.target.Path = "parent"
	require.NoError(t, f.writeFile(t.Context(), f.cursor, nil, creation, []byte("new")))
	require.NoError(t, f.installStagedFiles(t.Context(), []*update{creation}))
	require.True(t, localfs.IsDirectory(f.root, "parent/module"))
	require.Equal(t, reasonLocalFiles, creation.blockReason)

	// A deletion in the same batch suffices, even if it could not remove the directory.
	deletion := &update{target: client.Entry{Path: "parent/module"}, base: *submodule}
	creation = &update{target: creation.target}
	require.NoError(t, f.root.Mkdir("parent/module/empty", 0o777))
	require.NoError(t, errors.Join(f.deleteFile(f.cursor, deletion), f.installStagedFiles(t.Context(), []*update{deletion})))
	require.NoError(t, f.writeFile(t.Context(), f.cursor, nil, creation, []byte("new")))
	require.NoError(t, f.installStagedFiles(t.Context(), []*update{creation}))
	require.Empty(t, creation.blockReason)
}

func TestRecoveryWithoutIntentsRecordsAFileThatBecameADirectory(t *testing.T) {
	f := newRaceFixture(t)
	base := &record{fileState: f.update.base.fileState, version: 1}
	require.NoError(t, f.updateState(func(state *transaction) error { return state.replaceRecord("replaced", base) }))
	require.NoError(t, f.root.MkdirAll("replaced/child", 0o777))
	require.NoError(t, f.inferRecords(t.Context(), []update{{target: client.Entry{Path: "replaced"}}}))
	f.requireRecovered("replaced", 0, "")
}
