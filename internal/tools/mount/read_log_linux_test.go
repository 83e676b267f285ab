package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

func TestFileThatIsReadAgainDuringASaveEntersTheNextLog(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, root.Mkdir(localfs.StateDirectory, 0o700))
	log := readLog{root: root}
	log.addPath("read-again", 1)
	log.addPath("read-once", 1)
	require.NoError(t, log.flush())

	require.NoError(t, root.Remove(checkout.ReadLogPath))
	require.NoError(t, log.recordPath("read-again", 1, true))
	defer log.file.Close()
	content, err := root.ReadFile(checkout.ReadLogPath)
	require.NoError(t, err)
	require.Equal(t, "/1/read-again\x00", string(content))
}
