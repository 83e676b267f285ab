package promises

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

type nodeAction = func(*testcluster.Node)

type fault struct {
	name   string
	inject func()
}

func applyToNodes(nodes []*testcluster.Node, actions ...nodeAction) {
	for _, action := range actions {
		for _, node := range nodes {
			action(node)
		}
	}
}

// selectNodes favours the leader among the sequencers.
func (g *generator) selectNodes(role cluster.Role, count int) []*testcluster.Node {
	if role == cluster.Sequencer && count == 1 && !g.isOneIn(3) {
		return []*testcluster.Node{g.run.cluster.WaitForLeader()}
	}
	nodes := g.run.cluster.ListNodes(role)
	g.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	return nodes[:min(count, len(nodes))]
}

func (g *generator) selectAnyNodes() (selected []*testcluster.Node) {
	nodes := g.run.cluster.Nodes
	for _, index := range g.Perm(len(nodes))[:2+g.IntN(4)] {
		selected = append(selected, nodes[index])
	}
	return selected
}

func (g *generator) interruptNodes(nodes []*testcluster.Node, interrupt, restore nodeAction) {
	applyToNodes(nodes, interrupt)
	g.sleepUpTo(*maxOutage)
	applyToNodes(nodes, restore)
}

// killAtOnce pauses first, so that no node sees another one die.
func (g *generator) killAtOnce(nodes []*testcluster.Node) {
	applyToNodes(nodes, (*testcluster.Node).Pause)
	g.interruptNodes(nodes, (*testcluster.Node).Kill, (*testcluster.Node).Start)
}

// damageDisk stays within the guarantee: one disk at a time, in a healthy cluster.
// Another node of the role is paused while the damaged one returns.
func (g *generator) damageDisk(role cluster.Role, prepare func(*testcluster.Node) (damage func())) *testcluster.Node {
	g.run.cluster.WaitUntilHealthy()
	nodes := g.selectNodes(role, 2)
	damage := prepare(nodes[0])
	nodes[0].Kill()
	damage()
	nodes[1].Pause()
	nodes[0].Start()
	if g.isOneIn(2) { // interrupts the repair
		g.sleepUpTo(200 * time.Millisecond)
		applyToNodes(nodes[:1], (*testcluster.Node).Kill, (*testcluster.Node).Start)
	}
	g.sleepUpTo(*maxOutage)
	nodes[1].Resume()
	return nodes[0]
}

func (g *generator) replaceDisk(role cluster.Role, prepare func(*testcluster.Node) func()) {
	g.damageDisk(role, prepare)
	g.run.cluster.WaitUntilHealthy()
}

func (g *generator) corruptDisk(role cluster.Role, prepare func(*testcluster.Node) func()) {
	if damaged := g.damageDisk(role, prepare); role == cluster.Sequencer {
		g.sleepUpTo(2 * time.Second)
		g.run.superviseSequencer(damaged)
	}
	g.run.cluster.WaitUntilHealthy()
}

// superviseSequencer restarts a sequencer that has found damage, marked its directory and exited.
// Otherwise the node must serve, and is then wiped: damage that it has not found would make the next fault a double one.
func (r *run) superviseSequencer(damaged *testcluster.Node) {
	isMarked := func() bool {
		_, err := os.Stat(filepath.Join(damaged.DataDirectory, "raft", "DAMAGED"))
		return err == nil
	}
	waitUnlessMarked := func(check func() error) {
		testcluster.WaitUntil(r.t, func() error {
			if isMarked() {
				return nil
			}
			return check()
		})
	}
	if waitUnlessMarked(r.cluster.CheckHealth); !isMarked() {
		// Every quorum now needs the damaged node, and the indexers read the whole cut history again.
		peer := slices.DeleteFunc(r.cluster.ListNodes(cluster.Sequencer), func(node *testcluster.Node) bool { return node == damaged })[0]
		peer.Kill()
		r.rebuildIndexers()
		waitUnlessMarked(r.newProgressCheck())
		peer.Start()
	}
	if damaged.Kill(); !isMarked() {
		damaged.Wipe()
	}
	damaged.Start()
}

func (r *run) rebuildIndexers() {
	applyToNodes(r.cluster.ListNodes(cluster.Indexer), (*testcluster.Node).Kill, (*testcluster.Node).Wipe, (*testcluster.Node).Start)
}

func (g *generator) prepareRollback(node *testcluster.Node) func() {
	node.Kill()
	oldDisk := node.CopyDisk()
	node.Start()
	g.run.cluster.WaitUntilHealthy()
	g.run.waitForSaves()
	return func() {
		node.RestoreDisk(oldDisk)
		require.NoError(g.run.t, os.RemoveAll(oldDisk))
	}
}

// editFiles lets edit damage the written part of about half of a node's files.
func (g *generator) editFiles(edit func(data []byte, offset int) []byte) func(*testcluster.Node) func() {
	return func(node *testcluster.Node) func() {
		return func() {
			require.NoError(g.run.t, filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() || g.isOneIn(2) {
					return err
				}
				data, err := os.ReadFile(path)
				writtenBytes := len(bytes.TrimRight(data, "\x00"))
				if err != nil || writtenBytes == 0 {
					return err
				}
				offset := g.IntN(writtenBytes)
				g.run.t.Logf("damaging %s at offset %d of %d", path[len(g.run.cluster.Directory):], offset, writtenBytes)
				return os.WriteFile(path, edit(data, offset), 0o600)
			}))
		}
	}
}

func (g *generator) flipBit(data []byte, offset int) []byte {
	data[offset] ^= 1 << g.IntN(8)
	return data
}

func truncateData(data []byte, offset int) []byte { return data[:offset] }

func (g *generator) listFaults() []fault {
	pause, resume, start := (*testcluster.Node).Pause, (*testcluster.Node).Resume, (*testcluster.Node).Start
	faults := []fault{
		{"kill all nodes", func() { g.killAtOnce(g.run.cluster.Nodes) }},
		{"kill several nodes", func() { g.killAtOnce(g.selectAnyNodes()) }},
		{"pause several nodes", func() { g.interruptNodes(g.selectAnyNodes(), pause, resume) }},
		{"stop all nodes", func() { g.interruptNodes(g.run.cluster.Nodes, (*testcluster.Node).Stop, start) }},
		{"slow flushes", func() {
			g.run.cluster.WaitUntilHealthy()
			slowDown := func(node *testcluster.Node) { node.SetFlushLatency(400 * time.Millisecond) }
			slowed := append(g.selectNodes(cluster.LogServer, 2), g.selectNodes(cluster.Sequencer, 1)...)
			g.interruptNodes(slowed, slowDown, func(node *testcluster.Node) { node.SetFlushLatency(2 * time.Millisecond) })
		}},
		{"wipe all indexers, aggregators and gateways", func() {
			wiped := slices.Concat(g.run.cluster.ListNodes(cluster.Indexer), g.run.cluster.ListNodes(cluster.Aggregator),
				g.run.cluster.ListNodes(cluster.Gateway))
			applyToNodes(wiped, (*testcluster.Node).Kill, (*testcluster.Node).Wipe, start)
		}},
	}
	for _, role := range []cluster.Role{cluster.LogServer, cluster.Sequencer, cluster.Indexer, cluster.Aggregator, cluster.Gateway} {
		faults = append(faults,
			fault{"kill one " + string(role), func() { g.killAtOnce(g.selectNodes(role, 1)) }},
			fault{"pause one " + string(role), func() { g.interruptNodes(g.selectNodes(role, 1), pause, resume) }},
			fault{"stop one " + string(role), func() { g.interruptNodes(g.selectNodes(role, 1), (*testcluster.Node).Stop, start) }},
			fault{"kill two " + string(role), func() { g.killAtOnce(g.selectNodes(role, 2)) }},
			fault{"pause two " + string(role), func() { g.interruptNodes(g.selectNodes(role, 2), pause, resume) }},
		)
	}
	for _, role := range []cluster.Role{cluster.LogServer, cluster.Sequencer, cluster.Indexer} {
		faults = append(faults,
			fault{"wipe " + string(role), func() { g.replaceDisk(role, func(node *testcluster.Node) func() { return node.Wipe }) }},
			fault{"roll back " + string(role), func() { g.replaceDisk(role, g.prepareRollback) }},
			fault{"flip bits of " + string(role), func() { g.corruptDisk(role, g.editFiles(g.flipBit)) }},
			fault{"truncate files of " + string(role), func() { g.corruptDisk(role, g.editFiles(truncateData)) }},
		)
	}
	return g.shuffleFaults(faults)
}

// shuffleFaults returns those that match -faults, in random order.
func (g *generator) shuffleFaults(faults []fault) []fault {
	faults = slices.DeleteFunc(faults, func(listed fault) bool { return !regexp.MustCompile(*faultPattern).MatchString(listed.name) })
	g.Shuffle(len(faults), func(left, right int) { faults[left], faults[right] = faults[right], faults[left] })
	return faults
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)|panic serving`)

// reportCrashes finds the crashes that a later restart would hide.
func (r *run) reportCrashes() {
	for _, node := range r.cluster.Nodes {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(r.t, err)
		if match := crashPattern.FindIndex(log); match != nil {
			r.recorder.reportViolation("%s crashed: %.4000s", node.Name, log[match[0]:])
		}
	}
}

// injectFault then waits for saves to resume, so every fault hits a loaded cluster.
func (r *run) injectFault(injected fault) {
	r.t.Logf("%s %s, at position %d", time.Now().Format("15:04:05.000"), injected.name, r.recorder.getPosition())
	injected.inject()
	r.waitForSaves()
}
