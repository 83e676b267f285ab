package upgrade

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestDeletingAnOldLatestTagRestoresThatName(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.StartFromArchive(t, formatArchivePath("1a5332c")), testcluster.NewContext(t)
	require.NoError(t, c.Dial().DeleteTag(ctx, "latest"))
	testcluster.WaitUntil(t, func() error {
		if result := c.Invoke(testcluster.Invocation{Arguments: []string{"cat", editedPath, "--at", "latest"}}); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
}
