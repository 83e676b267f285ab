package histories

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestKnownIssueRestoreDropsThePositionAfterRecentlyLostContent(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	createFiles(t, c, "a", "first", "lost")
	createFiles(t, c, "b", "later")
	for _, server := range c.ListNodes(cluster.LogServer) {
		server.Stop()
	}
	// Each command that the log servers miss counts as a cut. The stop of all nodes causes enough of those only in some runs.
	for index := range 3 {
		c.Run("tag", fmt.Sprint("unseen", index), "--at", "1")
	}
	c.Stop()
	restoreDisks(c, copyDisks(c.Nodes))
	declareRestore(t, c)
	for _, server := range c.ListNodes(cluster.LogServer) {
		damageStoredRecord(t, server, "lost")
	}
	failovertest.StartNodes(c.Nodes)
	var head client.Head
	waitsForOverride := false
	testcluster.WaitUntil(t, func() error {
		status := c.Invoke(testcluster.Invocation{Arguments: []string{"status"}})
		if waitsForOverride = strings.Contains(status.Stdout, "lacks record 2 of segment"); waitsForOverride {
			return nil
		} else if status.ExitCode != 0 {
			return fmt.Errorf("status: %s%s", status.Stdout, status.Stderr)
		}
		return json.Unmarshal([]byte(c.Run("head", "--json")), &head)
	})
	knownissue.ExpectFailure(t, waitsForOverride || head.Position == 3, "the restore keeps position 3, or waits for an override", head)
}
