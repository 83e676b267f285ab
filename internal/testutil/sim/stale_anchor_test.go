package sim

import (
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var staleAnchorMutations = []mutation{
	{"a header fetch keeps an anchor that contradicts the end", replicaDirectory + "response.go",
		"!anchor.Hash.Matches(s.EndHash)", "false"},
}

// openBrokenWriter returns a writer with a segment and no workload.
func (s *simulation) openBrokenWriter() *brokenWriter {
	w := &brokenWriter{agent: brokenPrefix + "0", writer: 1, signers: map[protocol.SegmentTail]cluster.NodeID{}}
	w.process = s.addProcess(w.agent, firstBrokenAddress, clientRole, func(*process) machine { return w })
	s.brokenWriters = append(s.brokenWriters, w)
	w.process.start()
	for _, request := range []protocol.Message{
		&protocol.AcquireLog{Agent: w.agent, Writer: w.writer}, &protocol.OpenSegment{Agent: w.agent, Writer: w.writer},
	} {
		w.process.execute(func() { w.process.Send(s.findLeader().address, request) })
		s.runUntil(s.now + time.Second)
	}
	return w
}

// The resolvers learn that two replicas agree on a record, but not its header. One of the two then loses its disk, and
// the recovery closes the segment at the third replica's record of the same sequence.
func TestStaleAnchorAtTheEndOfASegmentBlocksNoCut(t *testing.T) {
	runOnIdleCluster(t, func(s *simulation) {
		s.waitUntil("a clean status", s.computeConvergenceTimeout(), s.checkProblems)
		w, servers := s.openBrokenWriter(), s.listNodes(cluster.LogServer)
		unblockFetches, unblockReports := s.blockRoutes(s.listResolvingNodes(), servers, false), s.blockReports(servers...)
		w.process.execute(func() {
			w.last++
			agreed := w.drawRecord()
			for index, record := range []protocol.Record{w.drawRecord(), agreed, agreed} {
				w.process.Send(servers[index].address, &protocol.Append{Segment: w.segment.ID, Grant: w.grant, Record: record})
			}
		})
		s.runUntil(s.now + time.Second)
		unblockReports() // a repeated report has no headers
		s.runUntil(s.now + 2*time.Second)
		reconnect := isolateProcess(servers[1])
		emptyDisk(servers[2])
		s.runUntil(s.now + 10*time.Second)
		reconnect()
		s.runUntil(s.now + 5*time.Second)
		unblockFetches()
		s.replaceBrokenWriters()
		if len(s.observer.history) == 0 || s.observer.history[0].Segment != w.segment.ID {
			s.fail("segment %d has no position", w.segment.ID)
		}
	})
}
