package checkout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestSparseCheckoutOfVersion1ObeysTheFormerAttributesAboveItsPrefix(t *testing.T) {
	cluster := testcluster.Start(t, "--sequencers", "1", "--indexers", "1")
	store, ctx, source := cluster.Dial(), testcluster.NewContext(t), t.TempDir()
	cluster.Run("checkout", source)
	for _, contents := range [][2]string{{"lock -merge\n", "a\nb\nc\n"}, {"", "a\nb\nC\n"}} {
		gittest.WriteFile(t, source, ".gitattributes", contents[0])
		gittest.WriteFile(t, source, "web/lock", contents[1])
		require.Zero(t, cluster.Invoke(testcluster.Invocation{Arguments: []string{"save"}, Directory: source}).ExitCode)
	}
	c, err := Create(t.TempDir(), Settings{Prefixes: []string{"web"}})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Sync(ctx, store, nil, 1)
	require.NoError(t, err)
	// Version 1 stored no attributes.
	require.NoError(t, c.updateState(func(state *transaction) error { return state.clearBucket(ancestorRulesBucket) }))

	require.NoError(t, c.root.WriteFile("web/lock", []byte("A\nb\nc\n"), 0o666))
	result, err := c.Sync(ctx, store, nil, 2)
	require.NoError(t, err)
	require.Equal(t, []Conflict{{"web/lock", ConflictUnmergeable}}, result.Conflicts)
}
