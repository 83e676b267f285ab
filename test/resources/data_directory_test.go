package resources

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestUnwritableOrDeletedDataDirectoryIsAProblem(t *testing.T) {
	t.Parallel()
	running := testcluster.Start(t)
	node := running.ListNodes(cluster.Indexer)[0]
	// A link to a directory cannot be opened for writing, not even by root.
	probePath := filepath.Join(node.DataDirectory, "node.probe")
	require.NoError(t, errors.Join(os.Symlink(".", probePath+".new"), os.Rename(probePath+".new", probePath)))
	running.WaitForProblem(node.Name+" is not ready", "cannot write to its data directory")
	require.NoError(t, os.Remove(probePath))
	running.WaitUntilHealthy()

	require.NoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".deleted"))
	testcluster.WaitUntil(t, func() error {
		log, err := os.ReadFile(node.LogFile)
		if err == nil && !strings.Contains(string(log), "cutlog: the data directory was deleted or replaced") {
			return fmt.Errorf("%s has not noticed the loss of its data directory", node.Name)
		}
		return err
	})
	running.WaitForProblem(node.Name + " is down")
	node.Kill() // waits for the exit
	node.Start()
	running.WaitUntilHealthy()
}
