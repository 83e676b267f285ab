package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// waitForRemovalInView waits until the view of the running member says that the node named removedName is removed.
func waitForRemovalInView(t *testing.T, member *testcluster.Node, removedName string) {
	testcluster.WaitUntil(t, func() error {
		require.NotZero(t, node.FindLockHolder(member.DataDirectory), "%s has exited", member.Name)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+member.Address+transport.ViewPath, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var view cluster.View
		if err := json.NewDecoder(response.Body).Decode(&view); err != nil {
			return err
		}
		if listed, _ := view.FindNodeByName(removedName); !listed.Removed {
			return fmt.Errorf("view %d of %s does not remove %s", view.Version, member.Name, removedName)
		}
		return nil
	})
}

func TestLogServerOnACopyOutlastsARemovalThatTheRestoreDiscards(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--log-servers=3", "--spare-log-servers=1")
	c.Stop()
	copies := map[string]string{}
	for _, member := range c.Nodes {
		copies[member.Name] = member.CopyDisk()
	}
	c.Resume()
	later, removed := c.GetNode("logserver-1"), c.GetNode("logserver-4")
	c.Run("node", "remove", removed.Name)
	waitForRemovalInView(t, later, removed.Name)
	waitForExit := func() {
		testcluster.WaitUntil(t, func() error {
			if pid := node.FindLockHolder(removed.DataDirectory); pid != 0 {
				return fmt.Errorf("the removed %s still runs as process %d", removed.Name, pid)
			}
			return nil
		})
		removed.Kill() // it waits until the process has released its port
	}
	waitForExit()

	t.Log("the running cluster confirms the removal to a copy")
	removed.RestoreDisk(copies[removed.Name])
	restoreCopy(t, removed)
	removed.Start()
	waitForExit()

	t.Log("a later copy of the same backup does not")
	c.Stop()
	for _, member := range c.Nodes {
		if member != later {
			member.RestoreDisk(copies[member.Name])
		}
		restoreCopy(t, member)
	}
	later.Start()
	removed.Start()
	waitForRemovalInView(t, removed, removed.Name)
	for _, member := range c.Nodes {
		if member != later && member != removed {
			member.Start()
		}
	}
	for _, member := range c.Nodes {
		waitUntilRestored(t, member)
		waitUntilReady(t, member)
	}
}
