package sim

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var filePaths = []string{"a", "b", "c/d", "c/e"}

// clientMachine is the production writer, under a random workload. Clients
// compete for the same agents, so they fence and supersede each other.
type clientMachine struct {
	*writer.Client
	process *process
}

// openRequest is the Token of a writer.Log.
type openRequest struct {
	isTakeover, isOpened bool
	// minNextSequence is above every sequence acknowledged before the request.
	minNextSequence uint64
	// isFinal marks the last open of a run, which nothing can fence.
	isFinal bool
}

func (w *world) startClient() {
	number := len(w.clients)
	p := w.addProcess(fmt.Sprint("client-", number), protocol.FirstClientAddress+protocol.Address(number), "", func(p *process) machine {
		m := &clientMachine{writer.NewClient(writer.Config{Sender: p, Views: p.views, Random: w.newRandom()}), p}
		p.scheduleLocal(time.Millisecond, m.runWorkload)
		return m
	})
	w.clients = append(w.clients, p)
	p.start()
}

func (w *world) listLiveClients() []*process {
	return slices.DeleteFunc(slices.Clone(w.clients), func(p *process) bool { return p.machine == nil })
}

// replaceClient makes a client vanish with whatever it has in flight.
func replaceClient(w *world) func() {
	drawElement(w, w.listLiveClients()).crash()
	w.startClient()
	return nil
}

func formatAgent(index int) string { return fmt.Sprint("agent-", index) }

func (m *clientMachine) runWorkload() {
	w := m.process.world
	if w.isHealed {
		return
	}
	m.process.scheduleLocal(w.drawDuration(w.scenario.saveGap/20, w.scenario.saveGap), m.runWorkload)
	logs := m.ListLogs()
	writable := slices.DeleteFunc(slices.Clone(logs), func(log *writer.Log) bool { return !log.IsWritable() })
	switch {
	case len(logs) < 2*maxAgentCount && w.drawChance(w.scenario.reopenRate) || len(logs) == 0 && (w.now < 200*time.Millisecond || w.drawChance(0.05)):
		m.openAgent(formatAgent(w.random.IntN(w.scenario.agentCount)), &openRequest{isTakeover: w.drawChance(0.3)})
	case len(writable) == 0:
	case w.drawChance(w.scenario.reopenRate / 4):
		drawElement(w, writable).Release(m.process.getClock())
	default:
		log := drawElement(w, writable)
		for range drawElement(w, []int{1, 1, 1, 2, 5}) {
			m.submitSave(log)
		}
	}
}

func (m *clientMachine) openAgent(agent string, request *openRequest) {
	observer, now := &m.process.world.observer, m.process.getClock()
	request.minNextSequence = observer.maxAcknowledged[agent] + 1
	owner := observer.owners[agent]
	if request.isTakeover = request.isTakeover && owner.epoch != 0; request.isTakeover {
		m.TakeOver(now, agent, owner.epoch, owner.generation).Token = request
	} else {
		m.Open(now, agent).Token = request
	}
}

func (m *clientMachine) submitSave(log *writer.Log) {
	w := m.process.world
	submitted := &save{agent: log.GetAgent(), sequence: log.GetNextSequence()}
	submitted.header.Message = fmt.Sprint("save-", len(w.observer.saves))
	content := []byte(submitted.header.Message)
	var body []byte
	for _, index := range w.random.Perm(len(filePaths))[:1+w.random.IntN(2)] {
		submitted.header.Operations = append(submitted.header.Operations, change.Operation{
			Kind: change.Put, Path: filePaths[index], BaseVersion: w.observer.files[filePaths[index]].version,
			Size: uint64(len(content)), StoredSize: uint32(len(content)), SHA256: sha256.Sum256(content),
		})
		body = append(body, content...)
	}
	record := protocol.Record{Header: codec.Append(nil, &submitted.header), Body: body}
	record.Checksum = record.ComputeChecksum()
	// A refused save is not registered, so the observer fails if it ever appears.
	if _, err := log.Append(m.process.getClock(), record, submitted); err == nil {
		w.observer.observeSubmission(submitted)
	}
}

func (m *clientMachine) finishEvent(time.Duration) time.Duration {
	w := m.process.world
	for events := m.TakeEvents(nil); len(events) > 0; events = m.TakeEvents(nil) {
		for _, event := range events {
			w.log("%s: event %d of %s, sequence %d", m.process.name, event.Kind, event.Log.GetAgent(), event.Sequence)
			request := event.Log.Token.(*openRequest)
			switch event.Kind {
			case writer.Opened:
				request.isOpened = true
				w.observer.observeOpen(event.Log, request)
				if request.isFinal {
					m.submitSave(event.Log)
				}
			case writer.Durable:
				w.observer.observeAcknowledgement(event.Token.(*save), event.Segment)
			case writer.Published:
				w.observer.observeOutcome(event.Token.(*save), event.Outcome)
			case writer.Ended:
				if request.isFinal {
					w.fail("the last writer of %s ended with reason %d", event.Log.GetAgent(), event.Log.GetEndReason())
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
		isOpening := !log.Token.(*openRequest).isOpened && log.GetEndReason() == 0
		if isOpening || log.FindToken(log.GetNextSequence()-1) != nil {
			return fmt.Errorf("%s of %s waits: %s", log.GetAgent(), m.process.name, log.DescribeDelay())
		}
	}
	return nil
}

// reopenEveryAgent shows that each log can still be opened and saved to.
func (w *world) reopenEveryAgent() {
	w.startClient()
	p := w.clients[len(w.clients)-1]
	p.execute(func() {
		for index := range w.scenario.agentCount {
			p.machine.(*clientMachine).openAgent(formatAgent(index), &openRequest{isFinal: true})
		}
	})
}
