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
		s.hints[from] = batchHint{min(interval, round.MaxBatchInterval), time.Now().Add(round.Lease)}
	}
}

// Send implements protocol.Sender.
func (s *batchSender) Send(to protocol.Address, message protocol.Message) bool {
	var delay time.Duration
	if request, isAppend := message.(*protocol.Append); isAppend {
		lead := round.AppendLead
		if request.IsRelayed {
			lead *= 2 // it has two hops
		}
		if hint, now := s.hints[to], time.Now(); hint.interval > round.AppendLead && now.Before(hint.expiry) {
			delay = round.ComputeBatchDelay(time.Duration(now.UnixNano())+lead, hint.interval)
		}
	}
	return s.endpoint.SendWithin(to, message, delay)
}
