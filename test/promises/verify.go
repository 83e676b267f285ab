package promises

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"
)

// verifyRecord returns the violations in a record whose clients have stopped.
func (r *recorder) verifyRecord(history []historyLine) (*model, []string) {
	m, violations := newModel(), slices.Clone(r.violations)
	report := func(err error) {
		if err != nil {
			violations = append(violations, err.Error())
		}
	}
	positions := map[*proposal]uint64{}
	for _, line := range history {
		proposed := r.proposals[line.Message]
		if proposed == nil || positions[proposed] != 0 {
			return m, append(violations,
				fmt.Sprintf("position %d was never sent, or repeats position %d: %.500s", line.Position, positions[proposed], formatJSON(line)))
		}
		positions[proposed] = line.Position
		if expected := m.publishChange(proposed); !reflect.DeepEqual(expected, line) {
			return m, append(violations, fmt.Sprintf("history has %.2000s, expected %.2000s", formatJSON(line), formatJSON(expected)))
		}
	}
	// accepted holds, for each change, the saves that may have caused it.
	accepted := map[string][]saveRecord{}
	for _, save := range r.saves {
		if err := r.checkSave(m, save, positions[save.proposed]); err != nil {
			report(fmt.Errorf("%s: save of %q as %s/%d in epoch %d at %s: %w", save.driver, save.proposed.message, save.proposed.agent,
				save.sequence, save.epoch, save.before.time.Format("15:04:05.000"), err))
		}
		if code := getCode(save.err); code == codeOK || code == codeUnknown || code == "sequence_expired" {
			accepted[save.proposed.message] = append(accepted[save.proposed.message], save)
		}
	}
	for _, line := range history[min(r.restoredPosition, uint64(len(history))):] {
		report(r.checkCause(line, accepted[line.Message]))
	}
	for name, agent := range r.agents {
		report(r.checkOpens(m, name, agent.opens))
	}
	for _, suspended := range r.suspensions {
		report(r.checkSuspension(m, suspended))
	}
	for _, check := range r.checks {
		report(check(m))
	}
	return m, violations
}

func formatJSON(value any) string {
	encoded, _ := json.Marshal(value) // the wire types always encode
	return string(encoded)
}

func checkReceipt(m *model, agent string, sequence uint64, received receipt) error {
	line := m.findChange(agent, sequence)
	if line == nil {
		return fmt.Errorf("acknowledged change is lost: %s", formatJSON(received))
	}
	expected := line.receipt
	if received.Status == "durable" {
		expected = receipt{Agent: agent, Sequence: sequence, Status: "durable"}
	}
	if !reflect.DeepEqual(expected, received) {
		return fmt.Errorf("receipt is %s, expected %s", formatJSON(received), formatJSON(expected))
	}
	return nil
}

// checkSave checks one response. position is that of the proposal, or 0.
func (r *recorder) checkSave(m *model, save saveRecord, position uint64) error {
	agent, sequence := save.proposed.agent, save.sequence
	if save.receipt.Status != "" {
		if sequence == 0 {
			sequence = save.receipt.Sequence
		}
		if err := checkReceipt(m, agent, sequence, save.receipt); err != nil {
			return err
		}
		if line := m.findChange(agent, sequence); line.Position != position {
			return fmt.Errorf("it is acknowledged, but its sequence holds %q", line.Message)
		}
	}
	code, existed := getCode(save.err), sequence != 0 && sequence <= save.before.durableSequence
	switch line := m.findChange(agent, sequence); {
	case code == codeOK && save.receipt.Status != "", code == codeUnknown:
		return nil
	case code == "sequence_reused" && line != nil && line.Position != position:
		return nil
	case code == "sequence_expired" && r.mayExpireSave(m, save, position):
		return nil
	case existed:
		return fmt.Errorf("its sequence was durable already, but the response is %w", save.err)
	case code == "overloaded", code == "agent_suspended" && r.mayBeSuspended(agent, r.findOpenTime(save), save.endTime):
		return nil
	case code == "fenced" && (r.mayBeFenced(save) || r.mayBeSuspended(agent, r.findOpenTime(save), save.endTime)):
		return nil
	case code == "sequence_gap":
		if coded, _ := errors.AsType[*failure](save.err); save.before.durableSequence < coded.NextSequence && coded.NextSequence < sequence {
			return nil
		}
	}
	return fmt.Errorf("nothing justifies the response %w; sequence %d was durable", save.err, save.before.durableSequence)
}

// mayExpireSave reports whether the change at the sequence of save may be collected. position is that of the proposal, or 0.
func (r *recorder) mayExpireSave(m *model, save saveRecord, position uint64) bool {
	line := m.findChange(save.proposed.agent, save.sequence)
	if save.sequence == 0 && position != 0 {
		line = &m.lines[position]
	} else if save.sequence == 0 { // a rival has taken the sequence, which follows those that were durable at the open
		line = m.findChange(save.proposed.agent, r.findOpen(save).nextSequence)
	}
	return r.removals.mayChangeExpire(m, line, save.endTime)
}

// findOpen returns the open that started the epoch of save, or the zero value.
func (r *recorder) findOpen(save saveRecord) openRecord {
	for _, open := range r.agents[save.proposed.agent].opens {
		if open.err == nil && open.epoch == save.epoch {
			return open
		}
	}
	return openRecord{}
}

// findOpenTime returns when the epoch of save was requested. A save without an epoch has opened the agent itself.
func (r *recorder) findOpenTime(save saveRecord) time.Time {
	if save.epoch == 0 {
		return save.before.time
	}
	return r.findOpen(save).before.time
}

// mayBeFenced reports whether an open that began before the response may have a later epoch.
func (r *recorder) mayBeFenced(save saveRecord) bool {
	opens := r.agents[save.proposed.agent].opens
	ownIndex := slices.IndexFunc(opens, func(open openRecord) bool { return open.err == nil && open.epoch == save.epoch })
	return ownIndex < 0 || slices.ContainsFunc(opens, func(open openRecord) bool {
		// The Python client retries an open, so one call may start several epochs.
		mayBeLater := open.err != nil && (open.isUnconditional || !open.endTime.Before(opens[ownIndex].before.time))
		return open.before.time.Before(save.endTime) && (mayBeLater || open.epoch > save.epoch)
	})
}

// checkCause requires a save that was not refused, began before the position was
// seen, and has an epoch that owned the sequence.
func (r *recorder) checkCause(line historyLine, saves []saveRecord) error {
	for _, save := range saves {
		contradictsOpen := save.epoch != 0 && slices.ContainsFunc(r.agents[line.Agent].opens, func(open openRecord) bool {
			return open.err == nil && (line.Sequence >= open.nextSequence) != (save.epoch >= open.epoch)
		})
		if (save.sequence == 0 || save.sequence == line.Sequence) && save.before.position < line.Position && !contradictsOpen {
			return nil
		}
	}
	return fmt.Errorf("%q appears as %s/%d at position %d, but every save of it was refused, fenced or later (%d were not refused)",
		line.Message, line.Agent, line.Sequence, line.Position, len(saves))
}

func (r *recorder) checkOpens(m *model, agent string, opens []openRecord) error {
	epochs := map[uint64]bool{}
	for _, open := range opens {
		switch {
		case getCode(open.err) == codeUnknown:
		case getCode(open.err) == "agent_suspended" && r.mayBeSuspended(agent, open.before.time, open.endTime):
		case open.err != nil:
			return fmt.Errorf("open of %s at %s: %w", agent, open.before.time.Format("15:04:05.000"), open.err)
		case open.epoch <= open.before.epoch || epochs[open.epoch]:
			return fmt.Errorf("open of %s returned epoch %d, which is not new", agent, open.epoch)
		case open.nextSequence <= open.before.durableSequence:
			return fmt.Errorf("open of %s returned next_sequence %d, but %d was durable", agent, open.nextSequence, open.before.durableSequence)
		case open.nextSequence > 1 && m.findChange(agent, open.nextSequence-1) == nil:
			return fmt.Errorf("open of %s returned next_sequence %d, but the previous one is not in the history", agent, open.nextSequence)
		}
		epochs[open.epoch] = true
	}
	return nil
}

func summarizeResponse(summarized response) string {
	encoded := formatJSON(summarized)
	return fmt.Sprintf("%.600s (%d bytes, SHA-256 %s)", encoded, len(encoded), hashContent([]byte(encoded)))
}

func (r *recorder) checkRead(m *model, read readRecord) error {
	if code := getCode(read.err); code == "position_expired" || code == "content_redacted" {
		return r.removals.checkRefusal(m, read)
	}
	if err := checkResponse(m, read.query, read.before.position, read.position, read.summary, read.err); err != nil || read.err != nil {
		return err
	}
	return r.removals.checkRemoved(m, read)
}

// checkResponse checks a read that began when floor was the highest position seen.
func checkResponse(m *model, q query, floor uint64, named *uint64, summary string, err error) error {
	code := getCode(err)
	switch {
	case code == codeUnknown, code == "position_not_published" && q.At != nil && max(*q.At, q.From) > floor:
		return nil
	case code != codeOK:
		return fmt.Errorf("%s, after position %d was seen: %w", q, floor, err)
	}
	first, last := floor, m.getHeadPosition()
	if q.At != nil {
		first, last = *q.At, min(*q.At, last)
	} else if q.MinPosition != nil {
		first = *q.MinPosition
	}
	if named != nil {
		first, last = max(first, *named), min(last, *named)
	}
	if first > last {
		return fmt.Errorf("%s responded for position %s; position %d had been seen, and the final head is %d",
			q, formatJSON(named), floor, m.getHeadPosition())
	}
	candidates := []uint64{first}
	for _, written := range m.versions[string(q.Path)] {
		if first < written.Version && written.Version <= last {
			candidates = append(candidates, written.Version)
		}
	}
	if !slices.ContainsFunc(candidates, func(position uint64) bool { return summarizeResponse(m.respondToQuery(q, position)) == summary }) {
		return fmt.Errorf("%s returned %s, expected %s at position %d", q, summary, summarizeResponse(m.respondToQuery(q, first)), first)
	}
	return nil
}
