package transport

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// senderRecorder is a Handler that never blocks.
type senderRecorder chan protocol.Address

func (r senderRecorder) HandleMessages(from protocol.Address, _ []protocol.Message) { r <- from }
func (r senderRecorder) HandleDisconnect(protocol.Address)                          {}

func TestClientsWithBacklogsOfMessagesTakeTurns(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const clientCount, messageCount = 8, 1000
	recorder := make(senderRecorder, clientCount*messageCount)
	endpoint := newEndpoint(&Dialer{lifetime: t.Context()}, recorder)
	var clients sync.WaitGroup
	for index := range protocol.Address(clientCount) {
		inbound := &inboundStream{endpoint: endpoint, from: protocol.FirstClientAddress + index, isTrusted: true}
		inbound.principal.Access = auth.Reader
		clients.Go(func() {
			for range messageCount {
				assert.NoError(t, inbound.deliverMessages([]protocol.Message{&protocol.QueryOutcomes{}}))
			}
		})
	}
	clients.Wait()
	firstSenders := make([]protocol.Address, messageCount)
	for index := range firstSenders {
		firstSenders[index] = <-recorder
	}
	slices.Sort(firstSenders)
	require.Len(t, slices.Compact(firstSenders), clientCount)
}
