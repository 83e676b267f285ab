package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestLoadedCommitsOnlyExtendTheWitnessRecord(t *testing.T) {
	loaded := makeProgress(1, 10, 2, 20)
	for name, test := range map[string]struct {
		historyID          string
		recorded, expected protocol.CommitProgress
	}{
		"lagging record":      {"history", makeProgress(0, 0, 1, 5), loaded},
		"later record":        {"history", makeProgress(1, 10, 2, 21), makeProgress(1, 10, 2, 21)},
		"record of other log": {"history", makeProgress(1, 10, 3, 12), makeProgress(1, 10, 3, 12)},
		"restored history":    {"restored", protocol.CommitProgress{}, protocol.CommitProgress{}},
	} {
		var witness Witness
		witness.SetRecord(WitnessRecord{HistoryID: test.historyID, Progress: test.recorded})
		witness.RecordCommits("history", loaded, loaded.Includes)
		require.Equal(t, test.expected, witness.GetRecord().Progress, name)
	}
}
