package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/save/coordinator"
	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

var replacedIndexerMutations = []mutation{
	{"lookup: the view is taken for current", coordinatorDirectory + "lookup.go", " && l.isViewCurrent()", ""},
}

// Spares replace the indexers behind a partition. For the gateway on their side, their denials are no proof that nobody has the outcome.
func TestReplacedIndexersCannotDenyAPublishedChange(t *testing.T) {
	counts := clusterfile.Counts{LogServers: 3, Sequencers: 3, Aggregators: 1, Indexers: 2, SpareIndexers: 2, Gateways: 2}
	var lastQuery *request
	_, err := runSeed(1, nil, func(s *simulation) {
		s.scenario = newScriptedScenario(counts)
		s.scenario.replaceAfter = 5 * time.Second
		require.NoError(t, s.createCluster())
		s.isHealed = true
		s.waitForCleanStatus()
		runCall := func(gateway *process, call coordinator.Call, attached *save) *request {
			call.Agent, call.Timeout = "writer", 30*time.Second
			r := s.newRequest(call, nil)
			if attached != nil {
				s.observer.observeSubmission(attached)
				r.attachSave(attached)
			}
			gateway.execute(func() { r.startCall(gateway) })
			for !r.isFinished && s.failure == nil {
				s.runUntil(s.now + time.Millisecond)
			}
			return r
		}
		gateways := s.listNodes(cluster.Gateway)
		minority := append(filterProcesses(s.listNodes(cluster.Indexer), func(p *process) bool { return !p.getMember().Spare }), gateways[0])
		majority := filterProcesses(s.nodes, func(p *process) bool { return !slices.Contains(minority, p) })
		epoch := runCall(gateways[0], coordinator.Call{Kind: coordinator.Open}, nil).call.Epoch
		runCall(gateways[0], coordinator.Call{Kind: coordinator.Route, Epoch: epoch, Sequence: 1, WaitsForOutcome: true}, s.drawSave("writer", 1))

		unblockReports := s.blockReports(s.listNodes(cluster.LogServer)...)
		saved := runCall(gateways[0], coordinator.Call{Kind: coordinator.Route, Epoch: epoch, Sequence: 2}, s.drawSave("writer", 2))
		require.Equal(t, change.StatusDurable, saved.outcome.Status)
		s.blockRoutes(minority, majority, true)
		unblockReports()
		query := coordinator.Call{Kind: coordinator.GetReceipt, Sequence: 2, WaitsForOutcome: true}
		require.Greater(t, runCall(gateways[1], query, nil).outcome.Status, change.StatusDurable)
		require.NoError(t, s.failure)
		query.WaitsForOutcome = false
		lastQuery = runCall(gateways[0], query, nil)
	})
	require.NoError(t, err)
	require.NotEqual(t, change.StatusDurable, lastQuery.outcome.Status)
}
