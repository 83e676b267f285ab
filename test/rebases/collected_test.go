package rebases

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestRebaseAfterCollection(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, "--sequencers", "1", "--indexers", "1"), testcluster.NewContext(t)
	f := newFixture(t, c, "agent")
	own, err := f.agent.Save(ctx, newChange(newPut("retained", baseText, 0), newPut("replaced", baseText, 0), newPut("hidden", baseText, 0)))
	require.NoError(t, err)
	c.Run("tag", "first", fmt.Sprint(own.Position))
	// The rival's first change has the same sequence as the agent's.
	other := f.saveAsRival(newPut("foreign", baseText, 0), newPut("hidden", theirsText, own.Position))
	c.Run("gc", "--before", fmt.Sprint(f.saveAsRival(newPut("marker", "", 0))), "--force")
	f.saveAsRival(newPut("retained", theirsText, own.Position), newPut("foreign", theirsText, other),
		client.Delete("replaced", client.BaseVersion(own.Position)))
	f.saveAsRival(newPut("replaced", theirsText, 0))

	for _, test := range []struct {
		path, expected string
		base           client.Base
	}{
		{"retained", mergedText, client.BaseSequence(own.Sequence)},
		{"foreign", theirsText, client.BaseSequence(own.Sequence)},
		{"replaced", theirsText, client.BaseVersion(own.Position)},
		{"hidden", theirsText, client.BaseVersion(own.Position)},
	} {
		receipt, err := f.agent.SaveWithRebase(ctx, newChange(client.Put(test.path, []byte(oursText), test.base)))
		require.Equal(t, test.expected == mergedText, receipt.Status == client.StatusApplied, "%s: %v", test.path, err)
		require.Equal(t, test.expected, f.readFile(test.path), test.path)
	}
}
