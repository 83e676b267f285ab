package campaign

import (
	"archive/zip"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// extractVersion1Checkout returns a checkout that commit 1a5332c made of the history of replayVersion1History.
// It is at position 4, with a displaced file, an edit of main.go and a conflict in logo, and has saved position 5.
func extractVersion1Checkout(t *testing.T) string {
	archive, err := zip.OpenReader("testdata/checkout-v1.zip")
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
		require.Zero(f.t, f.Invoke(testcluster.Invocation{Arguments: strings.Fields("put " + step[0]), Stdin: step[1]}).ExitCode)
	}
}

func TestVersion1CheckoutOpensAndAdoptsOnlyItsOwnHistory(t *testing.T) {
	f, other := startFixture(t), startCluster(t)
	f.replayVersion1History("saved\n")
	directory := extractVersion1Checkout(t)
	require.Regexp(t, "^conflict logo .*\nmodified main.go\n$", f.runIn(directory, 0, "changes").Stdout)
	requireNoStateFileNamed(t, directory, ".go")

	require.Contains(t, other.runIn(directory, 1, "save").Stderr, "ends at position 0")
	other.replayVersion1History("other\n")
	for _, line := range []string{"put saved --base-version 5", "save main.go", "sync"} {
		require.Contains(t, other.runIn(directory, 1, strings.Fields(line)...).Stderr, `version 5 of "saved"`, line)
	}
	require.EqualValues(t, 5, other.getHead())

	require.Equal(t, "saved\n", f.runIn(directory, 0, "cat", "saved").Stdout)
	require.Contains(t, other.runIn(directory, 1, "save").Stderr, f.store.GetHistoryID())
	f.runIn(directory, 0, "restore", "logo")
	f.runIn(directory, 0, "save")
	f.runIn(directory, 0, "sync")
	expected := tree{"main.go": "edit\n", "logo": "\x00theirs", "saved": "saved\n"}
	require.Equal(t, expected, gittest.ReadTree(t, directory))
	require.Equal(t, expected, gittest.ReadTree(t, f.createCheckout()))
	f.runIn(extractVersion1Checkout(t), 0, "sync")
}
