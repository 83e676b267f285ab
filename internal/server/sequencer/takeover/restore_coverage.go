package takeover

import (
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/cuts"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// coverageScan separates the missing records that are newer than the copies from those that the backup must hold.
// A record is on a quorum of its replicas before its cut, so one of any quorum that was copied after that cut has it.
type coverageScan struct {
	// missing has the first missing record of each segment, until the scan finds it in a cut after its coveredCut.
	missing map[protocol.SegmentID]missingRecord
	// scannedCut is the last cut that needs no reading.
	scannedCut uint64
}

type missingRecord struct {
	shard    cluster.ShardID
	sequence uint64
	// coveredCut was committed before a quorum of the segment's replicas was copied.
	coveredCut uint64
}

// getHighWaterCut returns a lower bound of the last cut that the node id has seen committed. A command makes at most one cut.
func (i *inspector) getHighWaterCut(id cluster.NodeID) uint64 {
	seenCount, appliedCount := i.getEvidence(id).Point.CommandCount, i.State.Terms.Progress.Last.CommandCount
	if seenCount == 0 {
		return 0
	}
	unseenCount := appliedCount - min(seenCount, appliedCount)
	return i.State.LastCut - min(unseenCount, i.State.LastCut)
}

// addMissingRecord takes the short segment s.page[index], unless an override has accepted its loss in checkShortSegments.
func (s *tailSurvey) addMissingRecord(index int, servers []cluster.NodeID) {
	short, tail := &s.page[index], s.getIntactTail(index)
	if tail >= short.Cut || s.hasUnexpectedGap(index, servers) || len(s.listFormerReplicas([]int{index}, servers)) > 0 {
		return
	}
	var highWaterCuts [cluster.ReplicaCount]uint64
	for rank, replica := range short.Replicas {
		if s.responses[replica.Node] != nil {
			highWaterCuts[rank] = s.inspector.getHighWaterCut(replica.Node)
		}
	}
	slices.Sort(highWaterCuts[:])
	if scan, coveredCut := &s.coverage, highWaterCuts[cluster.ReplicaCount-cluster.Quorum]; coveredCut > 0 {
		scan.missing[short.ID], scan.scannedCut = missingRecord{short.Shard, tail + 1, coveredCut}, min(scan.scannedCut, coveredCut)
	}
}

// checkCoverage returns "" if every missing record may be newer than the copies, or an override has accepted the loss.
// Each call reads a bounded number of entries, because a leader that blocks is deposed and loses its survey.
func (s *tailSurvey) checkCoverage() (waitReason string) {
	scan, entryCount := &s.coverage, 0
	if len(scan.missing) == 0 {
		return ""
	}
	err := state.ScanCuts(s.Storage, scan.scannedCut+1, func(cut *protocol.Cut) bool {
		for _, entry := range cut.Entries {
			if record, found := scan.missing[entry.Segment]; found && cut.Number > record.coveredCut && entry.First <= record.sequence {
				delete(scan.missing, entry.Segment)
			}
		}
		scan.scannedCut, entryCount = cut.Number, entryCount+cuts.CountEntries(cut)
		return entryCount < s.Limits.CutEntryCount
	})
	switch {
	case err != nil:
		return "it cannot read its cuts: " + err.Error()
	case len(scan.missing) == 0:
		return ""
	case scan.scannedCut < s.State.LastCut:
		return "it is reading the cuts that followed the copies"
	}
	id := slices.Min(slices.Collect(maps.Keys(scan.missing)))
	record := scan.missing[id]
	return s.awaitOverride(fmt.Sprintf("shard %d lacks record %d of segment %d, which was published before its copies were taken "+
		`(segments with such a record: %d); see "Missing records" in docs/backup.md, %s`,
		record.shard, record.sequence, id, len(scan.missing), lossRemedy))
}
