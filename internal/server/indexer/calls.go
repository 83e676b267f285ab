package indexer

import (
	"context"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/follow"
	"github.com/civet-labs/cutlog/internal/server/indexer/slotcopy"
)

func (s *service) registerCalls(lifetime context.Context, reader *slotReader) {
	calls, history := s.environment.Calls, s.feedHost.history
	transport.HandleCall(calls, protocol.ReadFilesCall, auth.Reader, redirectIfNotHeld(reader, reader.readFiles))
	transport.HandleCall(calls, protocol.ReadTreeCall, auth.Reader, redirectIfNotHeld(reader, reader.readTree))
	transport.HandleCall(calls, protocol.ListDirectoriesCall, auth.Reader, redirectIfNotHeld(reader, reader.listDirectories))
	transport.HandleCall(calls, protocol.ReadDifferencesCall, auth.Reader, redirectIfNotHeld(reader, reader.readDifferences))
	transport.HandleCall(calls, protocol.SearchFilesCall, auth.Reader, redirectIfNotHeld(reader, s.search.searchFiles))
	transport.HandleCall(calls, protocol.ReadPositionsCall, auth.Node, redirectIfNotHeld(reader, reader.readPositions))
	transport.HandleCall(calls, protocol.ReadReceiptsCall, auth.Node, redirectIfNotHeld(reader, reader.readReceipts))
	transport.HandleCall(calls, protocol.ReadWinnersCall, auth.Node, redirectIfNotHeld(reader, reader.readWinners))
	transport.HandleCall(calls, protocol.WaitForTurnCall, auth.Writer, redirectIfNotHeld(reader, newTurnService(lifetime, reader).waitForTurn))
	transport.HandleCall(calls, protocol.ReadSlotChunkCall, auth.Node, slotcopy.NewServer(lifetime, s.store).ReadChunk)
	transport.HandleCall(calls, protocol.ReadCachedPartCall, auth.Node, reader.readCachedPart)
	transport.HandleCall(calls, protocol.VerifyContentCall, auth.Reader, s.verifier.verifyContent)
	transport.HandleCall(calls, protocol.ReadStateCall, auth.Reader, reader.readState)
	transport.HandleCall(calls, protocol.ListHistory, auth.Reader, history.ListHistory)
	follow.RegisterCalls(s.environment, history)
	transport.HandleCall(calls, protocol.FindChange, auth.Reader, s.feedHost.outcomes.FindChange)
	transport.HandleCall(calls, protocol.GetStatistics, auth.Reader,
		func(ctx context.Context, _ *protocol.Empty) (*protocol.Statistics, error) {
			return history.GetStatistics(ctx)
		})
}
