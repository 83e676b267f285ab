package promises

import (
	"fmt"
	"sync"
	"time"
)

// knowledge is what the clients had been told when a request started.
type knowledge struct {
	time time.Time
	// position is the highest that any client had seen.
	position uint64
	// durableSequence and epoch are the highest of the request's agent.
	durableSequence, epoch uint64
}

type saveRecord struct {
	before   knowledge
	endTime  time.Time
	driver   string
	proposed *proposal
	// epoch and sequence are 0 if the driver chose them and did not tell.
	epoch, sequence uint64
	receipt         receipt
	err             error
}

type openRecord struct {
	before              knowledge
	endTime             time.Time
	epoch, nextSequence uint64
	err                 error
	// isUnconditional allows an open without a response to fence those that begin after endTime.
	isUnconditional bool
}

type readRecord struct {
	before  knowledge
	endTime time.Time
	query   query
	// position is the one that the response names, if any.
	position *uint64
	summary  string
	err      error
	driver   string
}

type agentRecord struct {
	durableSequence, epoch uint64
	opens                  []openRecord
}

// recorder holds every request and response of a run. It is safe for concurrent use.
type recorder struct {
	mutex     sync.Mutex
	position  uint64
	agents    map[string]*agentRecord
	proposals map[string]*proposal
	saves     []saveRecord
	// checks are the observations that need the final history.
	checks      []func(*model) error
	counts      map[string]int
	violations  []string
	removals    removalRecord
	suspensions []*suspension
	// restoredPosition is the last that a restore has taken from an earlier cluster.
	restoredPosition uint64
	// isReplaced means that another cluster may have this one's address.
	isReplaced bool
}

func newRecorder() *recorder {
	return &recorder{
		agents: map[string]*agentRecord{}, proposals: map[string]*proposal{}, counts: map[string]int{},
		removals: removalRecord{taggedPositions: map[uint64]bool{}},
	}
}

func (r *recorder) runLocked(action func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	action()
}

func (r *recorder) reportViolation(format string, arguments ...any) {
	r.runLocked(func() { r.violations = append(r.violations, fmt.Sprintf(format, arguments...)) })
}

func (r *recorder) getCount(name string) (count int) {
	r.runLocked(func() { count = r.counts[name] })
	return count
}

func (r *recorder) getKnowledge(agent string) (known knowledge) {
	r.runLocked(func() {
		if r.agents[agent] == nil {
			r.agents[agent] = &agentRecord{}
		}
		known = knowledge{time.Now(), r.position, r.agents[agent].durableSequence, r.agents[agent].epoch}
	})
	return known
}

func (r *recorder) getPosition() uint64 { return r.getKnowledge("").position }

func (r *recorder) newProposal(agent string) (proposed *proposal) {
	r.runLocked(func() {
		proposed = &proposal{agent: agent, message: fmt.Sprint("change ", len(r.proposals)), creationTime: time.Now()}
		r.proposals[proposed.message] = proposed
	})
	return proposed
}

// learnReceipt needs the mutex.
func (r *recorder) learnReceipt(agent string, received receipt) {
	if received.Status != "" {
		r.position = max(r.position, received.Position)
		r.agents[agent].durableSequence = max(r.agents[agent].durableSequence, received.Sequence)
	}
}

// countResponse needs the mutex.
func (r *recorder) countResponse(call string, err error) {
	code := getCode(err)
	if isHistoryMismatch(err) {
		if code = "history_mismatch"; !r.isReplaced {
			r.violations = append(r.violations, fmt.Sprintf("%s, without a restore: %v", call, err))
		}
	}
	r.counts[call+" "+code]++
}

// recordedDriver records all that passes through a driver.
type recordedDriver struct {
	name     string
	driver   driver
	recorder *recorder
}

func (d recordedDriver) openAgent(agent string) (session, error) {
	r := d.recorder
	before := r.getKnowledge(agent)
	opened, err := d.driver.openAgent(agent)
	r.runLocked(func() {
		state := r.agents[agent]
		state.opens = append(state.opens, openRecord{before, time.Now(), opened.Epoch, opened.NextSequence, err, d.name == "http"})
		r.countResponse(d.name+" open", err)
		if err == nil {
			state.epoch, state.durableSequence = max(state.epoch, opened.Epoch), max(state.durableSequence, opened.NextSequence-1)
		}
	})
	return d.wrapSession(opened), err
}

func (d recordedDriver) wrapSession(opened session) session {
	r, save := d.recorder, opened.save
	opened.save = func(sequence uint64, proposed *proposal, wait string) (receipt, error) {
		before := r.getKnowledge(proposed.agent)
		received, err := save(sequence, proposed, wait)
		r.runLocked(func() {
			r.saves = append(r.saves, saveRecord{before, time.Now(), d.name, proposed, opened.Epoch, sequence, received, err})
			r.countResponse(d.name+" save", err)
			if received.Position > before.position {
				r.counts[d.name+" new outcome"]++
			}
			r.learnReceipt(proposed.agent, received)
		})
		return received, err
	}
	return opened
}

func (d recordedDriver) getReceipt(agent string, sequence uint64) (receipt, error) {
	before := d.recorder.getKnowledge(agent)
	received, err := d.driver.getReceipt(agent, sequence)
	endTime := time.Now()
	d.recorder.runLocked(func() { d.recorder.learnReceipt(agent, received) })
	d.recordCheck("receipt", err, 0, func(m *model) error {
		switch code := getCode(err); {
		case code == codeOK:
			return checkReceipt(m, agent, sequence, received)
		case code == codeUnknown, code == "not_found" && sequence > before.durableSequence:
			return nil
		case code == "sequence_expired" && d.recorder.removals.mayChangeExpire(m, m.findChange(agent, sequence), endTime):
			return nil
		}
		return fmt.Errorf("query of %s/%d, which was durable through %d: %w", agent, sequence, before.durableSequence, err)
	})
	return received, err
}

func (d recordedDriver) runQuery(q query) (response, error) {
	before := d.recorder.getKnowledge("")
	received, err := d.driver.runQuery(q)
	var seen uint64
	if err == nil && received.position != nil {
		seen = *received.position
	}
	// Only a hash is kept, so that memory does not limit the length of a run.
	read := readRecord{before, time.Now(), q, received.position, summarizeResponse(received), err, d.name}
	d.recordCheck(q.Kind, err, seen, func(m *model) error { return d.recorder.checkRead(m, read) })
	return received, err
}

func (d recordedDriver) recordCheck(kind string, err error, seenPosition uint64, check func(*model) error) {
	r := d.recorder
	r.runLocked(func() {
		r.position = max(r.position, seenPosition)
		r.countResponse(d.name+" "+kind, err)
		r.checks = append(r.checks, func(m *model) error {
			if err := check(m); err != nil {
				return fmt.Errorf("%s: %w", d.name, err)
			}
			return nil
		})
	})
}
