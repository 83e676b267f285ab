package worktree

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/localfs"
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

// requireContents compares the file at racedPath, followed by the preserved files.
func (f *raceFixture) requireContents(expected ...string) {
	f.t.Helper()
	preserved, err := filepath.Glob(filepath.Join(f.root.Name(), preservedDirectory, "*"))
	require.NoError(f.t, err)
	require.Len(f.t, f.result.Preserved, len(preserved))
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
