package follow

import (
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// The load is a moving average over about averagedPageCount pages.
	averagedPageCount = 8
	// lagPenalty moves followers from a gateway that lags to those that keep up, until these lag too.
	lagPenalty = 100 * protocol.StreamLoad
)

// loadMeter derives a node's protocol.FollowLoad from how often it sends each page. The stream's mutex guards it.
type loadMeter struct {
	// sendCount pages were sent since the last one arrived.
	sendCount   int
	averageLoad int
	// receiveLagTime is since when the window has been behind another gateway's, and sendLagTime since when no reader has reached its end.
	receiveLagTime, sendLagTime time.Time
}

// updateLagTime keeps the start of an uninterrupted lag in lagTime, and otherwise the zero time.
func updateLagTime(lagTime *time.Time, isLagging bool) {
	if !isLagging {
		*lagTime = time.Time{}
	} else if lagTime.IsZero() {
		*lagTime = time.Now()
	}
}

func exceedsLagTimeout(lagTime time.Time) bool {
	return !lagTime.IsZero() && time.Since(lagTime) >= lagTimeout
}

func (m *loadMeter) recordArrival() {
	m.averageLoad += (m.sendCount*protocol.StreamLoad - m.averageLoad) / averagedPageCount
	m.sendCount = 0
}

func (s *stream) recordSend(sent *page) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendCount++
	updateLagTime(&s.sendLagTime, sent.Through != s.end)
}

func (s *stream) getLoad() protocol.FollowLoad {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	load := protocol.FollowLoad(s.averageLoad)
	// If a node has only one or two readers, their lag is more likely their own.
	if exceedsLagTimeout(s.receiveLagTime) || exceedsLagTimeout(s.sendLagTime) && load.IsHigh() {
		load += lagPenalty
	}
	return load
}
