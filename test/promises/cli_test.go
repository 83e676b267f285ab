package promises

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWarningOfAKilledCommandIsNoResponse(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	shell := cliDriver{ctx: ctx, binary: "sh", directory: t.TempDir()}
	go func() {
		defer cancel()
		assert.Eventually(t, func() bool {
			_, err := os.Stat(filepath.Join(shell.directory, "warned"))
			return err == nil
		}, time.Minute, time.Millisecond)
	}()
	_, _, err := shell.runCommand(nil, "-c", "echo 'cutlog: not_found: warning' >&2; : > warned; exec sleep 600")
	require.Equal(t, codeUnknown, getCode(err))
}
