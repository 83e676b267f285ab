package replica

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

// Each flush starts a report, a cut and a Raft round, which cost far more than a record. So a replica
// spaces its flushes, which batches every later stage (journal/light-load.md, journal/aligned-batches.md).
//
// The interval is at most 1/writerPeriodDivisor of the mean time between two records
// of one writer, so that writers which wait for each save are hardly slowed down.
const writerPeriodDivisor = 4

// batcher holds small records back until their batch is due.
type batcher struct {
	config *Config
	held   []logstore.Entry
	// interval follows from the load, and minInterval from the size of the cluster.
	interval, minInterval time.Duration
	// releaseAt is the time of the held batch, or 0. minReleaseAt is minInterval after the one before.
	releaseAt, minReleaseAt time.Duration

	// recordCount and writerCount count since sampledAt.
	recordCount, writerCount int
	sampledAt                time.Duration
	// readCount counts, since sampledAt, the steps with an append that a relay could carry, here or at a peer that relayed it.
	// relayableBytes is the payload of those appends.
	readCount, relayableBytes int
	// hasReadAppend means that the current step is one of those.
	hasReadAppend bool
	offersRelay   bool
}

// countRecord precedes the update of s.usedAt.
func (b *batcher) countRecord(s *segment, payloadSize int) {
	if payloadSize <= protocol.MaxRelayedRecordBytes {
		b.relayableBytes += payloadSize
	}
	if b.recordCount++; s.usedAt <= b.sampledAt {
		b.writerCount++
	}
}

func (b *batcher) sampleLoad(now time.Duration) {
	elapsed := now - b.sampledAt
	if elapsed < loadSampleInterval {
		return
	}
	b.interval = 0
	// With under one record in an interval, waiting would batch nothing.
	if time.Duration(b.recordCount)*round.MaxBatchInterval >= elapsed {
		writerPeriod := elapsed * time.Duration(b.writerCount) / time.Duration(b.recordCount)
		b.interval = round.SelectBatchInterval(writerPeriod / writerPeriodDivisor)
	}
	minReadCount := startRelayReadCount
	if b.offersRelay {
		minReadCount = stopRelayReadCount
	}
	netReadCount := b.readCount - b.relayableBytes/protocol.MaxRelayedRecordBytes
	// A relay's hop needs the time that a record would wait for its flush anyway.
	b.offersRelay = b.interval > round.AppendLead && time.Duration(netReadCount)*b.interval >= time.Duration(minReadCount)*elapsed
	b.recordCount, b.writerCount, b.readCount, b.relayableBytes, b.sampledAt = 0, 0, 0, 0, now
}

func (b *batcher) releaseBatch(now time.Duration) {
	if b.hasReadAppend {
		b.readCount, b.hasReadAppend = b.readCount+1, false
	}
	if len(b.held) == 0 {
		return
	}
	if b.releaseAt == 0 {
		b.releaseAt = max(now, b.minReleaseAt)
		b.releaseAt += round.ComputeBatchDelay(b.config.ClockOffset+b.releaseAt, b.interval)
	}
	if now < b.releaseAt {
		return
	}
	for _, entry := range b.held {
		b.config.Storage.Append(entry)
	}
	clear(b.held)
	b.held, b.releaseAt, b.minReleaseAt = b.held[:0], 0, b.releaseAt+b.minInterval
}
