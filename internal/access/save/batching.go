package save

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// batchHint is the interval of a log server's flushes, as its last acknowledgement stated it.
type batchHint struct {
	interval time.Duration
	expiry   time.Time
	// relayedAt is the time of the last append that the server was to relay.
	relayedAt time.Time
}

// batchSender holds appends until just before their log server's next flush, for which they would wait there anyway. So those
// of one client share a packet, and the server wakes once for those of all clients. The saver's mutex guards it.
type batchSender struct {
	endpoint *transport.Endpoint
	hints    map[protocol.Address]batchHint
}

func (s *batchSender) observeMessage(from protocol.Address, message protocol.Message) {
	if acknowledgement, isAcknowledgement := message.(*protocol.Acknowledge); isAcknowledgement {
		interval := time.Duration(acknowledgement.BatchMilliseconds) * time.Millisecond
		s.hints[from] = batchHint{min(interval, round.MaxBatchInterval), time.Now().Add(round.Lease), s.hints[from].relayedAt}
	}
}

// Send implements protocol.Sender.
func (s *batchSender) Send(to protocol.Address, message protocol.Message) bool {
	var delay time.Duration
	if request, isAppend := message.(*protocol.Append); isAppend {
		delay = s.computeDelay(time.Now(), to, request.IsRelayed)
	}
	return s.endpoint.SendWithin(to, message, delay)
}

// computeDelay holds a relayed append only if it is likely to share its packet. It has two hops, and so two chances to miss the flush.
func (s *batchSender) computeDelay(now time.Time, to protocol.Address, isRelayed bool) time.Duration {
	hint, lead := s.hints[to], round.AppendLead
	isHeld := hint.interval > round.AppendLead && now.Before(hint.expiry)
	if isRelayed {
		isHeld, lead = isHeld && now.Sub(hint.relayedAt) < 2*hint.interval, 2*round.AppendLead
		hint.relayedAt = now
		s.hints[to] = hint
	}
	if !isHeld {
		return 0
	}
	return round.ComputeBatchDelay(time.Duration(now.UnixNano())+lead, hint.interval)
}
