package segments

import (
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	// maxWaitingLookupCount requests wait for the disk. Their senders repeat the others.
	maxWaitingLookupCount = 1 << 16
	// maxLookupBatchLength requests are served in one step of the machine.
	maxLookupBatchLength = 128
)

// foundLog is an agent's log, which is nil if it has none.
type foundLog struct {
	*state.Log
	// lookup is nil if the log is resident. A command for the agent carries it.
	lookup *state.LogLookup
}

type waitingLookup struct {
	agent  string
	serve  func(foundLog)
	result *state.LogLookup
}

// logFinder reads the logs that are not resident in the background, one batch at a time.
type logFinder struct {
	waiting   []waitingLookup
	isReading bool
}

// findLog calls serve at once if the log is resident, and otherwise later or, under overload, never.
func (f *logFinder) findLog(env *controller.Environment, agent string, serve func(foundLog)) {
	if log, isKnown := env.State.FindLog(agent, nil); isKnown {
		serve(foundLog{Log: log})
	} else if len(f.waiting) < maxWaitingLookupCount {
		f.waiting = append(f.waiting, waitingLookup{agent: agent, serve: serve})
		f.startRead(env)
	}
}

func (f *logFinder) startRead(env *controller.Environment) {
	if f.isReading || len(f.waiting) == 0 {
		return
	}
	count := min(len(f.waiting), maxLookupBatchLength)
	batch := f.waiting[:count:count]
	f.waiting, f.isReading = f.waiting[count:], true
	read := func() (err error) {
		for index := 0; index < len(batch) && err == nil; index++ {
			batch[index].result, err = state.LookUpLog(env.Storage, batch[index].agent)
		}
		return err
	}
	finish := func() {
		for _, finished := range batch {
			finished.finish(env)
		}
		f.isReading = false
		f.startRead(env)
	}
	if !env.ReadInBackground(read, finish) {
		f.waiting, f.isReading = nil, false
	}
}

// finish repeats a lookup that an eviction has made invalid. Its blocks are cached now, and evictions could outpace a slow disk for ever.
func (w *waitingLookup) finish(env *controller.Environment) {
	log, isKnown := env.State.FindLog(w.agent, w.result)
	if !isKnown {
		var err error
		if w.result, err = state.LookUpLog(env.Storage, w.agent); err != nil {
			return // the storage has failed, or the sender's retry meets the error in the background
		}
		log, isKnown = env.State.FindLog(w.agent, w.result)
	}
	if isKnown {
		w.serve(foundLog{log, w.result})
	}
}

// logEvictor keeps the number of idle logs in memory near Limits.IdleLogCount.
type logEvictor struct {
	*controller.Term
	isProposed bool
}

func (e *logEvictor) proposeEviction() {
	if e.isProposed {
		return
	}
	if agents := e.State.SelectEvictions(e.Limits.IdleLogCount, e.Limits.EvictedLogCount); agents != nil {
		e.isProposed = e.Propose(&state.Command{Kind: state.CommandEvictLogs, Agents: agents}, func(error) { e.isProposed = false }) == nil
	}
}
