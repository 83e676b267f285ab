package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/bounded"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestOversizedFilesAreRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	const largestLimit = 256 << 20
	for _, name := range []string{"large", "cluster-key.pem"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
		require.NoError(t, os.Truncate(filepath.Join(directory, name), largestLimit+1))
	}
	for _, arguments := range []string{
		"head --server https://127.0.0.1:1 --token-file large", "head --server https://127.0.0.1:1 --ca-file large",
		"serve --cluster large --data-dir data", "cluster bootstrap --cluster large --data-dir data", "cluster init prod --hosts-file large",
		"token create --role admin --cluster-dir .", "bench merge large",
	} {
		result := testcluster.Invoke(t, testcluster.Invocation{Arguments: strings.Fields(arguments), Directory: directory})
		assert.Regexp(t, "(large|cluster-key.pem) has more than [0-9]+ bytes", result.Stderr[:min(len(result.Stderr), 1000)], arguments)
	}
}

func TestErrorAboutAFileOfTheLargestSizeIsShort(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	long := strings.Repeat("a", bounded.MaxConfigBytes-10)
	contents := []string{long, long + " = 1", "a = " + strings.Repeat("[", len(long)), "h " + long, "h zone=\x00" + long[10:]}
	for index, content := range contents {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), []byte(content), 0o600))
		for _, arguments := range []string{
			"serve --cluster file --data-dir data", "cluster init prod --hosts-file file", "head --server https://127.0.0.1:1 --token-file file",
		} {
			result := testcluster.Invoke(t, testcluster.Invocation{Arguments: strings.Fields(arguments), Directory: directory})
			assert.Equal(t, 1, result.ExitCode, "%s, with content %d", arguments, index)
			assert.Less(t, len(result.Stderr), 1000, "%s, with content %d", arguments, index)
		}
	}
}
