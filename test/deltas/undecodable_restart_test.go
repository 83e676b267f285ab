package deltas

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func (f *fixture) waitForProblem(expected string) {
	f.WaitForStatus(func(status *cluster.Status) error {
		if !strings.Contains(strings.Join(status.Problems, "\n"), expected) {
			return fmt.Errorf("problems are %q, expected %q", status.Problems, expected)
		}
		return nil
	})
}

func restartIndexersAfterUndecodableRead(t *testing.T, wipesDisks bool) *fixture {
	f, _, _ := startWithUndecodableFile(t)
	_, err := f.uncached.ReadFile(f.ctx, "z")
	require.ErrorContains(t, err, undecodableMessage)
	f.waitForProblem(undecodableMessage)
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		if indexer.Kill(); wipesDisks {
			indexer.Wipe()
		}
	}
	f.waitForProblem("no indexer is ready")
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		indexer.Start()
	}
	return f
}

func TestUndecodableVersionStaysListedAfterIndexersRestart(t *testing.T) {
	f := restartIndexersAfterUndecodableRead(t, false)
	f.waitForProblem(undecodableMessage)
	f.Run("revert", "3")
	f.WaitUntilHealthy()
}

func TestKnownIssueRebuiltIndexersDoNotListAnUndecodableVersion(t *testing.T) {
	f := restartIndexersAfterUndecodableRead(t, true)
	var failure error
	f.WaitForStatus(func(status *cluster.Status) error {
		if strings.Contains(strings.Join(status.Problems, "\n"), undecodableMessage) {
			failure = nil
			return nil
		}
		failure = fmt.Errorf("problems are %q, expected %q", status.Problems, undecodableMessage)
		return f.CheckHealth()
	})
	knownissue.ExpectFailure(t, failure == nil, "the status lists the version", failure)
}
