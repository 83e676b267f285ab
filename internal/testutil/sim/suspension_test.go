package sim

import (
	"flag"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/sequencing"
)

var suspensionSeedCount = flag.Uint64("suspension-seeds", 60, "the number of seeds of TestSuspension")

const suspensionsFile = sequencerDirectory + "state/suspensions.go"

var suspensionMutations = []mutation{
	{"suspension: the writers keep their segments", suspensionsFile, "added.IsSuspended && log.Owner != 0", "false && log.Owner != 0"},
	{"suspension: only the leader refuses", suspensionsFile, "isRefused = s.Suspensions.IsSuspended(request.Agent)", ""},
	{"suspension: a restart forgets it", suspensionsFile, "s.writeRow(store, []byte{prefixSuspensions}, &s.Suspensions)", ""},
	{"suspension: it ends before the last cut", suspensionsFile, "live.AgentLog.Owner == 0 &&", "live.AgentLog.Owner == 0 && !live.Closed &&"},
	{"suspension: the epoch continues", suspensionsFile, "log.Epoch+1,", "log.Epoch,"},
	{"suspension: the epoch continues", "access/save/coordinator/lookup.go",
		"if l.seeksOwner && log", "if l.seeksOwner && !log.IsSuspended && log"},
}

// suspender is an operator who suspends a pattern, waits for the last position, and resumes the pattern.
type suspender struct {
	*simulation
	isBusy        bool
	finishedCount int
}

func (o *suspender) suspendAgents(*simulation) func() {
	if o.isBusy {
		return nil
	}
	o.isBusy, o.hasSuspensions = true, true
	pattern := drawElement(o.simulation, []agents.Pattern{"*", "*", "*-0", "caller-*", "agent-[01]"})
	o.commitRule((*sequencing.Machine).SuspendAgents, pattern, func() { o.waitForLastPosition(pattern) })
	return nil
}

func (o *suspender) commitRule(method membershipMethod, pattern agents.Pattern, next func()) {
	isCommitted := false
	o.repeatCommand(func(m *sequencing.Machine, request *protocol.ControlRequest, done func(error)) {
		method(m, request, func(err error) {
			isCommitted = isCommitted || err == nil
			done(err)
		})
	}, &protocol.ControlRequest{Name: string(pattern)}, func() bool { return isCommitted }, next)
}

// waitForLastPosition then holds the suspension for a while, and checks the positions that were committed meanwhile.
func (o *suspender) waitForLastPosition(pattern agents.Pattern) {
	o.readFinishedState(pattern, func(first uint64) {
		o.scheduleDisturbance(o.drawDuration(50*time.Millisecond, 3*time.Second), func() {
			o.readFinishedState(pattern, func(last uint64) {
				o.checkPositions(pattern, first, last)
				o.commitRule((*sequencing.Machine).ResumeAgents, pattern, func() { o.isBusy = false })
			})
		})
	})
}

func (o *suspender) readFinishedState(pattern agents.Pattern, next func(position uint64)) {
	var finished *protocol.Suspensions
	o.repeatCommand(func(m *sequencing.Machine, request *protocol.ControlRequest, _ func(error)) {
		m.GetSuspensions(request, func(state *protocol.Suspensions, err error) {
			if err == nil && state.UnfinishedAgent == "" && finished == nil {
				finished = state
			}
		})
	}, &protocol.ControlRequest{Name: string(pattern)}, func() bool { return finished != nil }, func() { next(finished.Position) })
}

func (o *suspender) checkPositions(pattern agents.Pattern, first, last uint64) {
	if o.observer.getHead() < last {
		o.scheduleDisturbance(100*time.Millisecond, func() { o.checkPositions(pattern, first, last) })
		return
	}
	o.finishedCount++
	for _, published := range o.observer.saves {
		if first < published.position && published.position <= last && pattern.Matches(published.agent) {
			o.fail("%s has position %d, but the suspension of %s was finished at position %d", published, published.position, pattern, first)
		}
	}
}

func TestSuspension(t *testing.T) {
	var finishedCount atomic.Int64
	run := func(seed uint64, trace io.Writer) error {
		_, err := runSeed(seed, trace, func(s *simulation) {
			operator := &suspender{simulation: s}
			s.scenario = drawScenario(s)
			for range 1 + len(s.scenario.faults)/2 {
				s.scenario.faults = append(s.scenario.faults, operator.suspendAgents)
			}
			s.runFaultPhases()
			finishedCount.Add(int64(operator.finishedCount))
		})
		return err
	}
	if *tracedSeed != 0 {
		require.NoError(t, run(*tracedSeed, os.Stdout))
		return
	}
	runSeeds(t, *suspensionSeedCount, 800, func(seed uint64) error { return run(seed, nil) })
	t.Logf("%d suspensions were checked", finishedCount.Load())
	require.Greater(t, finishedCount.Load(), int64(*suspensionSeedCount/2))
}
