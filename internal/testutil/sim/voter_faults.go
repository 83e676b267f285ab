package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// restoreBootstrapDisk aims at the first election: when one voter has the history ID, another returns to its bootstrap disk.
func (s *simulation) restoreBootstrapDisk() {
	voters := filterProcesses(s.listNodes(cluster.Sequencer), func(p *process) bool { return p.storage != nil })
	target := voters[slices.IndexFunc(voters, func(p *process) bool { return p.mayLoseDisk })]
	target.oldStorage = target.storage.clone()
	runUntilAnyVoter := func(condition func(*process) bool) {
		for deadline := s.now + time.Second; s.failure == nil && s.now < deadline && !slices.ContainsFunc(voters, condition); {
			s.runUntil(s.now + time.Millisecond)
		}
	}
	runUntilAnyVoter(func(p *process) bool {
		m, isRunning := p.machine.(*sequencerMachine)
		return isRunning && m.GetConsensus().GetLeadership().Leader != 0
	})
	reconnect := isolateProcess(drawElement(s, target.listPeers()))
	runUntilAnyVoter(func(p *process) bool { return p.views.Get().HistoryID != "" })
	replaceDisk(target)()
	reconnect()
}

// injectVoterAddition requires that an added sequencer joins while a voter is down.
func (s *simulation) injectVoterAddition() {
	s.waitUntil("a clean status", s.computeConvergenceTimeout(), s.checkUndisturbed, s.restoreRedundancy, s.checkProblems)
	restart, request := crashProcesses(s.getNode(drawElement(s, s.newestView.ListVoters()))), s.newAddition(cluster.Sequencer, 1)
	request.Nodes[0].Spare = false
	var added *process
	s.addNodes(request, func() bool { return false }, nil)
	for deadline := s.now + time.Minute; added == nil && s.failure == nil; s.runUntil(s.now + time.Millisecond) {
		if member, isAdded := s.newestView.FindNodeByName(request.Nodes[0].Name); isAdded {
			added = s.getNode(member.ID)
		} else if s.now > deadline {
			s.fail("%s was not added", request.Nodes[0].Name)
		}
	}
	if added == nil {
		return
	}
	// A node that the cluster file does not list starts its role only when its polls have given it a view.
	added.crash()
	added.isHeldDown = true
	s.waitUntil("the first view of "+added.name, s.computeConvergenceTimeout(), func() error {
		views := cluster.NewViewHolder(s.initialView)
		for _, p := range filterProcesses(s.nodes, (*process).isResponsive) {
			views.Offer(p.address.GetNode(), p.views.Get())
		}
		if _, found := views.Get().FindNodeByName(added.name); !found {
			return fmt.Errorf("it has view %d", views.Get().Version)
		}
		return nil
	})
	added.isHeldDown = false
	added.scheduleStart()
	restart()
}
