package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/sequencing"
)

// contentLoss is a sequence of faults that destroys published records of one shard before a checkpoint has them.
type contentLoss struct {
	*simulation
	agent   scriptedAgent
	servers []*process
	// lost has the positions that no server can read.
	lost []uint64
}

// loseContent ends a run. Each variant first has a state in which no tombstone is permitted. Checkpoints and trimming must then continue.
func (s *simulation) loseContent() {
	s.scenario.archive.trimRate = 1
	l := &contentLoss{simulation: s, agent: s.openScriptedAgent("scripted")}
	s.archive.failureRate = 1
	drawElement(s, []func(){
		l.loseWithoutConsent, l.loseAfterConsent, l.loseAfterRestart, l.hideLastCopy, l.keepInOneCache, l.removeLastCopy, l.loseAfterRemoval,
	})()
	s.archive.failureRate = 0
	s.waitUntil("trimming after a loss", s.computeConvergenceTimeout(), s.checkTrimming, s.checkUndisturbed, s.checkProblems)
	for _, position := range l.lost {
		if !s.contents.isTombstone[position] {
			s.fail("position %d is lost, but a checkpoint covers it without a tombstone", position)
		}
	}
}

// saveContent returns the position of a change with content, which is on three servers and is not its agent's last.
func (l *contentLoss) saveContent() (position uint64) {
	for position == 0 && l.failure == nil {
		saved := l.agent.submitSave()
		l.agent.waitForOutcome(saved)
		if slices.ContainsFunc(saved.header.Operations, func(o change.Operation) bool { return o.Kind == change.Put && o.Size > 0 }) {
			position = saved.position
		}
	}
	l.agent.waitForOutcome(l.agent.submitSave())
	l.runUntil(l.now + 2*time.Second)
	if l.failure == nil {
		l.servers = filterProcesses(l.listMembers(), func(p *process) bool { return p.shard == l.observer.history[position-1].Shard })
	}
	return position
}

func (l *contentLoss) damageCopies(position uint64, servers []*process) {
	for _, p := range servers {
		published := l.observer.history[position-1]
		p.storage.(logStorage).Damage(published.Segment, published.Sequence)
	}
}

func (l *contentLoss) destroyRecord(position uint64) {
	l.damageCopies(position, l.servers)
	l.lost = append(l.lost, position)
}

// runCommand returns once the view has a new accepted loss. The operator knows of l.lost.
func (l *contentLoss) runCommand(method membershipMethod, request *protocol.ControlRequest) {
	for _, position := range l.lost {
		l.contents.isAccepted[position] = true
	}
	previous := fmt.Sprint(l.newestView.AcceptedLosses)
	isDone := func() bool { return fmt.Sprint(l.newestView.AcceptedLosses) != previous }
	l.repeatCommand(method, request, isDone, nil)
	l.waitUntil("an accepted loss", l.computeConvergenceTimeout(), l.checkUndisturbed)
}

func (l *contentLoss) acceptLoss() {
	if l.failure == nil {
		l.runCommand((*sequencing.Machine).AcceptDataLoss, &protocol.ControlRequest{Name: fmt.Sprint(l.servers[0].shard)})
	}
}

// waitForRemedy lets checkpoints run until the status names the command.
func (l *contentLoss) waitForRemedy() {
	l.archive.failureRate = 0
	l.waitUntil("the remedy for a lost record", l.computeConvergenceTimeout(), func() error {
		err := l.checkProblems()
		if !strings.Contains(fmt.Sprint(err), fmt.Sprintf("`cutlog cluster accept-data-loss %d`", l.servers[0].shard)) {
			return errors.Join(errors.New("the status lacks it"), err)
		}
		return nil
	})
}

func (l *contentLoss) loseWithoutConsent() {
	l.destroyRecord(l.saveContent())
	l.waitForRemedy()
	l.acceptLoss()
}

func (l *contentLoss) loseAfterConsent() {
	l.saveContent()
	l.acceptLoss()
	l.loseWithoutConsent()
}

func (l *contentLoss) loseAfterRestart() {
	position := l.saveContent()
	l.acceptLoss()
	if l.failure != nil {
		return
	}
	crashProcesses(drawElement(l.simulation, l.servers))()
	l.waitUntil("a restart", l.computeConvergenceTimeout(), l.checkUndisturbed, l.checkNodes)
	l.destroyRecord(position)
	l.waitForRemedy()
	l.acceptLoss()
}

func (l *contentLoss) hideLastCopy() {
	position := l.saveContent()
	l.acceptLoss()
	if l.failure != nil {
		return
	}
	defer separateLogServers(l.simulation)()
	l.contents.rebuildingServer = l.servers[0]
	l.damageCopies(position, l.servers[1:])
	l.waitForRemedy()
	l.contents.rebuildingServer = nil
}

func (l *contentLoss) keepInOneCache() {
	position := l.saveContent()
	if l.failure != nil || len(l.newestView.ListGroups()) > 1 {
		return
	}
	l.contents.cachedBy[position] = l.getNode(drawElement(l.simulation, l.newestView.ListGroups()[0].Members))
	l.damageCopies(position, l.servers)
	l.acceptLoss()
}

// stopServer returns a request for the forced removal of the first server, whose place a new spare can take.
func (l *contentLoss) stopServer() *protocol.ControlRequest {
	l.addNodes(l.newAddition(cluster.LogServer, 1), func() bool { return false }, nil)
	l.waitUntil("a spare", l.computeConvergenceTimeout(), l.checkUndisturbed, l.checkNodes)
	stopped := l.servers[0]
	stopped.crash()
	stopped.isHeldDown, stopped.hasLostDisk = true, true
	return &protocol.ControlRequest{Name: stopped.name, Force: true}
}

func (l *contentLoss) removeLastCopy() {
	if position := l.saveContent(); l.failure == nil {
		request := l.stopServer()
		l.destroyRecord(position)
		l.runCommand((*sequencing.Machine).RemoveNode, request)
	}
}

func (l *contentLoss) loseAfterRemoval() {
	if position := l.saveContent(); l.failure == nil {
		request, removed := l.stopServer(), l.servers[0]
		request.RefusesLoss = true
		l.repeatCommand((*sequencing.Machine).RemoveNode, request, func() bool { return removed.getMember().Removed }, nil)
		if l.runUntil(l.now + 5*time.Second); removed.getMember().Removed && l.checkpoints.committed.Number != 0 {
			l.fail("%s is removed, although the archive could not be read", removed.name)
		}
		l.archive.failureRate, l.archive.corruptionRate = 0, 1 // reads succeed, and checkpoints still fail
		l.waitUntil("the successor", l.computeConvergenceTimeout(), l.checkUndisturbed, l.checkNodes)
		l.archive.failureRate, l.archive.corruptionRate = 1, 0
		l.servers = filterProcesses(l.listMembers(), func(p *process) bool { return p.shard == removed.shard })
		l.destroyRecord(position)
		l.waitForRemedy()
		l.acceptLoss()
	}
}
