package deltas

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func (f *fixture) waitForProblem(expected string) {
	f.WaitForStatus(func(status *cluster.Status) error {
		if !strings.Contains(strings.Join(status.Problems, "\n"), expected) {
			return fmt.Errorf("problems are %q, expected %q", status.Problems, expected)
		}
		return nil
	})
}

func startWithListedFile(t *testing.T) *fixture {
	f, _, _ := startWithUndecodableFile(t)
	_, err := f.uncached.ReadFile(f.ctx, "z")
	require.ErrorContains(t, err, undecodableMessage)
	f.waitForProblem(undecodableMessage)
	return f
}

func (f *fixture) restartIndexers(wipesDisks bool) {
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		if indexer.Kill(); wipesDisks {
			indexer.Wipe()
		}
	}
	f.waitForProblem("no indexer is ready")
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		indexer.Start()
	}
}

func TestUndecodableVersionStaysListedAfterIndexersRestart(t *testing.T) {
	f := startWithListedFile(t)
	f.restartIndexers(false)
	f.waitForProblem(undecodableMessage)
	f.Run("revert", "3")
	f.WaitUntilHealthy()
}

func TestUndecodableVersionStaysListedAfterIndexersAreRebuilt(t *testing.T) {
	f := startWithListedFile(t)
	f.GetNode("sequencer-1").Kill()
	f.GetNode("sequencer-1").Start()
	f.restartIndexers(true)
	f.waitForProblem(undecodableMessage)
	f.Run("revert", "3")
	f.WaitUntilHealthy()
	f.restartIndexers(true)
	f.WaitUntilHealthy()
}

func TestUndecodableVersionStaysListedAfterItsSlotMoves(t *testing.T) {
	f := startWithListedFile(t)
	formerOwners := f.ListNodes(cluster.Indexer)
	f.AddNode("indexer-3", cluster.Indexer)
	f.AddNode("indexer-4", cluster.Indexer)
	for _, indexer := range formerOwners {
		f.DrainNode(indexer)
		f.WaitForRemoval(indexer)
	}
	f.waitForProblem(undecodableMessage)
	f.Run("revert", "3")
	f.WaitUntilHealthy()
}
