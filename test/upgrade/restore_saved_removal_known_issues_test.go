package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestKnownIssueRestoreKeepsARemovalThatACopyHasSaved(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--log-servers=3", "--spare-log-servers=1")
	c.Stop()
	copies := map[string]string{}
	for _, member := range c.Nodes {
		copies[member.Name] = member.CopyDisk()
	}
	c.Resume()
	removed := c.GetNode("logserver-4")
	hasExited := func() bool { return node.FindLockHolder(removed.DataDirectory) == 0 }
	c.Run("node", "remove", removed.Name)
	testcluster.WaitUntil(t, func() error {
		if !hasExited() {
			return fmt.Errorf("the removed %s still runs", removed.Name)
		}
		return nil
	})
	removed.Kill() // it waits until the process has released its port
	c.Stop()
	restoreCopy(t, removed)
	for _, member := range c.Nodes {
		if member != removed {
			member.RestoreDisk(copies[member.Name])
			restoreCopy(t, member)
			member.Start()
		}
	}
	waitUntilRestored(t, c.GetNode("logserver-1"))

	removed.Start()
	var restoredMarkers []string
	testcluster.WaitUntil(t, func() (err error) {
		restoredMarkers, err = filepath.Glob(filepath.Join(removed.DataDirectory, "node.history-*-*"))
		if len(restoredMarkers) == 0 && !hasExited() {
			return fmt.Errorf("%s has neither joined the restored history nor exited", removed.Name)
		}
		return err
	})
	knownissue.ExpectFailure(t, len(restoredMarkers) > 0, "a member of the restored cluster joins it", "an exit as removed")

	t.Log("the way around")
	removed.Kill()
	require.NoError(t, os.Remove(filepath.Join(removed.DataDirectory, "node.state")))
	removed.Start()
	waitUntilRestored(t, removed)
	waitUntilReady(t, removed)
}
