package logtable

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestListingJoinsMemoryAndDisk(t *testing.T) {
	const logCount = maxScannedLogCount + 5000
	table, latest := new(Table), make([]protocol.AgentActivity, logCount)
	for round, step := range []int{1, 7, 11} {
		for id := 1; id < logCount; id += step {
			if id%10 == 0 { // it was opened, and has not saved
				continue
			}
			log := Log{Agent: fmt.Sprint("agent-", id), Sequence: uint64(round + 1), Position: uint64(id)}
			log.Activity.AddChange(change.StatusConflict, uint64(id), uint64(round))
			table.Put(protocol.LogID(id), log)
			latest[id] = protocol.AgentActivity{Agent: log.Agent, Sequence: log.Sequence, Position: log.Position, Activity: log.Activity}
			require.NoError(t, table.Evict(5000, createFile))
		}
	}
	require.NotNil(t, table.GetPages())
	for _, source := range []*Table{table, copyTable(t, table)} {
		for _, prefix := range []string{"agent-", "agent-700"} {
			var listed []protocol.AgentActivity
			pageCount := 0
			for query := (protocol.AgentQuery{Pattern: agents.Pattern(prefix + "*")}); pageCount == 0 || query.First != 0; pageCount++ {
				page, err := source.ListAgents(&query)
				require.NoError(t, err)
				listed, query.First = append(listed, page.Agents...), page.Next
			}
			isOmitted := func(agent protocol.AgentActivity) bool { return !strings.HasPrefix(agent.Agent, prefix) }
			require.True(t, slices.Equal(slices.DeleteFunc(slices.Clone(latest), isOmitted), listed), prefix)
			require.Greater(t, pageCount, 1)
		}
	}
}
