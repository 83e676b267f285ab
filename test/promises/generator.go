package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// components sort on both sides of '/', and need escaping in URLs and in JSON.
var components = []string{"a", "a", "a", "b", "a.b", "a0", "a b+%2F?", "\xff\xfe", "é"}

// generator makes the random choices of one goroutine.
type generator struct {
	*rand.Rand
	run *run
	// ownPuts holds the last sequence with which the goroutine put each path.
	ownPuts map[string]uint64
	// pathPrefix precedes each result of selectPath.
	pathPrefix string
}

func selectElement[T any](g *generator, elements ...T) T { return elements[g.IntN(len(elements))] }

func (g *generator) isOneIn(count int) bool { return g.IntN(count) == 0 }

func (g *generator) selectWait() string { return selectElement(g, "durable", "outcome") }

func (g *generator) sleepUpTo(limit time.Duration) {
	select {
	case <-time.After(time.Duration(g.Int64N(int64(limit)))):
	case <-g.run.ctx.Done():
	}
}

// selectPath favours a few directories, in which paths are prefixes of each other.
func (g *generator) selectPath() string {
	path := fmt.Sprint(g.pathPrefix, "d", g.IntN(1+g.IntN(12)))
	for range 1 + g.IntN(3) {
		path += "/" + selectElement(g, components...)
	}
	return path
}

func (g *generator) generateText(size int) []byte {
	text := make([]byte, 0, size+32)
	for len(text) < size {
		text = fmt.Appendf(text, "line%d %x\n", g.IntN(100), g.Uint32())
	}
	return text[:size]
}

// generateContent is never empty and has no NUL, because a kept mode may make it a symlink's target.
func (g *generator) generateContent() []byte {
	content := g.generateText(1 + g.IntN(selectElement(g, 20, 200, 900)))
	if g.isOneIn(4) {
		content[g.IntN(len(content))] = 0xfe
	}
	return content
}

func (g *generator) addRandomOperation(proposed *proposal, path string, sequence uint64, kinds ...string) {
	added := operation{Kind: selectElement(g, kinds...), BaseVersion: g.run.getVersionHint(path)}
	if base := g.ownPuts[path]; base != 0 && base < sequence && !g.isOneIn(3) {
		added.BaseVersion, added.BaseSequence = 0, base
	} else if sequence > 1 && g.isOneIn(30) {
		added.BaseVersion, added.BaseSequence = 0, 1+g.Uint64N(sequence-1)
	} else if g.isOneIn(30) {
		added.BaseVersion = g.Uint64N(g.run.recorder.getPosition() + 20)
	}
	var content []byte
	if delete(g.ownPuts, path); added.Kind == "put" {
		added.Mode, content, g.ownPuts[path] = selectElement(g, "", "", "", "file", "executable", "symlink"), g.generateContent(), sequence
		if added.Mode == "file" && g.isOneIn(4) {
			content = nil
		}
	}
	proposed.addOperation(added, path, content)
}

// generateProposal returns a change that is valid at sequence and at every later one.
func (g *generator) generateProposal(agent string, sequence uint64) *proposal {
	proposed := g.run.recorder.newProposal(agent)
	proposed.requiresPrevious = g.isOneIn(8)
	var paths []string
	for range selectElement(g, 1, 1, 1, 2, 2, 3, 6) {
		path := g.selectPath()
		switch choice := g.IntN(6); {
		case choice < 2:
			path = fmt.Sprintf("own/%s/%d", agent, g.IntN(3))
		case choice == 2 && len(paths) > 0 && strings.Count(paths[0], "/") < 3:
			path = paths[0] + "/a"
		case choice == 3 && len(paths) > 0 && strings.Count(paths[0], "/") > 1 && paths[0][0] == 'd':
			path = paths[0][:strings.LastIndexByte(paths[0], '/')]
		}
		if !slices.Contains(paths, path) {
			paths = append(paths, path)
			g.addRandomOperation(proposed, path, sequence, "put", "put", "put", "delete", "delete", "assert")
		}
	}
	return proposed
}

// selectPosition returns a published position or, rarely, one that may not be published yet.
func (g *generator) selectPosition() uint64 {
	last := g.run.recorder.getPosition()
	if g.isOneIn(10) {
		return last + 1 + g.Uint64N(50)
	}
	if position, isSelected := g.selectRemovalBoundary(); isSelected {
		return position
	}
	return selectElement(g, last, last-min(last, g.Uint64N(50)), g.Uint64N(last+1), g.Uint64N(last+1))
}

func (g *generator) generateQuery(kinds ...string) query {
	q := query{Kind: selectElement(g, kinds...), At: new(g.selectPosition())}
	if ancestors := listAncestors(g.selectPath()); q.Kind == "archive" || q.Kind == "search" || !g.isOneIn(8) {
		q.Prefix = []byte(selectElement(g, ancestors...))
	}
	switch q.Kind {
	case "head":
		q.Prefix = nil
	case "file":
		q.Prefix, q.Path = nil, []byte(g.selectPath())
	case "search":
		q.Text = fmt.Sprintf(selectElement(g, "line%d ", "e%d"), g.IntN(100))
	case "diff":
		q.From = g.selectPosition()
	case "history":
		*q.At = max(*q.At, 1)
		q.From = *q.At - min(*q.At, g.Uint64N(selectElement[uint64](g, 10, 300, 3000)))
		if g.run.follower != nil { // without a start, the history begins at the oldest retained position
			q.From = max(q.From, 1)
		}
		if g.isOneIn(3) {
			q.Prefix, q.Path = nil, []byte(g.selectPath())
		}
		if g.isOneIn(3) {
			q.Agent = selectElement(g, g.run.agents...)
		}
	}
	return q
}
