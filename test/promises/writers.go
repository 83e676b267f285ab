package promises

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

const saveInterval = 40 * time.Millisecond

type sentChange struct {
	sequence, epoch uint64
	proposed        *proposal
}

// explicitWriter saves at explicit sequences, in all the ways that a retrying client might.
type explicitWriter struct {
	*generator
	agent string
	// openSession and selectSession choose a driver for each request.
	openSession   func() (session, error)
	selectSession func(opened session) session
	opened        session
	// next is 0 if the agent must be opened.
	next uint64
	// unsettled holds the changes from next on that have no definite response.
	unsettled []*proposal
	recent    []sentChange
}

// newHTTPWriter sends each request to a random gateway, with random timeouts.
func (g *generator) newHTTPWriter(agent string, openers ...recordedDriver) *explicitWriter {
	return &explicitWriter{
		generator: g, agent: agent,
		openSession: func() (session, error) {
			return selectElement(g, append(slices.Clone(openers), g.run.recordHTTP(g.selectGateway()))...).openAgent(agent)
		},
		selectSession: func(opened session) session {
			gateway := g.selectGateway()
			return g.run.recordHTTP(gateway).wrapSession(gateway.joinEpoch(opened.Epoch))
		},
	}
}

func (g *generator) newGoWriter(agent string, driver recordedDriver) *explicitWriter {
	return &explicitWriter{
		generator: g, agent: agent, openSession: func() (session, error) { return driver.openAgent(agent) },
		selectSession: func(opened session) session { return opened },
	}
}

type saveResult struct {
	sentChange
	code string
}

// sendConcurrently sends the changes at once, each after a random delay.
func (w *explicitWriter) sendConcurrently(changes []sentChange) []saveResult {
	results := make([]saveResult, len(changes))
	var group sync.WaitGroup
	for index, sent := range changes {
		opened := w.opened
		opened.Epoch = sent.epoch
		target, wait, delay := w.selectSession(opened), w.selectWait(), time.Duration(w.IntN(3)*w.IntN(2000))*time.Microsecond
		group.Go(func() {
			time.Sleep(delay)
			_, err := target.save(sent.sequence, sent.proposed, wait)
			results[index] = saveResult{sent, getCode(err)}
		})
	}
	group.Wait()
	return results
}

// planRound returns new changes, with duplicates, rivals, old retries and gaps among them.
func (w *explicitWriter) planRound() (changes []sentChange) {
	epoch := w.opened.Epoch
	for count := selectElement(w.generator, 1, 1, 2, 5); len(w.unsettled) < count; {
		w.unsettled = append(w.unsettled, w.generateProposal(w.agent, w.next+uint64(len(w.unsettled))))
	}
	for index, proposed := range w.unsettled {
		sequence := w.next + uint64(index)
		for range selectElement(w.generator, 1, 1, 1, 3) {
			changes = append(changes, sentChange{sequence, epoch, proposed})
		}
		if w.isOneIn(8) {
			changes = append(changes, sentChange{sequence, epoch, w.generateProposal(w.agent, sequence)})
		}
	}
	if len(w.recent) > 0 && w.isOneIn(3) {
		old := selectElement(w.generator, w.recent[len(w.recent)-1], selectElement(w.generator, w.recent...))
		old.epoch = selectElement(w.generator, old.epoch, epoch)
		if w.isOneIn(3) {
			old.proposed = w.generateProposal(w.agent, old.sequence)
		}
		changes = append(changes, old)
	}
	if w.isOneIn(100) {
		ahead := w.next + uint64(len(w.unsettled)) + 1
		changes = append(changes, sentChange{ahead, epoch, w.generateProposal(w.agent, ahead)})
	}
	return changes
}

func (w *explicitWriter) runRound() {
	w.sleepUpTo(2 * saveInterval)
	if w.next == 0 || w.isOneIn(40) {
		// Changes are sent again under the new epoch, if their sequence is still free.
		if opened, err := w.openSession(); err == nil {
			w.opened = opened
			w.advanceTo(opened.NextSequence)
		}
		return
	}
	isFenced := false
	for _, result := range w.sendConcurrently(w.planRound()) {
		if result.code == codeOK || result.code == "sequence_reused" || result.code == "sequence_expired" {
			w.advanceTo(result.sequence + 1)
		}
		if result.code == codeOK {
			w.recent = append(w.recent[max(len(w.recent)-200, 0):], result.sentChange)
		}
		isFenced = isFenced || result.code == "fenced"
	}
	if isFenced {
		w.next, w.unsettled = 0, nil
		w.sleepUpTo(4 * saveInterval)
	}
}

func (w *explicitWriter) advanceTo(next uint64) {
	if next > w.next {
		w.unsettled, w.next = w.unsettled[min(next-w.next, uint64(len(w.unsettled))):], next
	}
}

// newImplicitWriter lets the client choose the sequences, and moves on after an unknown response.
func (g *generator) newImplicitWriter(agent string, driver recordedDriver) func() {
	var opened session
	return func() {
		g.sleepUpTo(saveInterval)
		if opened.NextSequence == 0 || g.isOneIn(100) {
			opened, _ = driver.openAgent(agent) // NextSequence stays 0 after an error
			return
		}
		received, err := opened.save(0, g.generateProposal(agent, opened.NextSequence), g.selectWait())
		opened.NextSequence = max(opened.NextSequence, received.Sequence+1)
		if code := getCode(err); code == "fenced" || code == "agent_suspended" {
			opened.NextSequence = 0
			g.sleepUpTo(4 * saveInterval)
		}
	}
}

func (g *generator) saveThroughCLI(agent string, cli cliDriver) {
	proposed := g.run.recorder.newProposal(agent)
	g.addRandomOperation(proposed, g.selectPath(), 0, "put", "put", "delete")
	_, _ = g.run.recordDriver("cli", cli).wrapSession(session{save: cli.saveOperation}).save(0, proposed, g.selectWait()) // recorded
}

// newLargeFileWriter edits one large file, so that its versions form delta chains.
// Some edits lose on purpose, and some sessions change the gateway.
func (g *generator) newLargeFileWriter(agent string, selectDriver func() recordedDriver) func() {
	var opened session
	path, content := "large/"+agent, g.generateText(20_000+g.IntN(100_000))
	return func() {
		g.sleepUpTo(4 * saveInterval)
		if opened.NextSequence == 0 {
			opened, _ = selectDriver().openAgent(agent) // NextSequence stays 0 after an error
			return
		}
		offset := g.IntN(len(content))
		content = slices.Concat(content[:offset], g.generateText(g.IntN(300)), content[min(offset+g.IntN(300), len(content)):])
		proposed := g.run.recorder.newProposal(agent)
		proposed.addOperation(operation{Kind: "put", BaseVersion: g.run.getVersionHint(path) + uint64(g.IntN(10)/9)}, path, content)
		_, err := opened.save(opened.NextSequence, proposed, g.selectWait())
		if opened.NextSequence++; err != nil || g.isOneIn(50) {
			opened.NextSequence = 0
		}
		proposed.contents = nil
	}
}

// newTagWriter moves and deletes one tag, and reads it back through any gateway.
func (g *generator) newTagWriter() func() {
	tagIndex := 0
	return func() {
		g.sleepUpTo(4 * saveInterval)
		name, position := fmt.Sprint("tag/", tagIndex), g.Uint64N(g.run.recorder.getPosition()+1)
		method, expectedCode := "PUT", codeOK
		var state head
		g.run.recorder.runLocked(func() { g.run.recorder.removals.taggedPositions[position] = true })
		err := g.selectGateway().callJSON(method, "/v1/tags/"+name, nil, fmt.Appendf(nil, `{"position":%d}`, position), &struct{}{})
		if getCode(err) == "position_expired" {
			refusal := readRecord{endTime: time.Now(), query: query{Kind: "tag", At: &position}, err: err}
			g.run.recordHTTP(g.run.gateways[0]).recordCheck("tag", err, 0, func(m *model) error { return g.run.recorder.checkRead(m, refusal) })
			return
		}
		if err == nil && g.isOneIn(3) {
			method, expectedCode = "DELETE", "not_found"
			err = g.selectGateway().callJSON(method, "/v1/tags/"+name, nil, nil, &struct{}{})
		}
		if getCode(err) == codeUnknown {
			tagIndex++ // the write may take effect at any later time
			return
		}
		readError := g.selectGateway().callJSON("GET", "/v1/head", map[string][]string{"at": {name}}, nil, &state)
		g.run.recordHTTP(g.run.gateways[0]).recordCheck("tag", readError, 0, func(m *model) error {
			if code := getCode(readError); err != nil || code != codeUnknown && code != expectedCode ||
				code == codeOK && state != (head{position, m.lines[position].hashes}) {
				return fmt.Errorf("%s of %s at position %d returned %s, and the next read returned %v, %s",
					method, name, position, fmt.Sprint(err), state, fmt.Sprint(readError))
			}
			return nil
		})
	}
}
