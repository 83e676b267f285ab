package deltas

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestUndecodableVersionStaysListedAfterIndexersRestart(t *testing.T) {
	f, _, _ := startWithUndecodableFile(t)
	_, err := f.uncached.ReadFile(f.ctx, "z")
	require.ErrorContains(t, err, undecodableMessage)
	waitForProblem := func(expected string) {
		f.WaitForStatus(func(status *cluster.Status) error {
			if !strings.Contains(strings.Join(status.Problems, "\n"), expected) {
				return fmt.Errorf("problems are %q, expected %q", status.Problems, expected)
			}
			return nil
		})
	}
	waitForProblem(undecodableMessage)
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		indexer.Kill()
	}
	waitForProblem("no indexer is ready")
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		indexer.Start()
	}
	waitForProblem(undecodableMessage)
	f.Run("revert", "3")
	f.WaitUntilHealthy()
}
