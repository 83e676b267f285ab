package syncs

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
)

// makeReadOnly uses a mount for root, whom permissions do not stop.
func makeReadOnly(t *testing.T, directory string) {
	if os.Getuid() != 0 {
		runShell(t, directory, "chmod -R a-w .")
		t.Cleanup(func() { runShell(t, directory, "chmod -R u+w .") })
		return
	}
	if err := unix.Mount(directory, directory, "", unix.MS_BIND, ""); err != nil {
		t.Skipf("cannot mount %s: %v", directory, err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	require.NoError(t, unix.Mount("", directory, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, ""))
}

func TestCommandsThatOnlyReadNeedNoWriteAccess(t *testing.T) {
	f := startFixture(t)
	f.replayVersion2History()
	current := f.CreateCheckout()
	campaigntest.EditFiles(t, current, tree{"main.go": "edit\n", ".cutlog/origin": absent})
	for _, directory := range []string{current, f.extractVersion2Checkout("testdata/checkout-v2.zip")} {
		makeReadOnly(t, directory)
		for line, expected := range map[string]string{
			"changes": "modified main.go\n", "changes --patch": "-one\n+edit\n", "cat main.go": "one\n", "ls": "web/page\n",
			"log": "main.go", "diff 0": "+one\n",
		} {
			result := f.RunIn(directory, 0, strings.Fields(line)...)
			require.Contains(t, result.Stdout, expected, line)
			require.NotRegexp(t, "read-only|denied", result.Stderr, line)
		}
		require.Regexp(t, "read-only|denied", f.RunIn(directory, 1, "save").Stderr)
	}
}
