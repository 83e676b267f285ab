package promises

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/client"
)

const (
	fillerInterval   = 100 * time.Millisecond
	fillerPathCount  = 200
	fillerAgentCount = 4
)

// editor reads shared files at latest and saves small edits, so that their versions form delta chains.
// It has a client of its own, which is therefore told of no position that the editor does not know.
type editor struct {
	*generator
	agent  string
	driver recordedDriver
	opened session
	// seenPosition is the highest position that the client has returned.
	seenPosition uint64
}

// selectEditedPath returns a path in one of several directories, and so of several groups. Low numbers are contended.
func (g *generator) selectEditedPath() string {
	return fmt.Sprintf("edited/%d/file", g.IntN(1+g.IntN(8)))
}

func (e *editor) readFile(q query) (version uint64, content []byte, err error) {
	received, err := e.driver.runQuery(q)
	if err == nil && len(received.Entries) > 0 {
		version = received.Entries[0].Version
	}
	e.seenPosition = max(e.seenPosition, version)
	return version, received.content, err
}

func (e *editor) readLatestFile(path string) (version uint64, content []byte, err error) {
	return e.readFile(query{Kind: "file", Path: []byte(path), MinPosition: new(e.seenPosition)})
}

func (e *editor) editContent(content []byte) []byte {
	if len(content) == 0 {
		return e.generateText(4000 + e.IntN(60_000))
	} else if e.isOneIn(20) {
		return content
	}
	offset := e.IntN(len(content))
	return slices.Concat(content[:offset], e.generateText(e.IntN(1500)), content[min(offset+e.IntN(1500), len(content)):])
}

func (e *editor) runRound() {
	e.sleepUpTo(2 * saveInterval)
	if e.opened.NextSequence == 0 {
		e.opened, _ = e.driver.openAgent(e.agent) // NextSequence stays 0 after an error
		return
	}
	path := e.selectEditedPath()
	if e.isOneIn(4) { // the cached version is then older or newer than the one that a read needs
		_, _, _ = e.readFile(query{Kind: "file", Path: []byte(path), At: new(e.selectPosition())}) // recorded
	}
	version, content, err := e.readLatestFile(path)
	put := operation{Kind: "put", BaseVersion: version}
	for remainingCount := selectElement(e.generator, 1, 1, 1, 2, 8); remainingCount > 0 && err == nil; remainingCount-- {
		proposed := e.run.recorder.newProposal(e.agent)
		content = e.editContent(content)
		if target := e.selectEditedPath(); target != path && e.isOneIn(100) {
			targetVersion, _, _ := e.readLatestFile(target) // after an error the rename loses
			proposed.addOperation(operation{Kind: "put", BaseVersion: targetVersion}, target, content)
			proposed.addOperation(operation{Kind: "delete", BaseVersion: put.BaseVersion, BaseSequence: put.BaseSequence}, path, nil)
			path = target
		} else {
			proposed.addOperation(put, path, content)
		}
		if e.isOneIn(15) { // a loser whose delta has a live base
			proposed.addOperation(operation{Kind: "assert", BaseVersion: 1}, "edited/absent", nil)
		}
		var received receipt
		received, err = e.opened.save(e.opened.NextSequence, proposed, e.selectWait())
		proposed.contents, e.seenPosition = nil, max(e.seenPosition, received.Position)
		put = operation{Kind: "put", BaseSequence: e.opened.NextSequence}
		if e.opened.NextSequence++; err != nil {
			e.opened.NextSequence = 0
		}
	}
}

// newFillerWriter sends concurrent saves at consecutive sequences, each of which continues an earlier one.
func (g *generator) newFillerWriter(agent string, driver recordedDriver, saveCount int) func() {
	w := g.newGoWriter(agent, driver)
	return func() {
		g.sleepUpTo(2 * fillerInterval)
		if w.next == 0 {
			w.opened, _ = w.openSession() // NextSequence stays 0 after an error
			w.next = w.opened.NextSequence
			return
		}
		changes := make([]sentChange, saveCount)
		for index := range changes {
			proposed, pathIndex := g.run.recorder.newProposal(agent), w.next%fillerPathCount
			put := operation{Kind: "put", BaseSequence: w.next - min(w.next, fillerPathCount)}
			proposed.addOperation(put, fmt.Sprintf("%s/%d/%d", agent, pathIndex%50, pathIndex), g.generateContent())
			changes[index] = sentChange{w.next, w.opened.Epoch, proposed}
			w.next++
		}
		for _, result := range w.sendConcurrently(changes) {
			if result.proposed.contents = nil; result.code != codeOK {
				w.next = 0
			}
		}
	}
}

// readLatestOrDirectory lists a directory or reads at latest. seenPosition is the highest position that driver has returned.
func (g *generator) readLatestOrDirectory(driver recordedDriver, seenPosition *uint64) {
	g.sleepUpTo(2 * readInterval)
	q := g.generateQuery("directory", "directory", "directory", "file", "file", "head", "tree", "archive")
	if isEdited := g.isOneIn(4); isEdited && q.Kind == "file" {
		q.Path = []byte(g.selectEditedPath())
	} else if isEdited && q.Kind != "head" {
		q.Prefix = []byte("edited")
	}
	if g.isOneIn(2) {
		q.At, q.MinPosition = nil, new(*seenPosition)
	}
	if received, err := driver.runQuery(q); err == nil && received.position != nil {
		*seenPosition = max(*seenPosition, *received.position)
	}
}

// listReadTierSteps returns editors with caches from one file to all, and readers of directories and of latest.
func (r *run) listReadTierSteps() (steps []func()) {
	dial := func(config client.Config) recordedDriver {
		return r.recordDriver("go", r.dialGo(r.ctx, config, 3*time.Second))
	}
	configs := []client.Config{{CacheBytes: 100 << 10}, {CacheBytes: 1 << 20, Tunnel: true}, {CacheBytes: 64 << 20}, {DisableCache: true}}
	for index, config := range configs {
		e := &editor{generator: r.newGenerator(), agent: fmt.Sprint("large-editor-", index), driver: dial(config)}
		r.agents, steps = append(r.agents, e.agent), append(steps, e.runRound)
	}
	for _, config := range configs[1:3] {
		goReader, httpReader, driver, seenPosition := r.newGenerator(), r.newGenerator(), dial(config), new(uint64)
		steps = append(steps,
			func() { goReader.readLatestOrDirectory(driver, seenPosition) },
			func() {
				httpReader.readLatestOrDirectory(r.recordHTTP(httpReader.selectGateway()), new(r.recorder.getPosition()))
			},
		)
	}
	// These directories have 15 to 17 levels, and the first 16 have rows of their own.
	deepWriter, deepReader := r.newGenerator(), r.newGenerator()
	deepWriter.pathPrefix = strings.Repeat("level/", 14)
	deepReader.pathPrefix, r.agents = deepWriter.pathPrefix, append(r.agents, "deep")
	steps = append(steps, deepWriter.newHTTPWriter("deep").runRound, func() {
		deepReader.readLatestOrDirectory(r.recordHTTP(deepReader.selectGateway()), new(r.recorder.getPosition()))
	})
	for index := range min(*fillerRate, fillerAgentCount) {
		agent, saveCount := fmt.Sprint("filler-", index), *fillerRate/fillerAgentCount/int(time.Second/fillerInterval)
		r.agents, steps = append(r.agents, agent), append(steps, r.newGenerator().newFillerWriter(agent, dial(client.Config{}), saveCount))
	}
	return steps
}
