package cli

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutputToAFIFOWaitsForItsReader(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	result := make(chan error, 1)
	go func() {
		result <- writeOutputFile(path, func(output io.Writer) error {
			_, err := io.WriteString(output, "content")
			return err
		})
	}()
	select {
	case err := <-result:
		require.Fail(t, "the write ended without a reader", "error: %v", err)
	case <-time.After(200 * time.Millisecond):
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.NoError(t, <-result)
}
