package sequencing

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	surveyRetryInterval = 500 * time.Millisecond
	overrideRemedy      = "override its gate to delete every position from the first missing record on"
	lossRemedy          = "or " + overrideRemedy
)

// tailSurvey compares each segment with what the restored log servers hold, a page at a time.
// Copies from different moments may have cuts of records that none of them has.
type tailSurvey struct {
	// nextKey is that of the first segment row after page.
	nextKey []byte
	// page has segments of one shard.
	page []protocol.SegmentState
	// checkpoint is the committed one. The records that it covers count as held, because log servers trim them.
	checkpoint coverage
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
func (m *Machine) advanceRestore() (waitReason string) {
	const prefix = "the cluster was restored from copies, and "
	if m.takeover.survey == nil {
		m.takeover.survey = &tailSurvey{
			nextKey: []byte{prefixSegment}, checkpoint: m.state.committed, shortSegments: map[protocol.LogID]protocol.SegmentTail{},
			unreadable: map[cluster.NodeID]bool{}, uncutHolders: map[cluster.NodeID]bool{}, acceptedLosses: map[string]bool{},
			coverage: coverageScan{missing: map[protocol.SegmentID]missingRecord{}, scannedCut: m.state.lastCut},
		}
	}
	survey := m.takeover.survey
	if survey.pendingLoss = ""; len(survey.page) > 0 {
		if waitReason := m.completeSurveyPage(survey); waitReason != "" {
			return prefix + waitReason
		}
	}
	if err := m.readSurveyPage(survey); err != nil {
		return prefix + "it cannot read its segments: " + err.Error()
	}
	if len(survey.page) == 0 {
		if waitReason := m.checkCoverage(survey); waitReason != "" {
			return prefix + waitReason
		}
	}
	absent := m.listMembers(func(id cluster.NodeID) bool { return survey.uncutHolders[id] && m.getPeer(id).boot == 0 })
	if len(survey.page) == 0 && survey.mayHaveUncutSaves && len(absent) > 0 && !m.isOverridden && !m.hasLostPositions(survey) {
		return fmt.Sprintf("%sit waits for %s to report the saves without a position; start them, or override its gate to drop those saves",
			prefix, m.formatNodeNames(absent))
	}
	if len(survey.page) == 0 && m.beginTerm() {
		m.proposeInTakeover(func(l *leader) { l.proposeRestore(survey) })
	}
	return prefix + "it is beginning a new history"
}

func (m *Machine) readSurveyPage(survey *tailSurvey) error {
	survey.page, survey.nonce, survey.responses, survey.nextQuery = nil, m.config.Random.Uint64(), map[cluster.NodeID][]storedRecords{}, 0
	return scanRows(m.config.Storage, survey.nextKey, []byte{prefixSegment + 1}, func(_ []byte, stored *protocol.SegmentState) bool {
		if len(survey.page) > 0 && stored.Shard != survey.page[0].Shard {
			return false
		}
		if live := m.state.segments[stored.ID]; live != nil {
			stored = &live.SegmentState
		}
		survey.page, survey.nextKey = append(survey.page, *stored), makeSegmentKey(stored.Shard, stored.ID+1)
		return len(survey.page) < m.config.Limits.PageSegmentCount
	})
}

func (m *Machine) handleStoredTails(from cluster.NodeID, response *protocol.StoredTails) {
	// Only a heartbeat says whether the sender's directory is a copy or empty.
	if t := m.takeover; t != nil && t.survey != nil && t.survey.nonce == response.Nonce && m.getPeer(from).boot != 0 {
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

// getLongestTail returns the last record of survey.page[index] that any response has.
func (s *tailSurvey) getLongestTail(index int) uint64 {
	longest := s.page[index].First - 1
	for _, stored := range s.responses {
		longest = max(longest, stored[index].tail)
	}
	return longest
}

// getIntactTail returns the record of survey.page[index] before the first that no response has. Peers repair each other's gaps.
func (s *tailSurvey) getIntactTail(index int) uint64 {
	for tail := s.checkpoint.getCoveredPrefix(&s.page[index]).Last; ; {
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
func (m *Machine) hasNoData(id cluster.NodeID, includesUnused bool) bool {
	// A declared restore makes a copy of a directory that has only been started empty.
	seen := m.getPeer(id).report
	return includesUnused && seen.IsFinal && seen.Point == protocol.CommitPoint{} || m.hasOrigin(id, protocol.OriginEmpty)
}

// completeSurveyPage returns "" once the page's records are found, or every server of its shard has responded without some of them.
func (m *Machine) completeSurveyPage(survey *tailSurvey) (waitReason string) {
	var shortIndexes []int
	query, shard := &protocol.QueryStoredTails{Nonce: survey.nonce}, survey.page[0].Shard
	for index := range survey.page {
		query.Segments = append(query.Segments, survey.page[index].ID)
		if survey.getIntactTail(index) < survey.page[index].GetCommitted().Last {
			shortIndexes = append(shortIndexes, index)
		}
	}
	servers := m.state.view.ListShardServers(shard)
	awaited := slices.DeleteFunc(slices.Clone(servers), func(id cluster.NodeID) bool { return survey.responses[id] != nil })
	isEmpty := !slices.ContainsFunc(servers, func(id cluster.NodeID) bool { return !m.hasNoData(id, len(awaited) == 0) })
	if isEmpty && len(shortIndexes) > 0 {
		if waitReason = survey.awaitOverride(fmt.Sprintf("no log server of shard %d has data; restore the directory of one of %s, %s",
			shard, m.formatNodeNames(servers), lossRemedy)); waitReason != "" {
			return waitReason
		}
	}
	if len(awaited) > 0 {
		if waitReason = m.checkAwaitedServers(survey, awaited, len(shortIndexes) > 0, isEmpty); waitReason != "" {
			m.sendSurveyQuery(survey, awaited, query)
			return waitReason
		}
	}
	if waitReason = m.checkShortSegments(survey, shortIndexes, servers); waitReason != "" {
		m.sendSurveyQuery(survey, awaited, query)
		return waitReason
	}
	m.recordUncutHolders(survey, servers)
	for _, index := range shortIndexes {
		survey.addShortSegment(index)
		m.addMissingRecord(survey, index, servers)
	}
	return ""
}

func (m *Machine) sendSurveyQuery(survey *tailSurvey, awaited []cluster.NodeID, query *protocol.QueryStoredTails) {
	if m.now >= survey.nextQuery {
		survey.nextQuery = m.now + surveyRetryInterval
		for _, id := range awaited {
			m.config.Sender.Send(protocol.AddressOf(id), query)
		}
	}
}

// checkAwaitedServers returns "" if survey.page needs no response from awaited. While isShort, no override skips a running server.
func (m *Machine) checkAwaitedServers(survey *tailSurvey, awaited []cluster.NodeID, isShort, isEmpty bool) (waitReason string) {
	waitReason = fmt.Sprintf("it waits for %s to report the records of shard %d", m.formatNodeNames(awaited), survey.page[0].Shard)
	isUp := func(id cluster.NodeID) bool { return m.getPeer(id).isUp(m.now) }
	expectsResponse := !m.isOverridden &&
		slices.ContainsFunc(awaited, func(id cluster.NodeID) bool { return isUp(id) && !survey.unreadable[id] })
	switch {
	case !isShort && (isEmpty || !expectsResponse):
		return ""
	case isShort && !slices.ContainsFunc(awaited, isUp):
		return survey.awaitOverride(waitReason + "; start them, " + lossRemedy)
	}
	return waitReason
}

// checkShortSegments returns "" if the history may end at the first missing record of the segments at indexes of survey.page.
func (m *Machine) checkShortSegments(survey *tailSurvey, indexes []int, servers []cluster.NodeID) (waitReason string) {
	shard := survey.page[0].Shard
	// A successor may have been copied while it was a spare, so its response says nothing about its predecessor's records.
	if former := survey.listFormerReplicas(indexes, servers); len(former) > 0 {
		waitReason = survey.awaitOverride(fmt.Sprintf("shard %d lacks records that were written to the replaced %s; "+
			"stop every host, give each successor (among %s) log/ and index/ of a replaced server's copy, and start them; "+
			`see "Replaced log servers" in docs/backup.md; if no copy has the records, %s`,
			shard, m.formatNodeNames(former), m.formatNodeNames(servers), overrideRemedy))
	}
	for _, index := range indexes {
		if waitReason == "" && m.hasUnexpectedGap(survey, index, servers) {
			waitReason = survey.awaitOverride(fmt.Sprintf(
				"shard %d has no intact copy of record %d of segment %d; restore another copy of one of %s, %s",
				shard, survey.getIntactTail(index)+1, survey.page[index].ID, m.formatNodeNames(servers), lossRemedy))
		}
	}
	return waitReason
}

// hasUnexpectedGap reports whether survey.page[index] has records after a missing one that the backup should hold.
// A record that follows the tails of a majority of the copies was committed after the first was taken, so no backup promises it.
func (m *Machine) hasUnexpectedGap(survey *tailSurvey, index int, servers []cluster.NodeID) bool {
	intactTail, olderCount := survey.getIntactTail(index), 0
	for _, id := range servers {
		if stored := survey.responses[id]; stored != nil && stored[index].tail <= intactTail && !m.hasNoData(id, true) {
			olderCount++
		}
	}
	return survey.getLongestTail(index) > intactTail && olderCount < getMajority(cluster.ReplicaCount)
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

// recordUncutHolders evaluates the responses of servers for the live segments of survey.page.
func (m *Machine) recordUncutHolders(survey *tailSurvey, servers []cluster.NodeID) {
	for index := range survey.page {
		surveyed, fullyCutCount := &survey.page[index], 0
		if m.state.segments[surveyed.ID] == nil {
			continue
		}
		for _, id := range servers {
			if stored := survey.responses[id]; stored == nil || stored[index].tail > surveyed.Cut {
				survey.uncutHolders[id] = true
			} else if !m.hasOrigin(id, protocol.OriginEmpty) {
				fullyCutCount++
			}
		}
		if survey.getLongestTail(index) > surveyed.Cut || fullyCutCount < getMajority(cluster.ReplicaCount) {
			survey.mayHaveUncutSaves = true
		}
	}
}

func (m *Machine) hasLostPositions(survey *tailSurvey) bool {
	return survey.lacksRecords || m.state.loss != "" || m.findMissingCommits(true) != ""
}

// mayHaveLaterRecords is false only if the log server id has shown that its directory is no newer than the state.
func (m *Machine) mayHaveLaterRecords(id cluster.NodeID) bool {
	seen := m.getEvidence(id)
	hasLastPoint := seen.HistoryID == m.state.view.HistoryID && (seen.Origin == protocol.OriginInPlace || seen.IsFinal)
	return seen.Origin != protocol.OriginEmpty && (!hasLastPoint || m.describeMissingCommits(id, seen) != "")
}

// proposeRestore keeps the changes without a position only if no copy of them is newer than the state.
// Otherwise their bases may be lost positions.
func (l *leader) proposeRestore(survey *tailSurvey) {
	view := l.cloneNextView()
	for _, witness := range l.liveness.peers {
		view.Version = max(view.Version, witness.viewVersion)
	}
	// Nodes follow the history with the higher view version. Only the clock knows of an earlier restore of the same copy.
	view.Version = max(view.Version+restoreViewGap, uint64(max(l.config.GetWallTime().UnixMicro(), 0)))
	dropsUncut := l.hasLostPositions(survey) || slices.ContainsFunc(slices.Sorted(maps.Keys(survey.uncutHolders)), l.mayHaveLaterRecords)
	view.HistoryID = cluster.MakeRestoredHistoryID(view.HistoryID, l.config.Random.Uint64())
	restore := &command{
		kind: commandRestore, view: view, dropsUncut: dropsUncut,
		// The random part separates two restores of one copy.
		segment: l.state.lastSegment + restoreSegmentGap + l.config.Random.Uint64N(restoreSegmentGap),
		shortSegments: slices.SortedFunc(maps.Values(survey.shortSegments), func(a, b protocol.SegmentTail) int {
			return cmp.Compare(a.Segment, b.Segment)
		}),
	}
	l.isViewProposed = l.propose(restore, nil) == nil
}

// observeRestore drops the soft state that names positions of the history that ended at previousPosition.
func (m *Machine) observeRestore(restore *command, previousPosition uint64) {
	m.config.Logger.Warn("began a new history from restored copies", "history_id", restore.view.HistoryID, "position", m.state.lastPosition,
		"dropped_position_count", previousPosition-m.state.lastPosition, "drops_unpublished_changes", restore.dropsUncut)
	m.feed, m.liveness.oldPosition, m.liveness.sampledPosition, m.origin = cutFeed{}, 0, 0, protocol.OriginInPlace
}
