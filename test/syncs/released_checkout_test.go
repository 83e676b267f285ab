package syncs

import (
	"archive/zip"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// extractVersion1Checkout returns a checkout that commit 1a5332c made of the history of replayVersion1History.
// It is at position 4, with a displaced file, an edit of main.go and a conflict in logo, and has saved position 5.
func extractVersion1Checkout(t *testing.T) string {
	return extractCheckout(t, "testdata/checkout-v1.zip")
}

func extractCheckout(t *testing.T, archivePath string) string {
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	return directory
}

func (f *fixture) replayVersion1History(savedContent string) {
	for _, step := range [][2]string{
		{"main.go", "one\n"}, {"logo", "\x00base"}, {"main.go --base-version 1", "two\n"}, {"logo --base-version 2", "\x00theirs"},
		{"saved", savedContent},
	} {
		require.Zero(f.T, f.Invoke(testcluster.Invocation{Arguments: strings.Fields("put " + step[0]), Stdin: step[1]}).ExitCode)
	}
}

func TestVersion1CheckoutOpensAndAdoptsOnlyItsOwnHistory(t *testing.T) {
	f, other := startFixture(t), startCluster(t)
	f.replayVersion1History("saved\n")
	directory := extractVersion1Checkout(t)
	require.Regexp(t, "^conflict logo .*\nmodified main.go\n$", f.RunIn(directory, 0, "changes").Stdout)
	requireNoStateFileNamed(t, directory, ".go")

	require.Contains(t, other.RunIn(directory, 1, "save").Stderr, "ends at position 0")
	other.replayVersion1History("other\n")
	for _, line := range []string{"put saved --base-version 5", "save main.go", "sync"} {
		require.Contains(t, other.RunIn(directory, 1, strings.Fields(line)...).Stderr, `version 5 of "saved"`, line)
	}
	require.EqualValues(t, 5, other.GetHead())

	require.Equal(t, "saved\n", f.RunIn(directory, 0, "cat", "saved").Stdout)
	require.Contains(t, other.RunIn(directory, 1, "save").Stderr, f.Store.GetHistoryID())
	f.RunIn(directory, 0, "restore", "logo")
	f.RunIn(directory, 0, "save")
	f.RunIn(directory, 0, "sync")
	expected := tree{"main.go": "edit\n", "logo": "\x00theirs", "saved": "saved\n"}
	require.Equal(t, expected, gittest.ReadTree(t, directory))
	require.Equal(t, expected, gittest.ReadTree(t, f.CreateCheckout()))
	f.RunIn(extractVersion1Checkout(t), 0, "sync")
}

func TestVersion1CheckoutVerifiesBasesOlderThanTheOldestPosition(t *testing.T) {
	f := startFixture(t)
	f.replayVersion1History("saved\n")
	f.SaveFiles("setup", tree{"later": "1"})
	f.Run("tag", "synced", "4")
	f.Run("gc", "--before", "6", "--force")
	require.Equal(t, "saved\n", f.RunIn(extractVersion1Checkout(t), 0, "cat", "saved").Stdout)
}

func (f *fixture) replayVersion2History() {
	directory := f.CreateCheckout()
	for _, files := range []tree{
		{".gitignore": ".env\n", "main.go": "one\n", "web/page": "base\n", "logo": "\x00base"},
		{".gitignore": "*.o\n", "web/page": "theirs\n", "logo": "\x00theirs"}, {"saved": "saved\n"},
	} {
		campaigntest.EditFiles(f.T, directory, files)
		f.RunIn(directory, 0, "save", "--agent", "setup")
	}
}

// extractVersion2Checkout returns a checkout that commit f23ab09 made of the history of replayVersion2History.
// Only its history ID, which is random, is replaced.
func (f *fixture) extractVersion2Checkout(archivePath string) string {
	directory := extractCheckout(f.T, archivePath)
	state := gittest.ReadTree(f.T, directory+"/.cutlog")
	historyID := campaigntest.DecodeJSON(f.T, state["origin"])["history_id"].(string)
	for _, name := range []string{"origin", "state.db"} {
		gittest.WriteFile(f.T, directory, ".cutlog/"+name, strings.ReplaceAll(state[name], historyID, f.Store.GetHistoryID()))
	}
	return directory
}

// The checkout is at position 2, with an edit of main.go, conflicts in web/page and logo and the withheld web/.env. It saved position 3.
func TestVersion2CheckoutKeepsItsEditsConflictsAndWithheldFiles(t *testing.T) {
	f := startFixture(t)
	f.replayVersion2History()
	directory := f.extractVersion2Checkout("testdata/checkout-v2.zip")
	changes := f.RunIn(directory, 0, "changes")
	require.Regexp(t, "^conflict logo .*\nmodified main.go\nconflict web/page .*markers.*\n$", changes.Stdout)
	require.Contains(t, changes.Stderr, "skipped web/.env")
	f.RunIn(directory, exitConflict, "save")

	campaigntest.EditFiles(t, directory, tree{"web/page": "both\n"})
	for _, line := range []string{"restore logo", "save", "sync"} {
		f.RunIn(directory, 0, strings.Fields(line)...)
	}
	expected := tree{".gitignore": "*.o\n", "main.go": "edit\n", "logo": "\x00theirs", "saved": "saved\n", "web/page": "both\n"}
	require.Equal(t, expected, gittest.ReadTree(t, f.CreateCheckout()))
	expected["web/.env"] = secret
	require.Equal(t, expected, gittest.ReadTree(t, directory))
}

// Commit ce48c43 made the checkout. It withholds .env, keys and the deleted gone.key, took similar for an edited copy of .env,
// and is at a position before late, whose deletion is unsaved.
func TestVersion3CheckoutKeepsItsWithheldFilesAndItsDeferredDeletion(t *testing.T) {
	t.Parallel()
	directory := extractCheckout(t, "testdata/checkout-v3.zip")
	runShell(t, directory, "echo GONE=example >returned; mkdir web; echo other >web/.env; mv keys/key extracted")
	for range 2 {
		changes := testcluster.Invoke(t, testcluster.Invocation{Arguments: []string{"changes"}, Directory: directory})
		require.Equal(t, "added    added\n", changes.Stdout, changes.Stderr)
		for _, expected := range []string{
			".env: it was ignored", "keys: it was ignored", "late: its unsaved deletion",
			"similar: it has the name", "returned: it has the name", "web/.env: it has the name", "extracted: it has the name",
		} {
			require.Contains(t, changes.Stderr, "skipped "+expected)
		}
	}
}
