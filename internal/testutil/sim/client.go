package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// clientMachine is the production writer, under a random workload. Clients
// compete for the same agents, so they fence and supersede each other.
type clientMachine struct {
	*writer.Client
	process *process
}

// openRequest is the Attachment of a writer.Log.
type openRequest struct {
	isTakeover, isOpened bool
	// minNextSequence is above every sequence acknowledged before the request.
	minNextSequence uint64
	// isFinal marks the last open of a run, which nothing can fence.
	isFinal bool
}

func (s *simulation) startClient() {
	number := len(s.clients)
	p := s.addProcess(fmt.Sprint("client-", number), protocol.FirstClientAddress+protocol.Address(number), "", func(p *process) machine {
		m := &clientMachine{writer.NewClient(p.newWriterConfig()), p}
		p.scheduleLocal(time.Millisecond, m.runWorkload)
		p.scheduleLocal(time.Millisecond, p.runReader)
		return m
	})
	s.clients = append(s.clients, p)
	p.start()
}

func (s *simulation) listLiveClients() []*process {
	return slices.DeleteFunc(slices.Clone(s.clients), func(p *process) bool { return p.machine == nil })
}

// replaceClient makes a client vanish with whatever it has in flight.
func replaceClient(s *simulation) func() {
	drawElement(s, s.listLiveClients()).crash()
	s.startClient()
	return nil
}

func (m *clientMachine) openAgent(agent string, request *openRequest) {
	observer, now := &m.process.simulation.observer, m.process.getClock()
	request.minNextSequence = observer.maxAcknowledged[agent] + 1
	owner := observer.owners[agent]
	if request.isTakeover = request.isTakeover && owner.epoch != 0; request.isTakeover {
		m.TakeOver(now, agent, owner.epoch, owner.generation).Attachment = request
	} else {
		m.Open(now, agent).Attachment = request
	}
}

func (m *clientMachine) submitSave(log *writer.Log) *save {
	s := m.process.simulation
	submitted := s.drawSave(log.GetAgent(), log.GetNextSequence())
	// A refused save is not registered, so the observer fails if it ever appears.
	if _, err := log.Append(m.process.getClock(), submitted.record, submitted); err == nil {
		s.observer.observeSubmission(submitted)
	}
	return submitted
}

func (m *clientMachine) finishEvent(time.Duration) time.Duration {
	s := m.process.simulation
	for events := m.TakeEvents(nil); len(events) > 0; events = m.TakeEvents(nil) {
		for _, event := range events {
			s.log("%s: event %d of %s, sequence %d", m.process.name, event.Kind, event.Log.GetAgent(), event.Sequence)
			request := event.Log.Attachment.(*openRequest)
			switch event.Kind {
			case writer.Opened:
				request.isOpened = true
				s.observer.observeOpen(event.Log, request)
				if request.isFinal {
					m.submitSave(event.Log)
				}
			case writer.Durable:
				s.observer.observeAcknowledgement(event.Attachment.(*save), event.Segment)
			case writer.Published:
				s.observer.observeOutcome(event.Attachment.(*save), event.Outcome)
			case writer.Ended:
				if request.isFinal {
					s.fail("the last writer of %s ended with reason %d", event.Log.GetAgent(), event.Log.GetEndReason())
				}
			}
		}
	}
	return m.GetDeadline()
}

func (m *clientMachine) HandleDisconnect(now time.Duration, peer protocol.Address) {
	m.Disconnect(now, peer)
}

func (*clientMachine) GetHealth() cluster.Health { return cluster.Health{} }

// checkIdle returns what the client still waits for.
func (m *clientMachine) checkIdle() error {
	for _, log := range m.ListLogs() {
		isOpening := !log.Attachment.(*openRequest).isOpened && log.GetEndReason() == 0
		if isOpening || log.FindAttachment(log.GetNextSequence()-1) != nil {
			return fmt.Errorf("%s of %s waits: %s", log.GetAgent(), m.process.name, log.DescribeDelay())
		}
	}
	return nil
}
