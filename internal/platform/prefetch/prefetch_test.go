package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnyPointerOrIndexIsAccepted(t *testing.T) {
	values := make([]uint64, 1000, 1001)
	require.NotPanics(t, func() {
		Object[uint64](nil)
		Object(&values[0])
		Slice([]byte(nil))
		Slice(values)
		for _, index := range []int{-1, 0, len(values), cap(values)} {
			Element(values, index)
			Element([]byte(nil), index)
		}
	})
	require.Equal(t, make([]uint64, 1000), values)
}
