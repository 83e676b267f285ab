package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// diskImage is the content of a data directory.
type diskImage struct {
	storage storage
	witness node.WitnessRecord
	view    *cluster.View
}

func cloneStorage(source storage) storage {
	if source == nil {
		return nil
	}
	return source.clone()
}

func copyDisks(processes []*process) map[*process]diskImage {
	images := map[*process]diskImage{}
	for _, p := range processes {
		images[p] = diskImage{cloneStorage(p.storage), p.witness, p.views.Get()}
	}
	return images
}

// restartOnImage also enables the part of the node runtime that joins a restored history.
func (p *process) restartOnImage(image diskImage) {
	restart := crashProcesses(p)
	p.storage, p.witness, p.views = cloneStorage(image.storage), image.witness, cluster.NewViewHolder(image.view)
	p.views.AcceptRestoredView = p.acceptRestoredView
	restart()
}

func (p *process) acceptRestoredView(view *cluster.View) bool {
	record := node.WitnessRecord{HistoryID: view.HistoryID}
	if p.role == cluster.Sequencer {
		p.witness = record
		p.heartbeats.Witness.SetRecord(record)
		return true
	}
	p.scheduleLocal(0, func() { p.restartOnImage(diskImage{p.storage, record, view}) })
	return false
}

func (p *process) discardRaftState() {
	p.simulation.log("discard the Raft state of %s", p.name)
	restart := crashProcesses(p)
	p.storage = nil
	restart()
}

// witnessMachine replaces a role, so that its node only sends heartbeats.
type witnessMachine struct{}

func (witnessMachine) Step(time.Duration, protocol.Address, protocol.Message) {}
func (witnessMachine) Tick(time.Duration)                                     {}
func (witnessMachine) HandleDisconnect(time.Duration, protocol.Address)       {}
func (witnessMachine) finishEvent(now time.Duration) time.Duration            { return now + time.Hour }
func (witnessMachine) GetHealth() cluster.Health                              { return cluster.Health{Ready: true} }

// injectRestores restores one backup once or twice, and then returns some nodes to disks from before the last restore.
// The observer has one history, so after the backup only sequencers and log servers run their roles, and the commits are tags.
func (s *simulation) injectRestores() {
	backup := s.takeRollingBackup()
	damaged := s.damageBackup(backup)
	members, expectedHead := s.listMembers(), s.computeRestoredHead(backup)
	var oldDisks map[*process]diskImage
	for range 1 + s.random.IntN(2) {
		for range s.random.IntN(4) { // each restart raises the Raft term of the history that is discarded
			crashProcesses(members...)()
			s.commitTag("discarded", 0)
		}
		oldDisks = copyDisks(members)
		s.restoreBackup(backup, damaged)
	}
	s.offerAbandonedRestore()
	expectedTags := s.commitTagsWithOldDisks(oldDisks)
	s.waitUntil("the sequencers to agree after a restore", s.computeConvergenceTimeout(), s.checkRestoredNodes, func() error {
		for _, id := range s.newestView.ListVoters() {
			if err := s.getNode(id).machine.(*sequencerMachine).checkRestoredState(expectedHead, expectedTags); err != nil {
				return fmt.Errorf("%s: %w", s.getNode(id).name, err)
			}
		}
		return nil
	})
}

// takeRollingBackup copies most log servers before the last saves. It then stops the clients, and fixes the membership.
func (s *simulation) takeRollingBackup() map[*process]diskImage {
	s.waitUntil("a clean status", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkProblems)
	earlier := copyDisks(filterProcesses(s.listMembers(), func(p *process) bool { return p.role == cluster.LogServer && s.drawChance(0.8) }))
	s.reopenEveryAgent()
	s.waitUntil("saves during the backup", s.computeConvergenceTimeout(), s.checkSaves, s.checkNodes)
	agent := s.openScriptedAgent("scripted")
	agent.waitForOutcome(agent.submitSave()) // so that damage to its first record leaves a gap
	s.commitTag("last", s.observer.getHead())
	crashProcesses(s.listProcesses()...)
	s.runUntil(s.now + maxLateDelay) // no call may reach a replaced role
	s.scenario.replaceAfter, s.observer.acknowledged = 0, nil
	for _, p := range s.nodes {
		if p.isHeldDown = p.getMember().Removed; p.role != cluster.Sequencer && p.role != cluster.LogServer {
			p.storage, p.newMachine = nil, func(*process) machine { return witnessMachine{} }
		}
		p.scheduleStart()
	}
	backup := copyDisks(s.listMembers())
	maps.Copy(backup, earlier)
	return backup
}

// damageBackup may damage one copy of one of the last records, and returns that record.
func (s *simulation) damageBackup(backup map[*process]diskImage) (damaged publishedChange) {
	const candidateCount = 3
	history := s.observer.history
	if len(history) == 0 || !s.drawChance(0.7) {
		return damaged
	}
	damaged = drawElement(s, history[max(len(history)-candidateCount, 0):])
	for _, p := range shuffleElements(s, s.listMembers()) {
		if copied, isLogServer := backup[p].storage.(logStorage); isLogServer && copied.Damage(damaged.Segment, damaged.Sequence) {
			s.log("damage position %d in the copy of %s", damaged.Position, p.name)
			break
		}
	}
	return damaged
}

// computeRestoredHead returns the last position before the first cut with a record that is not intact in backup.
func (s *simulation) computeRestoredHead(backup map[*process]diskImage) (head uint64) {
	members := s.listMembers()
	heldCount := slices.IndexFunc(s.observer.history, func(published publishedChange) bool {
		return published.Position > s.checkpoints.committed.Head.Position && !slices.ContainsFunc(members, func(p *process) bool {
			copied, isLogServer := backup[p].storage.(logStorage)
			if !isLogServer {
				return false
			}
			_, err := copied.ReadRecord(published.Segment, published.Sequence)
			return err == nil
		})
	})
	if heldCount < 0 {
		return s.observer.getHead()
	}
	for _, encoded := range s.observer.cuts { // a maximum does not depend on the order
		if cut := new(protocol.Cut); codec.Decode(encoded, cut) == nil && cut.FirstPosition-1 <= uint64(heldCount) {
			head = max(head, cut.FirstPosition-1)
		}
	}
	return head
}

// restoreBackup overrides only a wait for the record damaged, and reports whether there was one.
func (s *simulation) restoreBackup(backup map[*process]diskImage, damaged publishedChange) (isOverridden bool) {
	s.log("restore the backup")
	previousID := s.newestView.HistoryID
	for _, p := range s.listMembers() {
		image := backup[p]
		image.witness.Origin = protocol.OriginCopy
		p.restartOnImage(image)
	}
	s.waitUntil("a restored history", s.computeConvergenceTimeout(), func() error {
		if s.newestView.HistoryID == previousID {
			isOverridden = s.acceptRecordLoss(damaged) || isOverridden
			return errors.Join(errors.New("the history ID is unchanged"), s.checkProblems())
		}
		return s.checkRestoredNodes()
	})
	return isOverridden
}

// acceptRecordLoss overrides the gate of each sequencer whose restore waits for record, and reports whether there is one.
func (s *simulation) acceptRecordLoss(record publishedChange) (isOverridden bool) {
	problem := fmt.Sprintf("lacks record %d of segment %d,", record.Sequence, record.Segment)
	for _, p := range s.listNodes(cluster.Sequencer) {
		if m, isRunning := p.machine.(*sequencerMachine); isRunning && strings.Contains(m.GetHealth().Detail, problem) {
			p.execute(m.OverrideGate)
			isOverridden = true
		}
	}
	return isOverridden
}

// offerAbandonedRestore gives every member the view of one voter's disk from an earlier restore whose clock was ahead.
func (s *simulation) offerAbandonedRestore() {
	abandoned, source := s.newestView.Clone(), s.newestView.ListVoters()[0]
	if abandoned.HasVoterMajority(func(id cluster.NodeID) bool { return id == source }) {
		return
	}
	abandoned.HistoryID, abandoned.Version = cluster.MakeRestoredHistoryID(abandoned.HistoryID, 1), 2*abandoned.Version
	for _, p := range s.listMembers() {
		p.views.Offer(source, abandoned)
	}
}

// commitTagsWithOldDisks returns one voter and one other node to oldDisks, and then isolates each voter in turn.
func (s *simulation) commitTagsWithOldDisks(oldDisks map[*process]diskImage) (names []string) {
	voters := s.newestView.ListVoters()
	others := filterProcesses(s.listMembers(), func(p *process) bool { return p.role != cluster.Sequencer })
	voter, other := s.getNode(drawElement(s, voters)), drawElement(s, others)
	other.restartOnImage(oldDisks[other])
	voter.restartOnImage(oldDisks[voter])
	// Views may be lost while other messages arrive.
	viewTime := s.now + s.drawDuration(time.Millisecond, 10*time.Second)
	voter.views.AcceptRestoredView = func(view *cluster.View) bool { return s.now >= viewTime && voter.acceptRestoredView(view) }
	for _, id := range shuffleElements(s, voters) {
		duration := s.drawDuration(300*time.Millisecond, 2*time.Second)
		end := s.now + duration
		s.schedule(duration, isolateProcess(s.getNode(id)))
		names = append(names, fmt.Sprint("without-", id))
		s.commitTag(names[len(names)-1], 0)
		s.runUntil(max(s.now, end))
	}
	return names
}

// commitTag repeats its request until a leader confirms it.
func (s *simulation) commitTag(name string, position uint64) {
	result := errors.New("no sequencer responds")
	s.waitUntil("the tag "+name, s.computeConvergenceTimeout(), func() error {
		if p := s.findLeader(); result != nil {
			p.execute(func() {
				p.machine.(*sequencerMachine).PutTag(&protocol.ControlRequest{Name: name, Position: position}, func(err error) { result = err })
			})
		}
		return result
	})
}

// checkRestoredNodes requires that every member serves the newest history, and that every voter is current.
func (s *simulation) checkRestoredNodes() error {
	for _, p := range s.listMembers() {
		if p.machine == nil || p.views.Get().HistoryID != s.newestView.HistoryID || p.heartbeats.Witness.IsHistoryLost() {
			return errors.Join(fmt.Errorf("%s does not serve history %s", p.name, s.newestView.HistoryID), s.checkProblems())
		}
		if health := p.machine.GetHealth(); p.role == cluster.Sequencer && !health.Ready {
			return fmt.Errorf("%s is not ready: %s", p.name, health.Detail)
		}
	}
	return nil
}

func (m *sequencerMachine) checkRestoredState(expectedHead uint64, expectedTags []string) error {
	if head := m.GetAppliedPosition(); head != expectedHead {
		return fmt.Errorf("its head is %d, expected %d", head, expectedHead)
	}
	for _, tag := range m.ListTags() {
		if tag.Position > expectedHead || tag.Name == "discarded" {
			return errors.New("it has a tag of a deleted position or of a discarded history")
		}
	}
	for _, name := range expectedTags {
		if _, err := m.FindTag(name); err != nil {
			return err
		}
	}
	return nil
}
