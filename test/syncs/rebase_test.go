package syncs

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

// createLosingCheckout returns a checkout whose next save loses on src/main, with an edit that merges cleanly.
func (f *fixture) createLosingCheckout(files, localEdits, storedEdits tree, flags ...string) string {
	text := formatNumberedLines("line", 9)
	files["src/main"] = text
	f.SaveFiles("setup", files)
	directory := f.CreateCheckout(flags...)
	localEdits["src/main"], storedEdits["src/main"] = strings.Replace(text, "line_0 ", "own ", 1), text+"other\n"
	campaigntest.EditFiles(f.T, directory, localEdits)
	f.SaveFiles("other", storedEdits)
	return directory
}

func TestRebaseStopsIfItsSyncInvalidatesTheChange(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		localEdits, storedEdits tree
		arguments, expected     string
	}{
		"arriving ignore rule":        {tree{"src/gen/new": "1"}, tree{".gitignore": "gen\n"}, "", "src/gen: it was an unsaved edit"},
		"deletion leaves the prefix":  {tree{"src/api/a": absent}, tree{"src/api/a": absent, "lib/a": "api"}, "", "renamed it to lib/a"},
		"file collides with a parent": {tree{"src/new": "1"}, tree{"src/new/a": "1"}, "", "src/new/a: it was not written"},
		"edit leaves the selection":   {tree{"src/api/a": "2"}, tree{"src/api/a": absent, "src/a": "api"}, "src/api src/main", "to src/a"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			directory := f.createLosingCheckout(tree{"src/api/a": "api"}, test.localEdits, test.storedEdits, "--prefix", "src")
			stderr := f.RunIn(directory, exitConflict, strings.Fields("save --rebase "+test.arguments)...).Stderr
			require.Contains(t, stderr, test.expected)
			require.EqualValues(t, 3, f.GetHead(), "one attempt")
		})
	}
}

func TestRebaseSavesTheRestIfTheStoreHasMadeASelectedDeletion(t *testing.T) {
	f := startFixture(t)
	directory := f.createLosingCheckout(tree{"old": "1"}, tree{"old": absent, "gen": "2"}, tree{"old": absent, ".gitignore": "gen\n"})
	f.RunIn(directory, 1, "save", "--rebase", "src/main", "unknown")
	f.RunIn(directory, 0, "save", "--rebase", "src/main", "old")
	require.Contains(t, f.Run("cat", "src/main"), "own ")
}

// A rebase that synced the asserted file would let a repeated command assert a version that the user has not seen.
func TestRebaseNeverSyncsAnAssertedFile(t *testing.T) {
	f := startFixture(t)
	for round := range 5 {
		api := fmt.Sprint("read ", round)
		directory := f.createLosingCheckout(tree{"api": api}, tree{}, tree{})
		head := f.GetHead()
		command := testcluster.NewCommand(t, testcluster.Invocation{
			Arguments: []string{"save", "--rebase", "--assert", "api"}, Directory: directory, Environment: f.GetEnvironment(),
		})
		var stderr strings.Builder
		command.Stderr = &stderr
		require.NoError(t, command.Start())
		for deadline := time.Now().Add(testcluster.Timeout); f.GetHead() == head; { // no sleep, to race the rebase's backoff
			require.True(t, time.Now().Before(deadline), "no attempt")
		}
		f.SaveFiles("other", tree{"api": "changed"})
		if command.Wait() != nil {
			require.Contains(t, stderr.String(), "api: ")
			f.RunIn(directory, exitConflict, "save", "--rebase", "--assert", "api")
		}
		require.Equal(t, api, gittest.ReadTree(t, directory)["api"])
	}
}

func TestRebaseReportsACarriedEdit(t *testing.T) {
	f := startFixture(t)
	directory := f.createLosingCheckout(tree{"old": "1"}, tree{"old": "2"}, tree{"old": absent, "new": "1"})
	require.Contains(t, f.RunIn(directory, 0, "save", "--rebase").Stderr, "the store renamed old to new")
	require.Equal(t, "2", f.Run("cat", "new"))
}

func TestRebaseDoesNotStopAgainAtAResolvedConflict(t *testing.T) {
	f := startFixture(t)
	directory := f.createLosingCheckout(tree{"logo": "\x001"}, tree{"logo": "\x002"}, tree{"logo": "\x003"})
	require.Contains(t, f.RunIn(directory, exitConflict, "save", "--rebase").Stderr, "logo: changed on both sides")
	f.SaveFiles("other", tree{"src/main": f.Run("cat", "src/main") + "later\n"})
	f.RunIn(directory, 0, "save", "--rebase", "--resolved", "logo")
	require.Equal(t, "\x002", f.Run("cat", "logo"))
}

// A lost save and a sync leave the state of a rebase that was killed before its second attempt.
func TestRepeatedRebaseDoesNotOmitANewlyIgnoredFile(t *testing.T) {
	f := startFixture(t)
	directory := f.createLosingCheckout(tree{}, tree{"src/gen/new": "1"}, tree{".gitignore": "gen\n"})
	f.RunIn(directory, exitConflict, "save")
	f.RunIn(directory, 0, "sync")
	refusal := f.RunIn(directory, 1, "save", "--rebase").Stderr
	require.EqualValues(t, 3, f.GetHead())
	f.runAdvisedCommand(directory, refusal)
	require.Equal(t, "gen/new main", f.listFiles("src"))
}

func TestRebaseStopsAtAnIncludedFileInAMovedDirectory(t *testing.T) {
	f := startFixture(t)
	directory := f.createLosingCheckout(tree{".gitignore": "gen\n", "old/kept": "1"},
		tree{"old/gen/included": "2", "old/gen/ignored": "3"}, tree{"old/kept": absent, "new/kept": "1"})
	for range 2 {
		stderr := f.RunIn(directory, exitConflict, "save", "--rebase", "--include", "old/gen/included").Stderr
		require.Contains(t, stderr, "old/gen/included: new here")
		require.NotContains(t, stderr, "gen/ignored")
	}
	f.RunIn(directory, 0, "save", "--include", "old/gen/included", "--resolved", "old/gen/included")
	require.Equal(t, "gen/included", f.listFiles("old"))
}

func TestRebaseReportsItsTimeout(t *testing.T) {
	f := startFixture(t)
	local, err := checkout.Open(f.createLosingCheckout(tree{}, tree{}, tree{}))
	require.NoError(t, err)
	defer local.Close()
	store, err := client.Dial(t.Context(), client.Config{Servers: local.GetSettings().Servers})
	require.NoError(t, err)
	defer store.Close()
	result, err := local.SaveWithRebase(t.Context(), store, nil, checkout.SaveOptions{}, time.Now())
	require.NoError(t, err)
	require.Len(t, result.StopCauses, 1)
	require.Contains(t, result.StopCauses[0].Reason, "--timeout")
}
