package replica

import (
	"cmp"
	"time"
)

// Limits bound a Replica's memory and the size of its messages. The zero value of a field selects
// its default. Every positive value is correct, so a simulation can reach each limit with little data.
type Limits struct {
	// PageSegments is the length of a page of the segment list.
	PageSegments int
	// ClosedSegments is the count of listed, closed segments in memory at which paging pauses.
	ClosedSegments int
	// QueryIDs bounds a QuerySegments, AnnouncedTails a PeerTails, and PullRanges a PullRecords.
	QueryIDs, AnnouncedTails, PullRanges int
	// DamageRanges bounds the ranges that one segment's damage adds to a pull.
	DamageRanges int
	// A response from the storage ends at the first record past ResponseBytes, counting recordOverhead.
	ResponseBytes int
	// ReportBytes keeps a report off the transport's bulk connection, unless one segment exceeds it.
	ReportBytes int
	// Resolvers fetch a header above ReportedHeaderBytes. In a report it would be sent ten times, and
	// the aggregator's message would delay the other agents' tails (journal/isolation.md).
	ReportedHeaderBytes int
	// UnflushedBytes bounds the records that wait for a flush, and BufferedBytes the reorder buffer: first for
	// small records, then for large ones. A record of any size is admitted while its class is below the limit.
	UnflushedBytes, BufferedBytes [sizeClassCount]int
	// BackfillBytesPerSecond bounds the pulls of records that no save or cut waits for.
	BackfillBytesPerSecond int
	// IdleQueries bounds the idle segments that are queried in a second.
	IdleQueries int
	// AbandonmentTimeout is how long an open segment has no record and no renewal before it is reported.
	// The default is four of a writer's renewal intervals.
	AbandonmentTimeout time.Duration
	// MinBatchInterval spaces the flushes of small records whatever the load.
	MinBatchInterval time.Duration
	// AlwaysOffersRelay offers to relay appends whatever the load.
	AlwaysOffersRelay bool
}

func (l *Limits) applyDefaults() {
	l.AbandonmentTimeout = cmp.Or(l.AbandonmentTimeout, time.Minute)
	for field, defaultValue := range map[*int]int{
		&l.PageSegments: 1024, &l.ClosedSegments: 8192, &l.IdleQueries: 4096, &l.BackfillBytesPerSecond: 64 << 20,
		&l.QueryIDs: 4096, &l.AnnouncedTails: 4096, &l.PullRanges: 1024, &l.DamageRanges: 64,
		&l.ResponseBytes: 4 << 20, &l.ReportBytes: 128 << 10, &l.ReportedHeaderBytes: 128 << 10,
		&l.UnflushedBytes[smallClass]: 64 << 20, &l.UnflushedBytes[largeClass]: 256 << 20,
		&l.BufferedBytes[smallClass]: 32 << 20, &l.BufferedBytes[largeClass]: 128 << 20,
	} {
		*field = cmp.Or(*field, defaultValue)
	}
}
