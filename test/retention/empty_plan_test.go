package retention

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlanThatExpiresNothingNamesTheFirstPosition(t *testing.T) {
	f := startFixture(t)
	f.putFile("file", []byte("one\n"), 0)
	require.Contains(t, f.Run("gc", "--before", "0"), "keep the history from position 1\n")
}
