package saves

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestPutWithABaseVersionStoresASmallDelta(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--sequencers", "1", "--indexers", "1")
	data := make([]byte, 500_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	putFile := func(baseVersion string) {
		result := c.Invoke(testcluster.Invocation{Arguments: []string{"put", "file", "--base-version", baseVersion}, Stdin: string(data)})
		require.Zero(t, result.ExitCode, result.Stderr)
		require.True(t, c.Run("cat", "file") == string(data), "the file differs from the put")
	}
	putFile("0")
	store, version := c.Dial(), uint64(1)
	// A put stores the whole file if its base does not arrive within a timeout, as on an overloaded machine.
	testcluster.WaitUntil(t, func() error {
		data[250_000]++
		data[250_001]++
		putFile(fmt.Sprint(version))
		version++
		edit, err := store.GetChange(testcluster.NewContext(t), version)
		require.NoError(t, err)
		if size := edit.Operations[0].StoredSize; size >= 100 {
			return fmt.Errorf("a two-byte edit is stored in %d bytes", size)
		}
		return nil
	})
}
