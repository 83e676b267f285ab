package backups

import (
	"crypto/rand"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestVerifyReadsTheCheckpointThatItPrints(t *testing.T) {
	t.Setenv("CUTLOG_CHECKPOINT_INTERVAL", "1h")
	f := startFixture(t)
	f.saveAndBackUp(1)
	content := make([]byte, 1<<20)
	_, _ = rand.Read(content) // never fails
	result := f.Invoke(testcluster.Invocation{Arguments: []string{"put", "large"}, Stdin: string(content)})
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Equal(t, "2\n", f.Run("backup", "--verify"))

	_, metrics, err := failovertest.SendRequest(t, http.MethodGet, "http://"+f.ListNodes(cluster.Sequencer)[0].Address+"/metrics", "")
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^cutlog_\w*scrubbed_bytes_total (\S+)$`).FindStringSubmatch(metrics)
	require.NotNil(t, match, metrics)
	scrubbedBytes, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	require.Greater(t, int(scrubbedBytes), len(content))
}
