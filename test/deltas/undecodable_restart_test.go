package deltas

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func startWithListedFile(t *testing.T) *fixture {
	f, _, _ := startWithUndecodableFile(t)
	_, err := f.uncached.ReadFile(f.ctx, "z")
	require.ErrorContains(t, err, undecodableMessage)
	f.WaitForProblem(undecodableMessage)
	return f
}

func (f *fixture) restartIndexers(wipesDisks bool) {
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		if indexer.Kill(); wipesDisks {
			indexer.Wipe()
		}
	}
	f.WaitForProblem("no indexer is ready")
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		indexer.Start()
	}
}

func TestUndecodableVersionStaysListedAfterIndexersRestart(t *testing.T) {
	f := startWithListedFile(t)
	f.restartIndexers(false)
	f.WaitForProblem(undecodableMessage)
	f.Run("revert", "3")
	f.WaitUntilHealthy()
}

func TestUndecodableVersionStaysListedAfterIndexersAreRebuilt(t *testing.T) {
	f := startWithListedFile(t)
	f.GetNode("sequencer-1").Kill()
	f.GetNode("sequencer-1").Start()
	f.restartIndexers(true)
	f.WaitForProblem(undecodableMessage)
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
	f.WaitForProblem(undecodableMessage)
	f.Run("revert", "3")
	f.WaitUntilHealthy()
}
