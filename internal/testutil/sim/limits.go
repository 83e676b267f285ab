package sim

import (
	"cmp"
	"math"
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer/feed"
	"github.com/civet-labs/cutlog/internal/server/logserver/replica"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// limits holds the bounds on pages, batches and buffers. A seed shrinks some of them, so that
// a history of a few hundred changes passes each one. A zero selects the production default.
type limits struct {
	logServer          replica.Limits
	sequencer          controller.Limits
	ordering           ordering.Config
	retainedEntries    uint64
	writer             writer.Config
	feed               feed.Config
	recentOutcomeCount uint64
	feedMessageBytes   int
	// logGenerationLength also limits the agents of the recent outcomes.
	logGenerationLength int
	// These belong to the models of the runners, and are never 0.
	queuedWriteCount, lookupReceiptCount, recentFeedBytes, blockBytes int
	callTimeout                                                       time.Duration
}

func drawLimits(s *simulation) limits {
	shrinkRate := drawElement(s, []float64{0, 0.3, 0.6})
	draw := func(smallValues ...int) int {
		if !s.drawChance(shrinkRate) {
			return 0
		}
		return drawElement(s, smallValues)
	}
	drawn := limits{
		logServer: replica.Limits{
			PageSegments: draw(1, 2, 5), ClosedSegments: draw(2, 4, 8), QueryIDs: draw(1, 3), AnnouncedTails: draw(1, 3),
			PullRanges: draw(1, 3), DamageRanges: draw(1), ResponseBytes: draw(1, 1000),
			ReportBytes: draw(1, 500), ReportedHeaderBytes: draw(1, 100),
		},
		sequencer: controller.Limits{
			CutEntryCount: draw(1, 2), RecentEntryCount: draw(1, 20), MessageEntryCount: draw(1, 10), PageSegmentCount: draw(1, 3),
			ReplayedCuts: draw(1, 10), SweptPerTick: draw(1), AutomaticRecoveries: draw(1, 2), DeferredCount: draw(1),
		},
		ordering: ordering.Config{
			WindowPositions: drawElement(s, []uint64{0, 8}), HeaderBudgetBytes: drawElement(s, []int{0, 2000}),
			HeadersPerFetch: uint64(draw(1, 4)), TailsPerRequest: draw(1, 2),
		},
		retainedEntries: drawElement(s, []uint64{0, 4, 50}),
		recentFeedBytes: 8 << 10, blockBytes: math.MaxInt, callTimeout: 300 * time.Millisecond,
	}
	drawn.logServer.UnflushedBytes[0], drawn.logServer.BufferedBytes[0] = draw(2000, 10_000), draw(1, 2000)
	drawTimeout := func(milliseconds ...int) time.Duration {
		return time.Duration(draw(milliseconds...)) * time.Millisecond
	}
	drawn.writer = writer.Config{RenewalInterval: drawTimeout(50, 300), LagTarget: drawTimeout(1, 20), MaxDormantLogs: draw(1)}
	drawn.logServer.IdleQueries, drawn.logServer.MinBatchInterval = draw(1), drawTimeout(2, 8)
	drawn.logServer.AlwaysOffersRelay = s.drawChance(0.6)
	drawn.logServer.AbandonmentTimeout = drawTimeout(200, 1200)
	drawn.feed = feed.Config{MinCopyLag: uint64(draw(1, 10)), MaxLiveLag: uint64(draw(0, 3, 20))}
	drawn.recentOutcomeCount = uint64(draw(0, 1, 8))
	drawn.sequencer.IdleLogCount, drawn.sequencer.EvictedLogCount = drawElement(s, []int{0, 1, 1, 3}), draw(1)
	drawn.sequencer.ArchivedLogCount = draw(1, 3)
	drawn.logGenerationLength = drawElement(s, []int{0, 1, 1, 2})
	drawn.queuedWriteCount, drawn.lookupReceiptCount = cmp.Or(draw(1, 4), 256), cmp.Or(draw(2), protocol.MaxReceiptsPerCursor)
	return drawn
}

func (p *process) newWriterConfig() writer.Config {
	config := p.simulation.scenario.limits.writer
	config.Sender, config.Views, config.Random = p, p.views, p.simulation.newRandom()
	config.UsesRelays = p.role == clientRole
	return config
}
