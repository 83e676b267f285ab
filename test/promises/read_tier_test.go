package promises

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// saveAsManyAgents requires the outcome of each operation, as a change of its own below each agent's directory.
func (r *run) saveAsManyAgents(drivers []recordedDriver, operations ...operation) {
	var saves sync.WaitGroup
	defer saves.Wait()
	for index := range 16 {
		agent := fmt.Sprint("agent-", index)
		opened := r.openAgent(drivers[index%len(drivers)], agent)
		saves.Go(func() {
			for offset, saved := range operations {
				proposed := r.recorder.newProposal(agent)
				proposed.addOperation(saved, agent+"/"+saved.Text, []byte(agent))
				received, err := opened.save(opened.NextSequence+uint64(offset), proposed, "outcome")
				assert.NoError(r.t, err)
				assert.NotZero(r.t, received.Position)
			}
		})
	}
}

// The survivors restart, so they remember no outcome. Half of the agents and of the winners are in the lost group's slots.
func TestEveryAgentGetsOutcomesAndWinnersWithoutAGroup(t *testing.T) {
	t.Parallel()
	newPut := func(path string, baseVersion uint64) operation {
		return operation{Kind: "put", pathField: newPathField(path), BaseVersion: baseVersion}
	}
	// A group without a feed still responds to pings.
	for failureKind, resolverCount := range map[string]string{"killed": "0", "paused": "0", "without a feed": "1"} {
		t.Run(failureKind, func(t *testing.T) {
			t.Parallel()
			r := startRun(t, "--indexers", "4", "--resolvers", resolverCount)
			failGroup := func(members []*testcluster.Node) { applyToNodes(members, (*testcluster.Node).Kill) }
			switch failureKind {
			case "paused":
				failGroup = func(members []*testcluster.Node) { applyToNodes(members, (*testcluster.Node).Pause) }
			case "without a feed":
				network := r.cluster.InterposeNetwork()
				failGroup = func(members []*testcluster.Node) {
					network.Heal()
					network.Partition(members, r.cluster.ListNodes(cluster.Resolver))
				}
			}
			goClient := r.dialGo(t.Context(), client.Config{}, testcluster.Timeout)
			drivers := []recordedDriver{r.recordHTTP(r.gateways[0]), r.recordDriver("go", goClient)}
			r.saveAsManyAgents(drivers,
				newPut("deleted", 0), operation{Kind: "delete", pathField: newPathField("deleted"), BaseSequence: 1}, newPut("a/b/c", 0))
			indexers := r.cluster.ListNodes(cluster.Indexer)
			groups := [][]*testcluster.Node{indexers[:2], indexers[2:]}
			for index, survivors := range groups {
				failGroup(groups[1-index])
				applyToNodes(survivors, (*testcluster.Node).Kill, (*testcluster.Node).Start)
				r.saveAsManyAgents(drivers,
					newPut("deleted", 1), newPut("a", 0), newPut("a/b/c/d", 0), newPut("absent", 1), newPut(survivors[0].Name, 0))
			}
			failGroup(nil)
			applyToNodes(groups[0], (*testcluster.Node).Kill, (*testcluster.Node).Start)
			r.verifyRun()
		})
	}
}

// A group that is cut off from every other node still responds to clients, but never with what it last knew.
func TestGroupThatIsCutOffServesNothingStale(t *testing.T) {
	t.Parallel()
	const directoryCount = 8
	r := startRun(t, "--indexers", "4", "--resolvers", "1")
	network, gateway := r.cluster.InterposeNetwork(), r.recordHTTP(r.gateways[0])
	opened := r.openAgent(gateway, "agent")
	saveFiles := func(sequence uint64) {
		proposed := r.recorder.newProposal("agent")
		for index := range directoryCount {
			proposed.addOperation(operation{Kind: "put", BaseSequence: sequence - 1}, fmt.Sprint(index, "/file"), []byte(proposed.message))
		}
		retryUnknown(r, func() (receipt, error) { return opened.save(sequence, proposed, "outcome") })
	}
	saveFiles(1)
	retryUnknown(r, func() (response, error) { return gateway.runQuery(query{Kind: "archive"}) })
	indexers := r.cluster.ListNodes(cluster.Indexer)
	network.Partition(indexers[2:], slices.Concat(indexers[:2], r.cluster.ListNodes(cluster.Resolver), r.cluster.ListNodes(cluster.Sequencer)))
	saveFiles(2)

	shortTimeoutGateway := r.gateways[0]
	shortTimeoutGateway.serverTimeout = time.Second
	readers, position := []recordedDriver{r.recordHTTP(shortTimeoutGateway)}, uint64(2)
	// Each Go client sees position 2 in another way. A listing is none, because it needs both groups.
	for _, kind := range []string{"receipt", "head", "history", "file"} {
		connected := r.dialGo(t.Context(), client.Config{DisableCache: true}, 2*time.Second)
		attemptCount := 0
		retryUnknown(r, func() (response, error) {
			if attemptCount++; kind != "receipt" {
				q := query{Kind: kind, At: &position, Prefix: fmt.Append(nil, attemptCount%directoryCount)}
				if kind == "file" {
					q.Path, q.Prefix = fmt.Appendf(nil, "%s/file", q.Prefix), nil
				}
				return connected.runQuery(q)
			}
			_, err := connected.client.WaitForOutcome(testcluster.NewContext(t), "agent", 2)
			return response{}, err
		})
		readers = append(readers, r.recordDriver("go", connected))
	}
	// A read at the head would tell the client the position, so those come last.
	for _, minPosition := range []*uint64{&position, nil} {
		var reads sync.WaitGroup
		for _, reader := range readers {
			for index := range directoryCount {
				for _, q := range []query{{Kind: "file", Path: fmt.Append(nil, index, "/file")}, {Kind: "directory", Prefix: fmt.Append(nil, index)}} {
					q.MinPosition = minPosition
					reads.Go(func() { _, _ = reader.runQuery(q) }) // recorded
				}
			}
		}
		reads.Wait()
	}
	assert.NotZero(t, r.recorder.getCount("go file unavailable"), "no read needed the group that is cut off")
	network.Heal()
	r.verifyRun()
}
