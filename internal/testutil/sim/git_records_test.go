package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/sequencing"
)

var gitRecordMutations = []mutation{
	{"retention: a collection passes an unfinished import", sequencerDirectory + "state/retention.go",
		"return min(before, max(unfinished.Position, 1))", "return max(before, unfinished.Position)"},
	{"retention: a collection drops the tree of an export", "protocol/retained_tags.go",
		"return append(retaining, listRetainedExports(tags)...)", "return retaining"},
	{"retention: a collection drops the tree of the newest import", "protocol/retained_tags.go",
		"!slices.ContainsFunc(roots, func(root string) bool { return hasLaterImport[root] })", "false"},
}

func TestCollectionByAgeKeepsWhatTheNextImportNeeds(t *testing.T) {
	const importPosition, exportPosition, startPosition = 2, 3, 5
	runWithZones(t, 3, func(s *simulation, agent scriptedAgent) {
		for range startPosition + 2 {
			agent.waitForOutcome(agent.submitSave())
		}
		formatCommit := func(digit string) string { return strings.Repeat(digit, 40) }
		imported := protocol.ImportRecord{Commit: formatCommit("a"), State: protocol.ImportExact}
		started := protocol.ImportRecord{Commit: formatCommit("b"), State: protocol.ImportStarted}
		s.commitTag(imported.FormatTagName(), importPosition)
		s.commitTag(protocol.ExportRecord{Commit: formatCommit("c"), Position: exportPosition}.FormatTagName(), 0)
		s.commitTag(started.FormatTagName(), startPosition)
		s.taggedPositions = []uint64{importPosition, exportPosition}
		s.pollLeader(func(leader *sequencing.Machine, finish func()) {
			leader.SetMaxAge(&protocol.MaxAgeRequest{Seconds: 1}, func(_ *cluster.Retention, err error) {
				if err == nil {
					finish()
				}
			})
		})
		s.runUntil(s.now + 10*time.Second) // so that every position has exceeded the age
		s.waitUntil("a collection up to the unfinished import", s.computeConvergenceTimeout(), func() error {
			if oldest := s.newestView.Retention.Oldest; oldest != startPosition {
				return fmt.Errorf("the oldest position is %d, expected %d", oldest, startPosition)
			}
			return nil
		})
		s.checkTags()
	})
}
