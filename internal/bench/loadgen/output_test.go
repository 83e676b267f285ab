package loadgen

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAReportFileOfThisVersionIsRead(t *testing.T) {
	path, report := filepath.Join(t.TempDir(), "report.json"), &Report{RunID: "night", WorkerCount: 2}
	require.NoError(t, WriteReportFile(path, report))
	loaded, err := ReadReportFile(path)
	require.NoError(t, err)
	require.Equal(t, report, loaded)

	printed, err := json.Marshal(report)
	require.NoError(t, err)
	for _, data := range []string{string(printed), `{"format_version":2}`} {
		require.NoError(t, os.WriteFile(path, []byte(data), 0o600))
		_, err = ReadReportFile(path)
		require.ErrorContains(t, err, "expected 1")
	}
}
