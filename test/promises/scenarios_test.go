package promises

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func (r *run) openAgent(driver recordedDriver, agent string) session {
	r.agents = append(r.agents, agent)
	return retryUnknown(r, func() (session, error) { return driver.openAgent(agent) })
}

func (r *run) joinEpoch(gatewayIndex int, epoch uint64) session {
	return r.recordHTTP(r.gateways[gatewayIndex]).wrapSession(r.gateways[gatewayIndex].joinEpoch(epoch))
}

func TestConcurrentOpensAllSucceed(t *testing.T) {
	t.Parallel()
	r := startRun(t, "--gateways", "2")
	drivers := []recordedDriver{
		r.recordHTTP(r.gateways[0]), r.recordHTTP(r.gateways[1]),
		r.recordDriver("go", r.dialGo(t.Context(), client.Config{}, testcluster.Timeout)),
	}
	r.agents = []string{"contended"}
	var group sync.WaitGroup
	for index := range 12 {
		group.Go(func() {
			for range 5 {
				_, err := drivers[index%len(drivers)].openAgent("contended")
				assert.NoError(t, err)
			}
		})
	}
	group.Wait()
	r.verifyRun()
}

// Saves are acknowledged and can be queried without the role, and are published later although their writers have died.
func TestDurableReceiptsWhileOrderingIsDown(t *testing.T) {
	t.Parallel()
	for _, role := range []cluster.Role{cluster.Sequencer, cluster.Indexer} {
		t.Run(string(role), func(t *testing.T) {
			r := startRun(t, "--gateways", "2")
			g := r.newGenerator()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			goClient := r.recordDriver("go", r.dialGo(ctx, client.Config{}, testcluster.Timeout))
			goSession, epoch := r.openAgent(goClient, "go"), r.openAgent(r.recordHTTP(r.gateways[0]), "http").Epoch
			applyToNodes(r.cluster.ListNodes(role), (*testcluster.Node).Kill)
			for sequence := uint64(1); sequence <= 3; sequence++ {
				saves := map[string][]session{"go": {goSession, goSession}, "http": {r.joinEpoch(1, epoch), r.joinEpoch(0, epoch)}}
				for agent, sessions := range saves {
					proposed := g.generateProposal(agent, sequence)
					for _, target := range sessions {
						require.Equal(t, "durable", retryUnknown(r, func() (receipt, error) { return target.save(sequence, proposed, "durable") }).Status)
					}
					_, err := sessions[0].save(sequence, g.generateProposal(agent, sequence), "durable")
					require.Equal(t, "sequence_reused", getCode(err), "%v", err)
				}
			}
			for _, agent := range r.agents {
				for _, reader := range []recordedDriver{goClient, r.recordHTTP(r.gateways[0]), r.recordHTTP(r.gateways[1])} {
					require.Equal(t, "durable", retryUnknown(r, func() (receipt, error) {
						return reader.getReceipt(agent, 3)
					}).Status, fmt.Sprint(reader.name, " query of ", agent))
				}
			}
			applyToNodes(r.cluster.ListNodes(cluster.Gateway), (*testcluster.Node).Kill, (*testcluster.Node).Start)
			applyToNodes(r.cluster.ListNodes(role), (*testcluster.Node).Start)
			retryUnknown(r, func() (response, error) { return goClient.runQuery(query{Kind: "head", At: new(uint64(6))}) })
			require.EqualValues(t, 6, r.verifyRun().getHeadPosition())
		})
	}
}

// waitForHistory asks the processes themselves, because the status may still describe a killed one.
func (r *run) waitForHistory(position uint64, resolvers ...*testcluster.Node) {
	dialer, request := r.cluster.Connect(""), protocol.ReadBlocks{From: position, To: position}
	for _, resolver := range resolvers {
		testcluster.WaitUntil(r.t, func() error {
			_, err := transport.CallNode(testcluster.NewContext(r.t), dialer, resolver.GetID(), protocol.ReadBlocksCall, &request)
			return err
		})
	}
}

// Without the log servers, an empty indexer can only copy its peer's history. It then responds alone.
func TestIndexerServesFromACopiedHistory(t *testing.T) {
	r := startRun(t, "--gateways", "2")
	r.startWorkload()
	r.waitForSaves()
	logServers, indexers := r.cluster.ListNodes(cluster.LogServer), r.cluster.ListNodes(cluster.Indexer)
	position := r.recorder.getPosition()
	waitForPosition := func(indexer *testcluster.Node) {
		r.cluster.WaitForStatus(func(status *cluster.Status) error {
			if !slices.ContainsFunc(status.Nodes, func(node cluster.NodeStatus) bool {
				return node.Name == indexer.Name && node.Position >= position
			}) {
				return fmt.Errorf("%s has not reached position %d", indexer.Name, position)
			}
			return nil
		})
	}
	waitForPosition(indexers[1])
	applyToNodes(logServers, (*testcluster.Node).Kill)
	applyToNodes(indexers[:1], (*testcluster.Node).Kill, (*testcluster.Node).Wipe, (*testcluster.Node).Start)
	r.waitForHistory(position, indexers[0])
	waitForPosition(indexers[0])
	indexers[1].Kill()
	applyToNodes(logServers, (*testcluster.Node).Start)
	for range 5 {
		r.waitForSaves()
	}
	r.verifyRun()
}
