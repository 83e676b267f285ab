package controller

import (
	"cmp"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	// maxCutEntryCount keeps a cut below about 256 KiB.
	maxCutEntryCount = 16384
	// maxRecentEntryCount bounds the cuts in memory; older ones are read from disk.
	maxRecentEntryCount = 1 << 17
	// MaxMessageEntryCount bounds a Cuts message to about 100 KiB, or one cut.
	MaxMessageEntryCount = 8192
	// A segment's state takes at most about 200 bytes.
	maxPageSegmentCount = 2048
	// maxSweptPerTick also limits the rate of automatic recoveries.
	maxSweptPerTick = 256
	// maxAutomaticRecoveries bounds the recoveries that the sweep has under way.
	maxAutomaticRecoveries = 1024
	maxDeferredCount       = 4096
	// maxTrimPositionPageCount bounds a Floors message to about 100 KiB.
	maxTrimPositionPageCount = 6144
	// maxRetainedCuts covered cuts, and as many segments, stay while there is space, so that a resolver that was down
	// for minutes needs no checkpoint. More would only lengthen the Raft snapshot that an emptied sequencer waits for.
	maxRetainedCuts = 1 << 16
	// maxTrimmedRowCount segments take about a millisecond to delete.
	maxTrimmedRowCount = 1024
	// maxIdleLogCount logs without a live segment stay in memory, and are part of every checkpoint.
	maxIdleLogCount = 4096
	// maxEvictedLogCount logs take about 0.3 ms to evict.
	maxEvictedLogCount = 128
	// maxArchivedLogCount evicted logs make a file of about 8 MiB.
	maxArchivedLogCount = 1 << 18
	// maxConcurrentMoves shards, and as many groups, are copied to spares at a time.
	maxConcurrentMoves = 4
	// DefaultCheckpointInterval separates the starts of two attempts. The loss of the whole cluster
	// loses at most the saves of one interval and one attempt, so an attempt has 30 s before that reaches a minute.
	DefaultCheckpointInterval = 20 * time.Second
	// defaultRestorePointInterval separates the hourly restore points. Their lifetimes, the grace period and the scrub scale with it.
	defaultRestorePointInterval = time.Hour
)

// maxRereadBytes take about 15 s to read (journal/bugs/removals-reread-the-archive.md).
const maxRereadBytes = 16 << 30

// Limits bound a sequencer's memory, messages and work per tick. The zero value of a field selects the constant
// of that name. Every positive value is correct, so a simulation can reach each limit with little data.
type Limits struct {
	CutEntryCount, RecentEntryCount, MessageEntryCount   int
	PageSegmentCount, ReplayedCuts                       int
	SweptPerTick, AutomaticRecoveries, DeferredCount     int
	TrimPositionPageCount, TrimmedRowCount, RetainedCuts int
	IdleLogCount, EvictedLogCount, ArchivedLogCount      int
	ConcurrentMoves                                      int
	// LogCount limits the agent names of a history.
	LogCount int
	// RereadBytes is the size of the largest archive that every removal of a node reads again.
	RereadBytes uint64
	// JobTimeout is how long an upload runs without progress before another node gets it too.
	CheckpointInterval, JobTimeout, RestorePointInterval time.Duration
}

// ApplyDefaults replaces each zero field.
func (l *Limits) ApplyDefaults() {
	*l = Limits{
		CutEntryCount:         cmp.Or(l.CutEntryCount, maxCutEntryCount),
		RecentEntryCount:      cmp.Or(l.RecentEntryCount, maxRecentEntryCount),
		MessageEntryCount:     cmp.Or(l.MessageEntryCount, MaxMessageEntryCount),
		PageSegmentCount:      cmp.Or(l.PageSegmentCount, maxPageSegmentCount),
		ReplayedCuts:          cmp.Or(l.ReplayedCuts, state.MaxReplayedCuts),
		IdleLogCount:          cmp.Or(l.IdleLogCount, maxIdleLogCount),
		EvictedLogCount:       cmp.Or(l.EvictedLogCount, maxEvictedLogCount),
		ArchivedLogCount:      cmp.Or(l.ArchivedLogCount, maxArchivedLogCount),
		LogCount:              cmp.Or(l.LogCount, protocol.MaxLogCount),
		ConcurrentMoves:       cmp.Or(l.ConcurrentMoves, maxConcurrentMoves),
		SweptPerTick:          cmp.Or(l.SweptPerTick, maxSweptPerTick),
		AutomaticRecoveries:   cmp.Or(l.AutomaticRecoveries, maxAutomaticRecoveries),
		DeferredCount:         cmp.Or(l.DeferredCount, maxDeferredCount),
		TrimPositionPageCount: cmp.Or(l.TrimPositionPageCount, maxTrimPositionPageCount),
		TrimmedRowCount:       cmp.Or(l.TrimmedRowCount, maxTrimmedRowCount),
		RetainedCuts:          cmp.Or(l.RetainedCuts, maxRetainedCuts),
		CheckpointInterval:    cmp.Or(l.CheckpointInterval, DefaultCheckpointInterval),
		RestorePointInterval:  cmp.Or(l.RestorePointInterval, defaultRestorePointInterval),
		RereadBytes:           cmp.Or(l.RereadBytes, maxRereadBytes),
		JobTimeout:            cmp.Or(l.JobTimeout, DefaultCheckpointInterval),
	}
}
