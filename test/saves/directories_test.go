package saves

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestChangeWithTooManyDirectoriesIsRefusedAndRevertDividesItsOwn(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t), testcluster.NewContext(t)
	agent, err := c.Dial().OpenAgent(ctx, "deep")
	require.NoError(t, err)
	var files []client.Operation
	for index := range 2000 {
		files = append(files, client.Put(fmt.Sprint(index, strings.Repeat("/d", 2000)), []byte("x"), client.Base{}))
	}
	_, err = agent.Save(ctx, client.Change{Files: files})
	require.ErrorIs(t, err, client.ErrLimitExceeded)
	require.ErrorContains(t, err, "directory count is 4000000")

	for _, part := range [][]client.Operation{files[:100], files[100:101]} {
		receipt, err := agent.Save(ctx, client.Change{Files: part})
		require.NoError(t, err)
		require.Equal(t, client.StatusApplied, receipt.Status)
	}
	c.Run("revert", "--agent", "deep", "--since", "0")
	require.Empty(t, c.Run("ls"))
}
