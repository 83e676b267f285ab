package sequencer

import (
	"context"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// Clients never take the service's mutex, where a Raft message would wait behind thousands of them. They take
// turns on a channel, and one goroutine serves them in batches, which also share Raft messages and flushes.

const (
	// maxTurnMessageCount is one connection's share of a batch.
	maxTurnMessageCount = 64
	// maxBatchMessageCount bounds the clients' work between two steps of consensus to about a millisecond.
	maxBatchMessageCount = 256
)

type clientTurn struct {
	from     protocol.Address
	messages []protocol.Message
}

func isRelayed(message protocol.Message) bool {
	_, isRequest := message.(*protocol.RelayRequest)
	return isRequest
}

// queueClientMessages blocks the client's connection until its messages are taken, which bounds their memory.
func (s *service) queueClientMessages(from protocol.Address, messages []protocol.Message) {
	for chunk := range slices.Chunk(slices.Clone(messages), maxTurnMessageCount) {
		select {
		case s.clientTurns <- clientTurn{from, chunk}:
		case <-s.clientsStopped:
			return
		}
	}
}

func (s *service) serveClients(ctx context.Context) {
	defer close(s.clientsStopped)
	for {
		select {
		case turn := <-s.clientTurns:
			s.stepMachine(func(now time.Duration) { s.stepClientBatch(now, turn) })
		case <-ctx.Done():
			return
		}
	}
}

// stepClientBatch handles turn, and the turns that are waiting behind it.
func (s *service) stepClientBatch(now time.Duration, turn clientTurn) {
	for messageCount := 0; ; {
		for _, message := range turn.messages {
			s.machine.Step(now, turn.from, message)
		}
		if messageCount += len(turn.messages); messageCount >= maxBatchMessageCount {
			return
		}
		select {
		case turn = <-s.clientTurns:
		default:
			return
		}
	}
}
