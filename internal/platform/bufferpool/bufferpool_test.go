package bufferpool

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScopeKeepsItsBuffersApartAndRetainsBoundedMemory(t *testing.T) {
	var scope Scope
	ctx := WithScope(t.Context(), &scope)
	for range 3 {
		var buffers [][]byte
		for index := range 100 {
			size := 1 + 1000*index
			buffers = append(buffers, append(GetScope(ctx).Acquire(size), bytes.Repeat([]byte{byte(index)}, size)...))
		}
		for index, buffer := range buffers {
			require.Equal(t, bytes.Repeat([]byte{byte(index)}, 1+1000*index), buffer)
		}
		require.NotEmpty(t, scope.buffers)
		require.Less(t, len(scope.buffers), len(buffers))
		scope.Release()
	}
	require.GreaterOrEqual(t, cap(GetScope(t.Context()).Acquire(5000)), 5000)
}
