package sim

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/sequencing"
)

var copySeedCount = flag.Uint64("copy-seeds", 40, "the number of seeds of TestArchiveLossDuringRepairs")

// copyMutations each permit one deletion while the archive lacks the data.
var copyMutations = []mutation{
	{"an emptied archive is no damage", sequencerDirectory + "checkpoints/archive_loss.go", "a.State.Committed.Number == 0 ||", "true ||"},
	{"a failed rebuild ends the hold", sequencerDirectory + "checkpoints/scrubber.go",
		"a.State.Damage.IsPermanent && a.State.Damage.Description == damage.Description", "isDamaged && a.rebuilder.hasFailed()"},
	{"a failed rebuild ends the hold", sequencerDirectory + "checkpoints/scrubber.go", "!known.IsCopyPending &&", "false &&"},
	{"a failed rebuild ends the hold", sequencerDirectory + "checkpoints/rebuilder.go", "a.nextAttempt = 0", "a.scrubber.requestCheck()"},
	{"a node ignores the hold", "server/archive/tracker.go", "if update.HoldsTrimming {", "if false {"},
	{"a drain ignores the archive", sequencerDirectory + "reconcile/drain.go",
		"return cmp.Or(d.guard.getRemovalWait(node.ID), wait)", "return wait"},
	{"a drain ignores the hold", sequencerDirectory + "reconcile/copy_guard.go", "case g.State.Damage.HoldsTrimming():", "case false:"},
	{"a drain reads no object", sequencerDirectory + "reconcile/copy_guard.go", "planned.removedNode != 0 || ", ""},
}

// The archive loses data for good while every log server has it. Whatever repairs and operators then do, no deletion may remove
// the last readable copy of a record, and a rebuild must succeed in the end.
func TestArchiveLossDuringRepairs(t *testing.T) {
	if *tracedSeed != 0 {
		require.NoError(t, runWithArchiveLoss(*tracedSeed, os.Stdout, false))
		return
	}
	runSeeds(t, *copySeedCount, 800, func(seed uint64) error { return runWithArchiveLoss(seed, nil, false) })
}

var outageMutations = []mutation{
	{"an outage sets no hold", sequencerDirectory + "checkpoints/claim_monitor.go", "m.proposeOutage(true)", "_ = m"},
	{"a node ignores an outage", "server/archive/tracker.go", " || t.outage.Load().HoldsTrimming()", ""},
}

// This is TestArchiveLossDuringRepairs with an outage that hides the loss while the disks fill.
func TestArchiveLossDuringAnOutage(t *testing.T) {
	if *tracedSeed != 0 {
		require.NoError(t, runWithArchiveLoss(*tracedSeed, os.Stdout, true))
		return
	}
	runSeeds(t, *copySeedCount/4, 200, func(seed uint64) error { return runWithArchiveLoss(seed, nil, true) })
}

func runWithArchiveLoss(seed uint64, trace io.Writer, hasOutage bool) error {
	_, err := runSeed(seed, trace, func(s *simulation) {
		s.scenario = newScriptedScenario(clusterfile.Counts{
			LogServers: drawElement(s, []int{3, 6}), SpareLogServers: drawElement(s, []int{0, 1, 3}),
			Sequencers: 3, Indexers: 2 + s.random.IntN(3), SpareIndexers: s.random.IntN(2), Resolvers: 2, Gateways: 1,
		})
		s.scenario.replaceAfter = time.Second
		s.scenario.archive = archiveScenario{url: "s3://simulation", maxLatency: s.drawDuration(time.Millisecond, 20*time.Millisecond)}
		s.scenario.limits.sequencer.CheckpointInterval = time.Second
		if s.failure = s.createCluster(); s.failure == nil {
			s.repairWithoutArchive(hasOutage)
		}
	})
	return err
}

func (s *simulation) repairWithoutArchive(hasOutage bool) {
	s.isHealed = true
	s.waitForCleanStatus()
	agents := []scriptedAgent{s.openScriptedAgent("first"), s.openScriptedAgent("second")}
	for range 8 {
		agent := drawElement(s, agents)
		agent.waitForOutcome(agent.submitSave())
	}
	s.startBackup()
	s.waitUntil("a backup", s.computeConvergenceTimeout(), s.checkArchiveCommands, s.checkNodes)
	if s.runUntil(s.now + 3*time.Second); s.failure != nil {
		return
	}
	// Failing uploads delay the rebuild, but also start a pass, which finds a corrupt object without a drain.
	if s.loseArchivedRows(); s.drawChance(0.6) {
		s.archive.corruptionRate = 1
	}
	s.watchLastCopies(slices.Clone(s.observer.history[:s.checkpoints.marked.Head.Position]))
	if hasOutage {
		s.archive.failureRate = 1
		agents[0].submitSave()
		s.runUntil(s.now + 10*time.Second)
		s.scenario.archive.trimRate = 1
		s.disturbCopies(agents[0])
		s.archive.failureRate, s.scenario.archive.trimRate = 0, 0 // the listing that ends the hold finds no corrupt object
		s.runUntil(s.now + time.Second)
	}
	for range 2 + s.random.IntN(5) {
		s.disturbCopies(agents[0])
	}
	s.archive.corruptionRate, s.scenario.archive.trimRate = 0, 0
	for _, poll := range []func(*sequencing.Machine, *protocol.ProgressRequest, func(*protocol.Progress, error)){
		(*sequencing.Machine).PollRebuild, (*sequencing.Machine).PollScrub,
	} {
		s.runPolls(poll, func(*protocol.Progress) {})
		s.waitUntil("the rebuild", s.computeConvergenceTimeout(), s.checkArchiveCommands)
	}
	s.waitUntil("an intact checkpoint, and the end of every drain", s.computeConvergenceTimeout(), func() error {
		if !s.isArchiveIntact() || len(s.newestView.Drains) > 0 {
			return errors.Join(fmt.Errorf("the drains are %v", s.newestView.Drains), s.checkProblems())
		}
		return nil
	})
}

// loseArchivedRows empties the archive, or loses or corrupts the objects that stand for the records' content.
func (s *simulation) loseArchivedRows() {
	keys, isCorrupt := slices.Collect(maps.Keys(s.archive.objects)), false
	if s.drawChance(0.7) {
		isOther := func(entry checkpoint.Entry) bool { return entry.Kind != checkpoint.RowLayer }
		entries := slices.Clone(s.checkpoints.entries[s.checkpoints.marked.Number])
		keys, isCorrupt = listKeys(slices.DeleteFunc(entries, isOther)), s.drawChance(0.6)
	}
	s.log("the archive loses %d objects for good (corrupt: %t)", len(keys), isCorrupt)
	for _, key := range keys {
		s.archive.losses[key], s.archive.hasLostObject = objectLoss{s.now, isCorrupt}, true
	}
}

func (s *simulation) isArchiveIntact() bool {
	return !slices.ContainsFunc(listKeys(s.checkpoints.entries[s.checkpoints.marked.Number]), func(key string) bool {
		_, isLost := s.archive.losses[key]
		return isLost
	})
}

// watchLastCopies requires, until the archive is intact, that a server of the view can read each of covered.
func (s *simulation) watchLastCopies(covered []publishedChange) {
	if s.isArchiveIntact() {
		return
	}
	for _, published := range covered {
		if !slices.ContainsFunc(s.newestView.ListShardServers(published.Shard), func(id cluster.NodeID) bool {
			_, err := s.getNode(id).storage.(logStorage).ReadRecord(published.Segment, published.Sequence)
			return err == nil
		}) {
			s.fail("the last copy of position %d is deleted, although the archive has lost it", published.Position)
			return
		}
	}
	s.schedule(5*time.Millisecond, func() { s.watchLastCopies(covered) })
}

func (s *simulation) disturbCopies(agent scriptedAgent) {
	members := drawElement(s, s.newestView.Shards).Members
	server := s.getNode(drawElement(s, members[:]))
	stopProcess := func(p *process) {
		// A spare would otherwise copy these few records before it learns that a checkpoint covers them.
		spares := filterProcesses(s.listMembers(), func(q *process) bool { return q.role == cluster.LogServer && q.getMember().Spare })
		restart, reconnect := crashProcesses(p), s.blockRoutes(spares, s.listNodes(cluster.LogServer), false)
		s.runUntil(s.now + s.drawDuration(time.Second, 8*time.Second))
		reconnect()
		s.runUntil(s.now + s.drawDuration(time.Millisecond, 4*time.Second))
		restart()
	}
	switch s.random.IntN(7) {
	case 0:
		stopProcess(server)
	case 1, 4: // only the first members have the records
		for _, id := range members {
			stopProcess(s.getNode(id))
			s.runUntil(s.now + 2*time.Second)
		}
	case 2:
		stopProcess(drawElement(s, []*process{s.findLeader(), s.getNode(drawElement(s, s.newestView.ListNodes(cluster.Indexer)))}))
	case 3:
		s.addSpareFor(server)
	default: // the disks fill, but only after the status has listed the loss
		agent.submitSave()
		s.runUntil(s.now + 5*time.Second)
		if text := fmt.Sprint(s.checkProblems()); strings.Contains(text, "the archive lacks") || strings.Contains(text, "the archive has lost") {
			s.runUntil(s.now + time.Second)
			s.scenario.archive.trimRate = 1
		}
	}
	s.runUntil(s.now + 3*time.Second)
}
