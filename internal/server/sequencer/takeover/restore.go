package takeover

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	surveyRetryInterval = 500 * time.Millisecond
	overrideRemedy      = "override its gate to delete every position from the first missing record on"
	lossRemedy          = "or " + overrideRemedy
)

// tailSurvey compares each segment with what the restored log servers hold, a page at a time.
// Copies from different moments may have cuts of records that none of them has.
type tailSurvey struct {
	*controller.Environment
	inspector *inspector

	// nextKey is that of the first segment row after page.
	nextKey state.SegmentKey
	// page has segments of one shard.
	page []protocol.SegmentState
	// checkpoint is the committed one. The records that it covers count as held, because log servers trim them.
	checkpoint state.Coverage
	nonce      uint64
	responses  map[cluster.NodeID][]storedRecords
	nextQuery  time.Duration
	// unreadable has the log servers that failed to read a tail.
	unreadable map[cluster.NodeID]bool
	// shortSegments has each log's first segment that lacks cut records.
	shortSegments map[protocol.LogID]protocol.SegmentTail
	lacksRecords  bool
	coverage      coverageScan
	// uncutHolders are the log servers that have records without a position, or have not said that they have none.
	uncutHolders map[cluster.NodeID]bool
	// mayHaveUncutSaves is false if the responses show that every acknowledged save has a position.
	mayHaveUncutSaves bool
	// pendingLoss is the current wait reason, if ending that wait deletes records which some copy may hold.
	// Only an override during that wait adds it to acceptedLosses, because an earlier one did not accept this loss.
	pendingLoss    string
	acceptedLosses map[string]bool
}

// storedRecords is what one log server can read of a segment: the records through tail, except those in gaps.
type storedRecords struct {
	tail uint64
	gaps []protocol.SegmentRange
}

// findRunEnd returns the last of the consecutive readable records that follow after, or after if there is none.
func (r storedRecords) findRunEnd(after uint64) uint64 {
	for _, gap := range r.gaps {
		if gap.Last > after {
			return max(after, gap.First-1)
		}
	}
	return max(after, r.tail)
}

// advanceRestore surveys the log servers, and then proposes the restored history. It says what it waits for.
func (c *Controller) advanceRestore() (waitReason string) {
	const prefix = "the cluster was restored from copies, and "
	if c.pending.survey == nil {
		c.pending.survey = &tailSurvey{
			Environment: c.Environment, inspector: c.inspector, checkpoint: c.State.Committed,
			shortSegments: map[protocol.LogID]protocol.SegmentTail{},
			unreadable:    map[cluster.NodeID]bool{}, uncutHolders: map[cluster.NodeID]bool{}, acceptedLosses: map[string]bool{},
			coverage: coverageScan{missing: map[protocol.SegmentID]missingRecord{}, scannedCut: c.State.LastCut},
		}
	}
	survey := c.pending.survey
	if survey.pendingLoss = ""; len(survey.page) > 0 {
		if waitReason := survey.completeSurveyPage(); waitReason != "" {
			return prefix + waitReason
		}
	}
	if err := survey.readSurveyPage(); err != nil {
		return prefix + "it cannot read its segments: " + err.Error()
	}
	if len(survey.page) == 0 {
		if waitReason := survey.checkCoverage(); waitReason != "" {
			return prefix + waitReason
		}
	}
	absent := c.inspector.listMembers(func(id cluster.NodeID) bool { return survey.uncutHolders[id] && c.Peers.GetPeer(id).Boot == 0 })
	if len(survey.page) == 0 && survey.mayHaveUncutSaves && len(absent) > 0 && !c.inspector.isOverridden && !survey.hasLostPositions() {
		return fmt.Sprintf("%sit waits for %s to report the saves without a position; start them, or override its gate to drop those saves",
			prefix, c.FormatNodeNames(absent))
	}
	if len(survey.page) == 0 && c.beginTerm() {
		c.awaitProposedView(survey.proposeRestore())
	}
	return prefix + "it is beginning a new history"
}

func (s *tailSurvey) readSurveyPage() error {
	s.page, s.nonce, s.responses, s.nextQuery = nil, s.Random.Uint64(), map[cluster.NodeID][]storedRecords{}, 0
	return state.ScanSegments(s.Storage, s.nextKey, func(stored *protocol.SegmentState) bool {
		if len(s.page) > 0 && stored.Shard != s.page[0].Shard {
			return false
		}
		if live := s.State.Segments[stored.ID]; live != nil {
			stored = &live.SegmentState
		}
		s.page, s.nextKey = append(s.page, *stored), state.SegmentKey{Shard: stored.Shard, ID: stored.ID + 1}
		return len(s.page) < s.Limits.PageSegmentCount
	})
}

// ObserveRestart drops what the node id has reported, because its directory may have been replaced.
func (c *Controller) ObserveRestart(id cluster.NodeID) {
	if t := c.pending; t != nil && t.survey != nil {
		delete(t.survey.responses, id)
	}
}

// HandleStoredTails takes a log server's response to the survey.
func (c *Controller) HandleStoredTails(from cluster.NodeID, response *protocol.StoredTails) {
	// Only a heartbeat says whether the sender's directory is a copy or empty.
	if t := c.pending; t != nil && t.survey != nil && t.survey.nonce == response.Nonce && c.Peers.GetPeer(from).Boot != 0 {
		if len(response.Tails) == len(t.survey.page) {
			t.survey.addResponse(from, response)
		} else {
			t.survey.unreadable[from] = true
		}
	}
}

func (s *tailSurvey) addResponse(from cluster.NodeID, response *protocol.StoredTails) {
	gaps := map[protocol.SegmentID][]protocol.SegmentRange{}
	for _, gap := range response.Gaps {
		gaps[gap.Segment] = append(gaps[gap.Segment], gap)
	}
	s.responses[from] = make([]storedRecords, len(s.page))
	for index, tail := range response.Tails {
		s.responses[from][index] = storedRecords{tail, gaps[s.page[index].ID]}
	}
}

// getLongestTail returns the last record of s.page[index] that any response has.
func (s *tailSurvey) getLongestTail(index int) uint64 {
	longest := s.page[index].First - 1
	for _, stored := range s.responses {
		longest = max(longest, stored[index].tail)
	}
	return longest
}

// getIntactTail returns the record of s.page[index] before the first that no response has. Peers repair each other's gaps.
func (s *tailSurvey) getIntactTail(index int) uint64 {
	for tail := s.checkpoint.GetCoveredPrefix(&s.page[index]).Last; ; {
		previous := tail
		for _, stored := range s.responses {
			tail = stored[index].findRunEnd(tail)
		}
		if tail == previous {
			return tail
		}
	}
}

// awaitOverride returns waitReason, or "" once an override has accepted the loss that it describes.
func (s *tailSurvey) awaitOverride(waitReason string) string {
	if s.acceptedLosses[waitReason] {
		return ""
	}
	s.pendingLoss = waitReason
	return waitReason
}

// hasNoData reports whether the directory of the log server id is empty. With includesUnused, it may also have only been started empty.
func (i *inspector) hasNoData(id cluster.NodeID, includesUnused bool) bool {
	// A declared restore makes a copy of a directory that has only been started empty.
	seen := i.Peers.GetPeer(id).Report
	return includesUnused && seen.IsFinal && seen.Point == protocol.CommitPoint{} || i.hasOrigin(id, protocol.OriginEmpty)
}

// completeSurveyPage returns "" once the page's records are found, or every server of its shard has responded without some of them.
func (s *tailSurvey) completeSurveyPage() (waitReason string) {
	var shortIndexes []int
	query, shard := &protocol.QueryStoredTails{Nonce: s.nonce}, s.page[0].Shard
	for index := range s.page {
		query.Segments = append(query.Segments, s.page[index].ID)
		if s.getIntactTail(index) < s.page[index].GetCommitted().Last {
			shortIndexes = append(shortIndexes, index)
		}
	}
	servers := s.State.View.ListShardServers(shard)
	awaited := slices.DeleteFunc(slices.Clone(servers), func(id cluster.NodeID) bool { return s.responses[id] != nil })
	isEmpty := !slices.ContainsFunc(servers, func(id cluster.NodeID) bool { return !s.inspector.hasNoData(id, len(awaited) == 0) })
	if isEmpty && len(shortIndexes) > 0 {
		if waitReason = s.awaitOverride(fmt.Sprintf("no log server of shard %d has data; restore the directory of one of %s, %s",
			shard, s.FormatNodeNames(servers), lossRemedy)); waitReason != "" {
			return waitReason
		}
	}
	if len(awaited) > 0 {
		if waitReason = s.checkAwaitedServers(awaited, len(shortIndexes) > 0, isEmpty); waitReason != "" {
			s.sendSurveyQuery(awaited, query)
			return waitReason
		}
	}
	if waitReason = s.checkShortSegments(shortIndexes, servers); waitReason != "" {
		s.sendSurveyQuery(awaited, query)
		return waitReason
	}
	s.recordUncutHolders(servers)
	for _, index := range shortIndexes {
		s.addShortSegment(index)
		s.addMissingRecord(index, servers)
	}
	return ""
}

func (s *tailSurvey) sendSurveyQuery(awaited []cluster.NodeID, query *protocol.QueryStoredTails) {
	if s.Now >= s.nextQuery {
		s.nextQuery = s.Now + surveyRetryInterval
		for _, id := range awaited {
			s.Sender.Send(protocol.AddressOf(id), query)
		}
	}
}

// checkAwaitedServers returns "" if s.page needs no response from awaited. While isShort, no override skips a running server.
func (s *tailSurvey) checkAwaitedServers(awaited []cluster.NodeID, isShort, isEmpty bool) (waitReason string) {
	waitReason = fmt.Sprintf("it waits for %s to report the records of shard %d", s.FormatNodeNames(awaited), s.page[0].Shard)
	isUp := func(id cluster.NodeID) bool { return s.Peers.GetPeer(id).IsUp(s.Now) }
	expectsResponse := !s.inspector.isOverridden &&
		slices.ContainsFunc(awaited, func(id cluster.NodeID) bool { return isUp(id) && !s.unreadable[id] })
	switch {
	case !isShort && (isEmpty || !expectsResponse):
		return ""
	case isShort && !slices.ContainsFunc(awaited, isUp):
		return s.awaitOverride(waitReason + "; start them, " + lossRemedy)
	}
	return waitReason
}

// checkShortSegments returns "" if the history may end at the first missing record of the segments at indexes of s.page.
func (s *tailSurvey) checkShortSegments(indexes []int, servers []cluster.NodeID) (waitReason string) {
	shard := s.page[0].Shard
	// A successor may have been copied while it was a spare, so its response says nothing about its predecessor's records.
	if former := s.listFormerReplicas(indexes, servers); len(former) > 0 {
		waitReason = s.awaitOverride(fmt.Sprintf("shard %d lacks records that were written to the replaced %s; "+
			"stop every host, give each successor (among %s) log/ and index/ of a replaced server's copy, and start them; "+
			`see "Replaced log servers" in docs/backup.md; if no copy has the records, %s`,
			shard, s.FormatNodeNames(former), s.FormatNodeNames(servers), overrideRemedy))
	}
	for _, index := range indexes {
		if waitReason == "" && s.hasUnexpectedGap(index, servers) {
			waitReason = s.awaitOverride(fmt.Sprintf(
				"shard %d has no intact copy of record %d of segment %d; restore another copy of one of %s, %s",
				shard, s.getIntactTail(index)+1, s.page[index].ID, s.FormatNodeNames(servers), lossRemedy))
		}
	}
	return waitReason
}

// hasUnexpectedGap reports whether s.page[index] has records after a missing one that the backup should hold.
// A record that follows the tails of a majority of the copies was committed after the first was taken, so no backup promises it.
func (s *tailSurvey) hasUnexpectedGap(index int, servers []cluster.NodeID) bool {
	intactTail, olderCount := s.getIntactTail(index), 0
	for _, id := range servers {
		if stored := s.responses[id]; stored != nil && stored[index].tail <= intactTail && !s.inspector.hasNoData(id, true) {
			olderCount++
		}
	}
	return s.getLongestTail(index) > intactTail && olderCount < controller.GetMajority(cluster.ReplicaCount)
}

// listFormerReplicas returns the replicas of the segments at indexes of s.page that are not among servers.
func (s *tailSurvey) listFormerReplicas(indexes []int, servers []cluster.NodeID) (former []cluster.NodeID) {
	for _, index := range indexes {
		for _, replica := range s.page[index].Replicas {
			if !slices.Contains(servers, replica.Node) {
				former = append(former, replica.Node)
			}
		}
	}
	slices.Sort(former)
	return slices.Compact(former)
}

func (s *tailSurvey) addShortSegment(index int) {
	short, tail := &s.page[index], s.getIntactTail(index)
	s.lacksRecords = true
	if earlier, found := s.shortSegments[short.Log]; tail < short.Cut && (!found || short.ID < earlier.Segment) {
		s.shortSegments[short.Log] = protocol.SegmentTail{Segment: short.ID, Tail: tail}
	}
}

// recordUncutHolders evaluates the responses of servers for the live segments of s.page.
func (s *tailSurvey) recordUncutHolders(servers []cluster.NodeID) {
	for index := range s.page {
		surveyed, fullyCutCount := &s.page[index], 0
		if s.State.Segments[surveyed.ID] == nil {
			continue
		}
		for _, id := range servers {
			if stored := s.responses[id]; stored == nil || stored[index].tail > surveyed.Cut {
				s.uncutHolders[id] = true
			} else if !s.inspector.hasOrigin(id, protocol.OriginEmpty) {
				fullyCutCount++
			}
		}
		if s.getLongestTail(index) > surveyed.Cut || fullyCutCount < controller.GetMajority(cluster.ReplicaCount) {
			s.mayHaveUncutSaves = true
		}
	}
}

func (s *tailSurvey) hasLostPositions() bool {
	return s.lacksRecords || s.State.Loss != "" || s.inspector.findMissingCommits(true) != ""
}

// mayHaveLaterRecords is false only if the log server id has shown that its directory is no newer than the state.
func (i *inspector) mayHaveLaterRecords(id cluster.NodeID) bool {
	seen := i.getEvidence(id)
	hasLastPoint := seen.HistoryID == i.State.View.HistoryID && (seen.Origin == protocol.OriginInPlace || seen.IsFinal)
	return seen.Origin != protocol.OriginEmpty && (!hasLastPoint || i.describeMissingCommits(id, seen) != "")
}

// proposeRestore keeps the changes without a position only if no copy of them is newer than the state.
// Otherwise their bases may be lost positions.
func (s *tailSurvey) proposeRestore() (isProposed bool) {
	view := s.State.CloneNextView()
	for _, id := range s.Peers.ListPeers() {
		view.Version = max(view.Version, s.Peers.GetPeer(id).ViewVersion)
	}
	// Nodes follow the history with the higher view version. Only the clock knows of an earlier restore of the same copy.
	view.Version = max(view.Version+state.RestoreViewGap, uint64(max(s.GetWallTime().UnixMicro(), 0)))
	dropsUncut := s.hasLostPositions() || slices.ContainsFunc(slices.Sorted(maps.Keys(s.uncutHolders)), s.inspector.mayHaveLaterRecords)
	view.HistoryID = cluster.MakeRestoredHistoryID(view.HistoryID, s.Random.Uint64())
	restore := &state.Command{
		Kind: state.CommandRestore, View: view, DropsUncut: dropsUncut,
		// The random part separates two restores of one copy.
		Segment: s.State.LastSegment + state.RestoreSegmentGap + s.Random.Uint64N(state.RestoreSegmentGap),
		ShortSegments: slices.SortedFunc(maps.Values(s.shortSegments), func(a, b protocol.SegmentTail) int {
			return cmp.Compare(a.Segment, b.Segment)
		}),
	}
	return s.Propose(restore, nil) == nil
}
