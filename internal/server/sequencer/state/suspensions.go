package state

import (
	"cmp"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// A suspended agent gets no owner and no segment. Its epoch ends, so that a refused save cannot appear after a resume.
// The command fences the resident logs. An evicted one has no live segment, and is fenced by the first command that needs it.

// CommandAddRule adds a rule to State.Suspensions.
const CommandAddRule CommandKind = 39

func (s *State) addRule(store raftstore.Transaction, added agents.Rule) *apierror.Error {
	rules := s.Suspensions.Add(added)
	if len(rules) > agents.MaxRuleCount {
		return apierror.New(apierror.LimitExceeded, "there are %d rules that suspend or resume agents, which is the limit; "+
			"a pattern that ends in * replaces those that it covers", len(s.Suspensions))
	}
	s.Suspensions = rules
	s.writeRow(store, []byte{prefixSuspensions}, &s.Suspensions)
	var owned []*Log
	for agent, log := range s.Logs {
		if added.IsSuspended && log.Owner != 0 && added.Pattern.Matches(agent) {
			owned = append(owned, log)
		}
	}
	slices.SortFunc(owned, func(a, b *Log) int { return cmp.Compare(a.ID, b.ID) })
	for _, log := range owned {
		s.endEpoch(store, log)
	}
	return nil
}

func (s *State) endEpoch(store raftstore.Transaction, log *Log) {
	log.Epoch, log.Generation, log.Owner, log.Gateway = log.Epoch+1, log.Generation+1, 0, 0
	s.writeLog(store, log)
}

// NeedsFence reports whether the epoch of a suspended agent must end before request is refused. It accepts a nil log.
func (l *Log) NeedsFence(request *Command) bool {
	return l != nil && (l.Owner != 0 || l.Epoch == request.Epoch)
}

// refuseIfSuspended takes a CommandAcquire or a CommandOpen whose log is loaded.
func (s *State) refuseIfSuspended(store raftstore.Transaction, request *Command) (isRefused bool) {
	isRefused = s.Suspensions.IsSuspended(request.Agent)
	if log := s.Logs[request.Agent]; isRefused && log.NeedsFence(request) {
		s.endEpoch(store, log)
	}
	return isRefused
}

// ListUnownedSegments returns up to maxCount live segments of the agents that match pattern and have no owner.
func (s *State) ListUnownedSegments(pattern agents.Pattern, maxCount int) (unowned []*Segment) {
	for _, live := range s.LiveSegments {
		if live.AgentLog.Owner == 0 && pattern.Matches(live.Agent) {
			if unowned = append(unowned, live); len(unowned) == maxCount {
				break
			}
		}
	}
	return unowned
}

// DescribeSuspensions looks for an unfinished agent only if pattern is not empty.
func (s *State) DescribeSuspensions(pattern agents.Pattern) *protocol.Suspensions {
	description := &protocol.Suspensions{Rules: s.Suspensions, Position: s.LastPosition}
	if pattern != "" {
		for _, live := range s.ListUnownedSegments(pattern, 1) {
			description.UnfinishedAgent = live.Agent
		}
	}
	return description
}
