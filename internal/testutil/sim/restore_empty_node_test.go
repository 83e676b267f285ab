package sim

import (
	"errors"
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/node"
)

var emptyNodeMutations = []mutation{
	{"an empty node with a later copy's view stops a restore", sequencerDirectory + "takeover/inspector.go",
		"seen.Origin == protocol.OriginInPlace) {", "seen.Origin != protocol.OriginCopy) {"},
}

func TestRestoreWithALaterViewOnAnEmptyNode(t *testing.T) {
	runOnIdleCluster(t, func(s *simulation) {
		backup, previousID := s.takeRollingBackup(), s.newestView.HistoryID
		empty, laterView := s.listNodes(cluster.Indexer)[0], s.newestView.Clone()
		laterView.Version++
		for _, p := range s.listMembers() {
			image := backup[p]
			if image.witness.Origin = protocol.OriginCopy; p == empty {
				image = diskImage{witness: node.WitnessRecord{Origin: protocol.OriginEmpty}, view: laterView}
			}
			p.restartOnImage(image)
		}
		s.waitUntil("a restored history", s.computeConvergenceTimeout(), func() error {
			if s.newestView.HistoryID == previousID {
				return errors.Join(errors.New("the history ID is unchanged"), s.checkProblems())
			}
			return s.checkRestoredNodes()
		})
	})
}
