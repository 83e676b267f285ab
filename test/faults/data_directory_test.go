package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestUnwritableOrDeletedDataDirectoryIsAProblem(t *testing.T) {
	t.Parallel()
	running := testcluster.Start(t)
	waitForProblem := func(parts ...string) {
		running.WaitForStatus(func(status *cluster.Status) error {
			for _, problem := range status.Problems {
				if !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(problem, part) }) {
					return nil
				}
			}
			return fmt.Errorf("problems are %q, expected one with %q", status.Problems, parts)
		})
	}
	node := running.ListNodes(cluster.LogServer)[0]
	// A link to a directory cannot be opened for writing, not even by root.
	probePath := filepath.Join(node.DataDirectory, "node.probe")
	require.NoError(t, errors.Join(os.Symlink(".", probePath+".new"), os.Rename(probePath+".new", probePath)))
	waitForProblem(node.Name+" is not ready", "cannot write to its data directory")
	require.NoError(t, os.Remove(probePath))
	running.WaitUntilHealthy()

	require.NoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".deleted"))
	waitForProblem(node.Name + " is down")
	node.Start()
	running.WaitUntilHealthy()
}
