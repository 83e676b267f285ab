package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusBlamesTheNodeForWhichRequestsWait(t *testing.T) {
	busy := Load{MachineCPUPercent: 100, ProcessCPUPercent: 90, LocalWait: QueueWait{"scheduler", 50}}
	overloaded := Load{MachineCPUPercent: 60, ProcessCPUPercent: 50, LocalWait: QueueWait{"pipeline", 1500}}
	waiting := Load{RemoteWait: QueueWait{"positions", 9000}}
	for name, test := range map[string]struct {
		resolver, indexer Load
		expectedProblems  []string
	}{
		"processors alone": {busy, Load{}, nil},
		"cause and symptom": {overloaded, waiting, []string{
			"resolver-1 is overloaded: requests wait 1.5s in the queue pipeline; its machine is 60% busy, and the node itself uses 50%",
		}},
		"unexplained symptom": {busy, waiting, []string{
			"indexer-1 waits for others: requests wait 9s in the queue positions; its machine is 0% busy, and the node itself uses 0%",
		}},
	} {
		status := Status{Nodes: []NodeStatus{
			{Node: Node{Name: "indexer-1", Role: Indexer}, Health: Health{Load: test.indexer}},
			{Node: Node{Name: "resolver-1", Role: Resolver}, Health: Health{Load: test.resolver}},
			{Node: Node{Name: "gateway-1", Role: Gateway}, Health: Health{Load: Load{MachineCPUPercent: 100, ProcessCPUPercent: 80}}},
		}}
		status.addLoadProblems()
		require.Equal(t, test.expectedProblems, status.Problems, name)
		require.Equal(t, "resolver-1", findBusiestNode(status.Nodes), name)
	}
}
