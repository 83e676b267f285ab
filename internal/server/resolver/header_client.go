package resolver

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	headerFetchTimeout  = 10 * time.Second
	headerRetryInterval = 2 * time.Second
)

// headerClient fetches headers from a chosen log server, for the comparisons of replicas. It is safe for concurrent use.
type headerClient struct {
	lifetime context.Context
	sender   protocol.Sender
	// responses maps the nonce of each fetch in flight to its channel.
	responses sync.Map
	// silentServers has the servers whose last fetch timed out, until a fetch gets its response in time.
	silentServers sync.Map
}

// fetchHeaders returns a prefix of each range that server holds, up to its byte limit.
func (c *headerClient) fetchHeaders(server cluster.NodeID, ranges []protocol.SegmentRange) (_ []protocol.HeaderRun, hasResponded bool) {
	request, response := &protocol.FetchHeaders{Nonce: rand.Uint64(), Ranges: slices.Clone(ranges)}, make(chan []protocol.HeaderRun, 1)
	c.responses.Store(request.Nonce, response)
	defer c.responses.Delete(request.Nonce)
	for range headerFetchTimeout / headerRetryInterval {
		c.sender.Send(protocol.AddressOf(server), request)
		select {
		case runs := <-response:
			return runs, true
		case <-time.After(headerRetryInterval):
			continue
		case <-c.lifetime.Done():
		}
		break
	}
	c.silentServers.Store(server, nil)
	return nil, false
}

func (c *headerClient) isSilent(server cluster.NodeID) bool {
	_, isSilent := c.silentServers.Load(server)
	return isSilent
}

// takeResponses returns the other messages. The ordering machine would take these for late responses to its own fetches.
func (c *headerClient) takeResponses(from cluster.NodeID, messages []protocol.Message) []protocol.Message {
	for index, message := range slices.Backward(messages) {
		if headers, isHeaders := message.(*protocol.Headers); isHeaders {
			if response, found := c.responses.LoadAndDelete(headers.Nonce); found {
				c.silentServers.Delete(from)
				response.(chan []protocol.HeaderRun) <- headers.Runs
				messages = slices.Concat(messages[:index], messages[index+1:])
			}
		}
	}
	return messages
}
