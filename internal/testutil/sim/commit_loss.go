package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
)

// restoreOldDisk models a copy of the files, which the node notices, or else a rollback of the device, which it does not.
func (p *process) restoreOldDisk(isFileCopy bool) {
	if p.storage, p.witness = p.oldStorage.clone(), p.oldWitness; isFileCopy {
		p.witness.Origin = protocol.OriginCopy
	}
}

// requireRefusalOfCopies ends when the operator has declared, wrongly, that the copies of sequencers were moved.
func (s *simulation) requireRefusalOfCopies(sequencers []*process) {
	isOverridden := s.drawChance(0.5)
	s.waitUntil("the refusal of the copies", s.computeConvergenceTimeout(), func() error {
		for _, id := range s.newestView.ListVoters() {
			p := s.getNode(id)
			if p.machine == nil || !strings.Contains(p.machine.GetHealth().Detail, "cutlog cluster restore-copies") {
				return fmt.Errorf("%s does not refuse its copy", p.name)
			}
			if isOverridden {
				p.execute(p.machine.(*sequencerMachine).OverrideGate)
			}
		}
		return nil
	})
	s.runUntil(s.now + 2*time.Second)
	for _, p := range sequencers {
		if m, isRunning := p.machine.(*sequencerMachine); isRunning && m.GetRaftNode().GetLeadership().Leader != 0 {
			s.fail("%s has a leader, although every voter runs on a copy", p.name)
		}
	}
	restart := crashProcesses(sequencers...)
	for _, p := range sequencers {
		p.witness.Origin = protocol.OriginInPlace
	}
	restart()
}

// injectCommitLoss exceeds what the cluster tolerates: every sequencer returns to an old disk. No cut may change, so
// every node must stop serving. The run ends when the operator has restored the directories as they are.
func (s *simulation) injectCommitLoss() {
	s.waitUntil("a clean status", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkProblems)
	sequencers := filterProcesses(s.listMembers(), func(p *process) bool { return p.role == cluster.Sequencer })
	for _, p := range sequencers {
		p.oldStorage, p.oldWitness = p.storage.clone(), p.witness
	}
	s.reopenEveryAgent()
	s.waitUntil("saves after the copy", s.computeConvergenceTimeout(), s.checkSaves, s.checkNodes)
	for _, open := range s.finalOpens {
		open.isFinal = false
	}
	// A crash takes what a witness has seen since its last heartbeat.
	s.runUntil(s.now + statusDelay*time.Duration(s.newestView.ComputeControlStride()))
	restart, isFileCopy := crashProcesses(drawElement(s, [][]*process{sequencers, s.listMembers()})...), s.drawChance(0.5)
	s.log("roll back every sequencer, as a file copy %t", isFileCopy)
	for _, p := range sequencers {
		p.restoreOldDisk(isFileCopy)
		p.resetView()
	}
	restart()
	if isFileCopy {
		s.requireRefusalOfCopies(sequencers)
	}
	s.reopenEveryAgent()
	s.waitUntil("every node to notice the loss", s.computeConvergenceTimeout(), func() error {
		for _, p := range s.listMembers() {
			if p.machine == nil || !p.heartbeats.Witness.IsHistoryLost() {
				return fmt.Errorf("%s still serves", p.name)
			}
		}
		if err := s.checkProblems(); err == nil || !strings.Contains(err.Error(), "the sequencers have lost commits") {
			return errors.Join(errors.New("the status does not list the loss"), err)
		}
		return nil
	})
	s.runUntil(s.now + time.Second)

	var lastPosition, checkpointPosition uint64
	for _, p := range sequencers {
		lastPosition = max(lastPosition, p.machine.(*sequencerMachine).GetAppliedPosition())
		checkpointPosition = max(checkpointPosition, p.machine.(*sequencerMachine).GetCheckpoint().Head.Position)
	}
	crashProcesses(s.listProcesses()...)
	s.keepOnlyRestoredRoles()
	backup := copyDisks(s.listMembers())
	if checkpointPosition < s.checkpoints.committed.Head.Position { // the log servers may have trimmed below a lost checkpoint
		s.scenario.archive.trimRate = 0 // so that the restore finds what backup holds
		lastPosition = min(lastPosition, s.computeRestoredHead(backup, checkpointPosition))
	}
	if !s.restoreBackup(backup, lastPosition) {
		s.fail("the restore discarded the lost commits without the operator's position")
	}
	s.waitUntil("every node to join the restore", s.computeConvergenceTimeout(), s.checkRestoredNodes)
}

// setRoleBlocks with a count above 0 isolates p, also from the nodes that are added later.
func (s *simulation) setRoleBlocks(p *process, count int) {
	for _, role := range cluster.Roles {
		s.network.roleBlockCounts[roleRoute{p.address, role, true}] = count
		s.network.roleBlockCounts[roleRoute{p.address, role, false}] = count
	}
}

// injectFormerVoters replaces every voter, and then starts the removed ones on copies of their
// old disks, cut off from the members. They elect a Raft leader, which must commit no command.
func (s *simulation) injectFormerVoters() {
	s.waitUntil("a clean status", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkProblems)
	formerIDs := s.newestView.ListVoters()
	formerVoters := filterProcesses(s.nodes, func(p *process) bool { return slices.Contains(formerIDs, p.address.GetNode()) })
	for _, p := range formerVoters {
		p.oldStorage, p.oldWitness = p.storage.clone(), p.witness
	}
	oldView, copied := s.newestView, formerVoters
	if len(formerVoters) >= minVoterCount && s.drawChance(0.5) { // one misses its removal, and keeps what the members had reported
		copied = formerVoters[1:]
		s.setRoleBlocks(formerVoters[0], 1)
		s.runUntil(s.now + 2*liveness.DownTimeout*time.Duration(oldView.ComputeControlStride()))
	}
	s.restartFormerVoters(formerVoters, copied, oldView)
}

// restartFormerVoters replaces formerVoters, and starts those in copied on their old disks. If copied lacks one, it is the first.
func (s *simulation) restartFormerVoters(formerVoters, copied []*process, oldView *cluster.View) {
	for _, p := range formerVoters {
		s.replaceNode(p, func() bool { return false }, nil)
		s.waitForRemoval(p, "of every voter")
		if !slices.Contains(copied, p) { // the removal of a voter that is down waits for no successor
			s.waitUntil("a complete group", s.computeConvergenceTimeout(), s.restoreRedundancy)
		}
	}
	others := filterProcesses(s.listProcesses(), func(p *process) bool { return !slices.Contains(formerVoters, p) })
	s.blockRoutes(formerVoters, others, true)
	restart := crashProcesses(copied...)
	if len(copied) < len(formerVoters) {
		s.setRoleBlocks(formerVoters[0], 0)
		s.network.lossRate = 0.2 // so that a vote can precede the first heartbeat
	}
	s.runUntil(s.now + time.Second)
	for _, p := range copied {
		p.restoreOldDisk(true)
		p.isHeldDown, p.views = false, cluster.NewViewHolder(oldView)
	}
	restart()
	for range 50 {
		s.runUntil(s.now + pollInterval)
		for _, p := range formerVoters {
			p.execute(func() {
				p.machine.(*sequencerMachine).PutTag(&protocol.ControlRequest{Name: "former"}, func(err error) {
					if err == nil {
						s.fail("%s was removed, but has committed a tag", p.name)
					}
				})
			})
		}
	}
}

// injectVoterMove restarts one voter, and in some runs the nodes of the other roles, on copies of their current disks, while two
// other voters cannot reach each other. A leader must confirm the copies under the same history ID.
func (s *simulation) injectVoterMove() {
	s.waitUntil("a clean status", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkProblems)
	historyID, voterIDs := s.newestView.HistoryID, s.newestView.ListVoters()
	voters := shuffleElements(s, filterProcesses(s.nodes, func(p *process) bool { return slices.Contains(voterIDs, p.address.GetNode()) }))
	if len(voters) < minVoterCount {
		return
	}
	for _, open := range s.finalOpens {
		open.isFinal = false
	}
	movesOtherRoles := s.drawChance(0.5)
	moved := filterProcesses(s.listMembers(), func(p *process) bool {
		return p == voters[0] || movesOtherRoles && p.role != cluster.Sequencer
	})
	restart := crashProcesses(moved...)
	s.blockRoutes(voters[1:2], voters[2:3], true)
	s.runUntil(s.now + 2*liveness.DownTimeout*time.Duration(s.newestView.ComputeControlStride()))
	for _, p := range moved {
		p.witness.Origin = protocol.OriginCopy
	}
	restart()
	s.waitUntil("the confirmation of the moved voter", s.computeConvergenceTimeout(), func() error {
		if voters[0].machine == nil || voters[0].heartbeats.Witness.GetRecord().Origin != protocol.OriginInPlace {
			return errors.Join(fmt.Errorf("%s is unconfirmed", voters[0].name), s.checkProblems())
		}
		return nil
	})
	if s.newestView.HistoryID != historyID {
		s.fail("the move of %s changed the history ID from %s to %s", voters[0].name, historyID, s.newestView.HistoryID)
	}
}
