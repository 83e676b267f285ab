package writer

import "time"

const (
	minLagWindow = 2
	// A late record was in no queue if the whole cluster ordered fewer than minQueuedPositions while it waited.
	minQueuedPositions = 32
)

// lagWindow is the writer's backpressure. Sockets and log servers accept more than an overloaded cluster orders. So a log whose
// outcomes arrive late bounds the records that it has sent ahead of them, as TCP bounds the bytes in flight. The others wait
// here, where they cost the servers nothing. Outcomes that do not arrive at all restrict nothing (journal/write-admission.md).
type lagWindow struct {
	// size bounds admitted-published, unless it is 0.
	size uint64
	// The records through halvedThrough were admitted under an earlier window, so their delays say nothing about this one.
	halvedThrough uint64
	// position is that of the log's last outcome.
	position uint64
	// isLagFixed means that the last outcome was late without a queue, so a smaller window would only lower the throughput.
	isLagFixed bool
}

// observeLag takes the last published record, and the time from its admission to its outcome.
func (w *lagWindow) observeLag(records *recordQueue, record *entry, lag, target time.Duration) {
	w.position = record.outcome.Position
	w.isLagFixed = lag > target && w.position < record.admittedAtPosition+minQueuedPositions
	if wasQueued := lag > target && !w.isLagFixed; wasQueued && records.published > w.halvedThrough {
		w.halveSize(records)
	} else if !wasQueued && w.size != 0 {
		w.size++
	}
}

// observeAcknowledgement does not wait for an outcome that is late already: the log would send seconds of its load meanwhile.
func (w *lagWindow) observeAcknowledgement(records *recordQueue, lag, target time.Duration) {
	if lag > target && !w.isLagFixed && records.published >= w.halvedThrough {
		w.halveSize(records)
	}
}

func (w *lagWindow) halveSize(records *recordQueue) {
	w.size, w.halvedThrough = max((records.admitted-records.published)/2, minLagWindow), records.admitted
}

// admitRecords sends the records that the window allows. A log that is being released has a timeout to meet, and sends all.
func (l *Log) admitRecords(now time.Duration) {
	limit := l.records.getLast()
	if l.lagWindow.size != 0 && !l.releaseRequested {
		// A window that advanced by single records would give each its own messages at every node.
		limit = min(limit, (l.records.published+l.lagWindow.size)/minLagWindow*minLagWindow)
	}
	if limit <= l.records.admitted {
		return
	}
	for sequence := l.records.admitted + 1; sequence <= limit; sequence++ {
		record := l.records.getEntry(sequence)
		record.admittedAt, record.admittedAtPosition = now, l.lagWindow.position
	}
	wasDrained := l.records.admitted == l.records.durable
	if l.records.admitted = limit; l.phase == appending {
		if wasDrained {
			l.restartReplicationTimers(now)
		}
		l.replicator.sendToReplicas(now)
	}
}
