package checkout

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/checkout/displaced"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const racedPath = "directory/file"

// raceFixture is a sync that has read the content "old" at racedPath, and made its last check.
type raceFixture struct {
	*syncRun
	t      *testing.T
	cursor *localfs.Cursor
	update *update
}

func newRaceFixture(t *testing.T) *raceFixture {
	checkout, err := Create(t.TempDir(), Settings{})
	require.NoError(t, err)
	f := &raceFixture{&syncRun{Checkout: checkout, result: &SyncResult{}}, t, localfs.NewCursor(checkout.root), &update{
		target: client.Entry{Path: racedPath, Version: 2, Mode: client.ModeFile, SHA256: sha256.Sum256([]byte("new"))},
		base:   record{fileState: fileState{client.ModeFile, sha256.Sum256([]byte("old"))}, version: 1},
	}}
	t.Cleanup(func() { f.cursor.Close(); checkout.Close() })
	require.NoError(t, f.root.Mkdir(filepath.Dir(racedPath), 0o777))
	f.writeContent("old")
	require.NoError(t, f.resetStagingDirectory())
	local, err := inspectFile(f.root, racedPath, &f.update.base)
	require.NoError(t, err)
	require.NoError(t, f.stageFile(f.update, &local, client.ModeFile, []byte("new")))
	require.NoError(t, f.commitIntents([]*update{f.update}))
	return f
}

func (f *raceFixture) writeContent(content string) {
	require.NoError(f.t, f.root.WriteFile(racedPath, []byte(content), 0o666))
}

func (f *raceFixture) listWarnings() []displaced.Warning {
	warnings, err := f.displaced.ListUnreportedFiles()
	require.NoError(f.t, err)
	return warnings
}

// requireContents compares the file at racedPath, followed by the preserved files.
func (f *raceFixture) requireContents(expected ...string) {
	f.t.Helper()
	preserved, err := filepath.Glob(filepath.Join(f.root.Name(), ".cutlog/preserved", "*"))
	require.NoError(f.t, err)
	require.Len(f.t, f.listWarnings(), len(preserved))
	var actual []string
	for _, path := range append([]string{filepath.Join(f.root.Name(), racedPath)}, preserved...) {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		actual = append(actual, string(content))
	}
	require.Equal(f.t, expected, actual)
}

func TestEditAfterTheLastCheckSurvives(t *testing.T) {
	for name, editFile := range map[string]func(*raceFixture){
		"write in place": func(f *raceFixture) { f.writeContent("own") },
		"new inode": func(f *raceFixture) {
			require.NoError(f.t, f.root.Remove(racedPath))
			f.writeContent("own")
		},
	} {
		for method, lacksAtomicExchange := range map[string]bool{"an atomic exchange": false, "an exchange in steps": true} {
			t.Run(name+" before "+method, func(t *testing.T) {
				f := newRaceFixture(t)
				f.lacksAtomicExchange.Store(lacksAtomicExchange)
				editFile(f)
				blockReason, err := f.replaceFile(f.cursor, racedPath, f.update.replacement)
				require.NoError(t, err)
				require.Equal(t, reasonConcurrentEdit, blockReason)
				f.requireContents("own")
			})
		}
		t.Run(name+" before a deletion", func(t *testing.T) {
			f := newRaceFixture(t)
			editFile(f)
			require.NoError(t, f.removeUneditedFile(f.update))
			require.Equal(t, reasonConcurrentEdit, f.update.blockReason)
			f.requireContents("own")
		})
	}
}

func TestKillDuringAReplacementLosesNoEdit(t *testing.T) {
	for name, test := range map[string]struct {
		steps, expectedContents []string
		isInstalled             bool
	}{
		"before the exchange":     {nil, []string{"old"}, false},
		"after the exchange":      {[]string{"exchange"}, []string{"new"}, true},
		"edit of the new file":    {[]string{"exchange", "two"}, []string{"two"}, true},
		"edit of the old file":    {[]string{"one", "exchange"}, []string{"one"}, false},
		"edits of both files":     {[]string{"one", "exchange", "two"}, []string{"one", "two"}, false},
		"after a second exchange": {[]string{"one", "exchange", "two", "exchange"}, []string{"one", "two"}, false},
		"after the move":          {[]string{"one", "move"}, []string{"one"}, false},
		"file created in the gap": {[]string{"one", "move", "two"}, []string{"two", "one"}, false},
		"after the link":          {[]string{"move", "link", "two"}, []string{"two"}, true},
		"edit before the link":    {[]string{"one", "move", "link"}, []string{"one"}, false},
		"after the undoing move":  {[]string{"one", "exchange", "two", "move"}, []string{"one", "two"}, false},
		"after the undoing link":  {[]string{"one", "exchange", "two", "move", "link"}, []string{"one", "two"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRaceFixture(t)
			for _, step := range test.steps {
				switch step {
				case "exchange":
					require.NoError(t, f.exchangeStagedFile(f.cursor, racedPath, f.update.replacement.stagedPath))
				case "move":
					require.NoError(t, f.root.Rename(racedPath, getRemovalPath(racedPath)))
				case "link":
					require.NoError(t, f.root.Link(f.update.replacement.stagedPath, racedPath))
				default:
					f.writeContent(step)
				}
			}
			// The first pass stands for a recovery that is killed before its commit.
			require.NoError(t, f.recoverExchange(racedPath, f.update.replacement.stagedPath))
			_, err := f.finishReplacement(f.cursor, racedPath, f.update.replacement)
			require.NoError(t, err)
			require.NoError(t, f.recoverStagedFiles())
			f.requireContents(test.expectedContents...)
			require.NoError(t, f.viewState(func(state *transaction) error {
				base, err := state.getRecord(racedPath)
				require.Equal(t, test.isInstalled, base.version == f.update.target.Version)
				return err
			}))
		})
	}
}

func TestKillDuringADeletionLosesNoEdit(t *testing.T) {
	f := newRaceFixture(t)
	f.writeContent("one")
	require.NoError(t, f.root.Rename(racedPath, getRemovalPath(racedPath)))
	require.NoError(t, f.recoverRemovedFiles([]update{*f.update}))
	f.requireContents("one")

	require.NoError(t, f.root.Rename(racedPath, getRemovalPath(racedPath)))
	f.writeContent("two")
	require.NoError(t, f.recoverRemovedFiles([]update{*f.update}))
	f.requireContents("two", "one")
}

func TestUneditedFileIsNotPreserved(t *testing.T) {
	f := newRaceFixture(t)
	require.NoError(t, f.updateState(func(state *transaction) error { return state.replaceRecord(racedPath, &f.update.base) }))
	require.NoError(t, f.root.Rename(racedPath, getRemovalPath(racedPath)))
	f.writeContent("own")
	require.NoError(t, f.recoverStagedFiles())
	f.requireContents("own")
	require.Len(t, f.listDisplacedFiles(), 2, "the old file and the staged file")
}

func TestUneditedSymlinkIsNotPreserved(t *testing.T) {
	f := newRaceFixture(t)
	f.update.base.mode = client.ModeSymlink
	require.NoError(t, f.updateState(func(state *transaction) error { return state.replaceRecord(racedPath, &f.update.base) }))
	require.NoError(t, f.root.Symlink("old", getRemovalPath(racedPath)))
	f.writeContent("own")
	require.NoError(t, f.recoverStagedFiles())
	f.requireContents("own")
}

func TestDirectoryThatReplacesAFileDuringASyncStays(t *testing.T) {
	for name, applyUpdate := range map[string]func(*raceFixture) error{
		"deletion": func(f *raceFixture) error { return f.removeUneditedFile(f.update) },
		"exchange in steps": func(f *raceFixture) (err error) {
			f.lacksAtomicExchange.Store(true)
			f.update.blockReason, err = f.replaceFile(f.cursor, racedPath, f.update.replacement)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRaceFixture(t)
			require.NoError(t, f.root.Remove(racedPath))
			require.NoError(t, f.root.MkdirAll(racedPath+"/own", 0o777))
			require.NoError(t, applyUpdate(f))
			require.Equal(t, reasonConcurrentEdit, f.update.blockReason)
			require.NoError(t, f.recoverStagedFiles())
			require.True(t, localfs.IsDirectory(f.root, racedPath+"/own"))
		})
	}
}

// An edit between the write and an lstat would be part of the signature, and no scan would see it.
func TestFileWrittenByASyncHasNoSignature(t *testing.T) {
	f := newRaceFixture(t)
	f.metadata.Head.Position, f.update.action = 1, actionWrite
	require.NoError(t, f.installStagedFile(f.cursor, f.update))
	f.requireContents("new")
	require.Zero(t, f.update.signature)

	created := &update{target: client.Entry{Path: "created", Mode: client.ModeFile, Size: 3}}
	require.NoError(t, f.writeFile(t.Context(), f.cursor, nil, created, []byte("new")))
	require.Equal(t, actionWrite, created.action)
	require.Zero(t, created.signature)
}

// runConcurrently calls check a fixed number of times while another goroutine repeats edit.
func runConcurrently(t *testing.T, edit func() error, check func()) {
	var editor errgroup.Group
	var isDone atomic.Bool
	editor.Go(func() (err error) {
		for err == nil && !isDone.Load() {
			err = edit()
		}
		return err
	})
	defer func() { isDone.Store(true); require.NoError(t, editor.Wait()) }()
	for range 5000 {
		check()
	}
}

func TestSaveByRenameDuringAReadIsNoError(t *testing.T) {
	f := newRaceFixture(t)
	f.writeContent("new")
	saveByRename := func() error {
		return errors.Join(f.root.WriteFile("temporary", []byte("new"), 0o666), f.root.Rename("temporary", racedPath))
	}
	runConcurrently(t, saveByRename, func() {
		require.NoError(t, f.writeFile(t.Context(), f.cursor, nil, f.update, []byte("new")))
		require.NoError(t, f.deleteFile(f.cursor, f.update))
	})
}

func TestPruningNeverRemovesAFile(t *testing.T) {
	f := newRaceFixture(t)
	require.NoError(t, f.root.WriteFile("file", nil, 0o666))
	exchangeFiles := func() error { return localfs.ExchangeFiles(f.root, "file", f.root, "directory") }
	if errors.Is(exchangeFiles(), errors.ErrUnsupported) {
		t.Skip("the file system has no atomic exchange")
	}
	runConcurrently(t, exchangeFiles, func() { require.False(t, removeEmptyDirectory(f.root, "directory")) })
}

func (f *raceFixture) listDisplacedFiles() []string {
	paths, err := filepath.Glob(filepath.Join(f.root.Name(), ".cutlog/displaced", "*", "*"))
	require.NoError(f.t, err)
	return paths
}
