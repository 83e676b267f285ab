package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// An indexer waits readWaitCount times readPollInterval for a slot that is behind.
	readWaitCount    = 10
	readPollInterval = 20 * time.Millisecond
)

// readResponse is a whole slot at a position, or a redirect.
type readResponse struct {
	stored   storedSlot
	position uint64
	newView  *cluster.View
}

// serveRead is a model of the read handlers: it serves any slot that claims to be complete, whatever the view says.
func (m *indexerMachine) serveRead(slot cluster.Slot, position, viewVersion uint64, waitCount int, respond func(readResponse, error)) {
	switch stored, view := m.storage.slots[slot], m.process.views.Get(); {
	case stored.isReadable(position):
		respond(readResponse{stored: stored, position: position}, nil)
	case stored.isHeld && waitCount > 0:
		m.process.scheduleLocal(readPollInterval, func() { m.serveRead(slot, position, viewVersion, waitCount-1, respond) })
	case !stored.isHeld && view.Version > viewVersion:
		respond(readResponse{newView: view}, nil)
	default:
		respond(readResponse{}, errCallFailed)
	}
}

// readSlot routes by view, follows redirects, and checks the response.
func (p *process) readSlot(view *cluster.View, slot cluster.Slot, at protocol.PositionSelector, finish func(error)) {
	s := p.simulation
	member := drawElement(s, view.GetSlotOwner(slot).Members)
	startCall(p, member, func(target *process, respond func(readResponse, error)) {
		m := target.machine.(*indexerMachine)
		serve := func(position uint64) { m.serveRead(slot, position, view.Version, readWaitCount, respond) }
		if at.Mode == protocol.AtHead {
			m.queryHead(serve)
		} else {
			serve(at.Position)
		}
	}, func(response readResponse, err error) {
		if response.newView != nil {
			p.views.Update(response.newView)
			p.readSlot(response.newView, slot, at, finish)
			return
		}
		if err == nil {
			if difference := s.observer.compareSlot(slot, &response.stored, response.position); difference != nil {
				s.fail("%s responded to a read by view %d of %d: %v", s.getNode(member).name, view.Version, s.newestView.Version, difference)
			}
		}
		finish(err)
	})
}

// listUsedSlots returns the slots of the files, and of the agents for which the clients compete.
func (s *simulation) listUsedSlots() []cluster.Slot {
	var used cluster.SlotSet
	for _, path := range s.scenario.paths {
		used.Add(cluster.GetPathSlot(path))
	}
	for index := range s.scenario.agentCount {
		used.Add(cluster.GetAgentSlot(formatAgent(index)))
	}
	return slices.Collect(used.All())
}

// runReader often routes by an earlier slot map.
func (p *process) runReader() {
	s, view := p.simulation, p.views.Get()
	p.scheduleLocal(s.drawDuration(50*time.Millisecond, 2*time.Second), p.runReader)
	if s.drawChance(0.5) {
		view = drawElement(s, s.observer.slotMaps)
	}
	head := s.observer.getHead()
	at := drawElement(s, []protocol.PositionSelector{{Mode: protocol.AtHead}, {Position: head}, {Position: s.random.Uint64N(head + 1)}})
	p.readSlot(view, drawElement(s, s.listUsedSlots()), at, func(error) {})
}

// requireHeadReads reads each used one of slots through the newest client, with retries.
func (s *simulation) requireHeadReads(slots cluster.SlotSet, condition string) {
	p, pending := s.clients[len(s.clients)-1], slots.Intersect(cluster.NewSlotSet(s.listUsedSlots()...))
	var readUntilServed func(cluster.Slot)
	readUntilServed = func(slot cluster.Slot) {
		p.scheduleLocal(readPollInterval, func() {
			p.readSlot(p.views.Get(), slot, protocol.PositionSelector{Mode: protocol.AtHead}, func(err error) {
				if err != nil {
					readUntilServed(slot)
				} else {
					pending.Remove(slot)
				}
			})
		})
	}
	for slot := range pending.All() {
		readUntilServed(slot)
	}
	s.waitUntil("head reads "+condition, failoverTimeout, func() error {
		if !pending.IsEmpty() {
			return fmt.Errorf("no indexer serves the slots %v", slices.Collect(pending.All()))
		}
		return nil
	})
}
