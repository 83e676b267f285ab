package upgrade

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// archiveReleases are the releases that have archives and mounts.
var archiveReleases = []string{"112acfd3"}

// archivedCluster is the content of the responsesFile of a cluster with an archive. Each map has summaries by route.
type archivedCluster struct {
	Running map[string]string
	// Backups are keyed by the position that `cutlog backup` printed.
	Backups map[string]map[string]string
}

// summarizeTrees returns the responses that describe the trees at positions.
func summarizeTrees(t *testing.T, server string, positions ...string) map[string]string {
	summaries := map[string]string{}
	for _, position := range positions {
		for _, prefix := range []string{"/v1/head?at=", "/v1/tree?at=", "/v1/files/a/b/run?at=", "/v1/archive?mtime=1&at="} {
			summaries[prefix+position] = summarizeResponse(t, server+prefix+position)
		}
	}
	return summaries
}

func TestRecordArchivedCluster(t *testing.T) {
	r := newRecorder(t)
	require.Contains(t, archiveReleases, *releaseCommit)
	written := releases[*releaseCommit]
	stopDev := r.startDev("--log-servers", "6", "--indexers", "4")
	written.writeHistory(t, r.server) // positions 1 to 107
	r.putFile("other", "secret", "KEY=leaked\n")
	r.putFile("other", "secret", "KEY=\n")
	r.run("redact", "secret", "--from", "108", "--to", "108", "--force")
	recorded := archivedCluster{Backups: map[string]map[string]string{}}
	backUp := func() {
		position := strings.TrimSpace(r.run("backup"))
		recorded.Backups[position] = summarizeTrees(t, r.server, written.tagName, "60", position)
	}
	r.putFile("other", "notes", "before the collection\n")
	backUp()
	r.run("gc", "--before", "50", "--force")
	r.putFile("other", "notes", "after the collection\n")
	backUp()
	r.putFile("other", "notes", "after the last backup\n")
	recorded.Running = summarizeTrees(t, r.server, written.tagName, "50", "60", "107", "latest")
	stopDev()
	r.writeJSON(responsesFile, recorded)
	r.writeArchive(*releaseCommit + "-archive")
}

func requireSummaries(t *testing.T, c *testcluster.Cluster, expected map[string]string) {
	t.Helper()
	require.NotEmpty(t, expected)
	for route, summary := range expected {
		require.Equal(t, summary, summarizeResponse(t, c.Servers[0]+route), route)
	}
	require.Contains(t, c.Invoke(testcluster.Invocation{Arguments: []string{"cat", "secret", "--at", "108"}}).Stderr, "content_redacted")
}

func requireBackupsRestore(t *testing.T, archiveURL string, backups map[string]map[string]string) {
	require.NotEmpty(t, backups)
	for position, expected := range backups {
		restored := testcluster.Restore(t, archiveURL,
			"--restore-position="+position, "--archive", archive.DevURL, "--sequencers", "1", "--indexers", "1")
		requireSummaries(t, restored, expected)
		restored.Run("verify")
		restored.KillAll()
	}
}

func TestReleasedArchiveRestoresBeforeAndAfterTheUpgrade(t *testing.T) {
	for _, commit := range archiveReleases {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			c := testcluster.CopyArchive(t, formatArchivePath(commit+"-archive"))
			text, err := os.ReadFile(filepath.Join(c.Directory, responsesFile))
			require.NoError(t, err)
			var recorded archivedCluster
			require.NoError(t, json.Unmarshal(text, &recorded))
			requireBackupsRestore(t, c.GetArchiveURL(), recorded.Backups)

			c.Resume()
			requireSummaries(t, c, recorded.Running)
			position := strings.TrimSpace(c.Run("backup", "--verify"))
			for _, node := range append(c.ListNodes(cluster.Indexer), c.ListNodes(cluster.Resolver)...) {
				node.Kill()
				node.Wipe()
				node.Start()
			}
			c.WaitUntilHealthy()
			requireSummaries(t, c, recorded.Running)
			c.Run("verify")
			c.Stop()
			// The running cluster may have expired the release's backups by their age. The new one shares their objects.
			requireBackupsRestore(t, c.GetArchiveURL(), map[string]map[string]string{position: recorded.Running})
		})
	}
}
