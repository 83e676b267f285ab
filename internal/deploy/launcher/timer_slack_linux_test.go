package launcher

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestChildInheritsTimerSlack(t *testing.T) {
	if os.Getenv(childVariable) != "" {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		require.NoError(t, err)
		require.EqualValues(t, timerSlack, slack)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	require.NoError(t, startWithTimerSlack(child))
	require.NoError(t, child.Wait())
}
