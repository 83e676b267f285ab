package save

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// fenceTimeout bounds one attempt of fenceLog. The next refusal starts another.
const fenceTimeout = 10 * time.Second

// fenceIfForbidden ends a log whose next record is outside the write prefixes, which change with a local proxy's token.
// The log would otherwise resend that record forever. It needs the mutex.
func (s *Saver) fenceIfForbidden(segment protocol.SegmentID) {
	log, record := s.machine.FindUnacknowledgedRecord(segment)
	var header change.Header
	if record == nil || change.ParseHeader(record.Header, record.Sequence, &header) != nil ||
		s.config.Dialer.GetPrincipal().Scope.CheckPaths(&header) == nil {
		return
	}
	if _, isRunning := s.fencedLogs.LoadOrStore(log, nil); !isRunning {
		go func(agent string, epoch uint64) {
			defer s.fencedLogs.Delete(log)
			s.fenceLog(agent, epoch)
		}(log.GetAgent(), log.GetEpoch())
	}
}

// fenceLog makes each change of epoch final: saved, because a replica had it from before, or Fenced.
func (s *Saver) fenceLog(agent string, epoch uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), fenceTimeout)
	defer cancel()
	if successor, err := s.OpenAfter(ctx, agent, epoch); err == nil {
		_ = successor.Close(ctx) // a log that is not released only costs its next writer a recovery
	}
}
