package testcluster

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const rawResponseTimeout = time.Second

// ErrAppendRefused is in the error of SendRecord if the replica responds with a refusal.
var ErrAppendRefused = errors.New("the append was refused")

// RawWriter owns one segment at a time, and can send each of its replicas another record.
// It never retries. One goroutine, which need not be the test's, may use it.
type RawWriter struct {
	// LastTail is the last acknowledgement that SendRecord has examined.
	LastTail protocol.SignedTail
	// Segment is the result of the last successful OpenSegment.
	Segment protocol.Segment

	dialer    *transport.Dialer
	endpoint  *transport.Endpoint
	responses rawResponses
	id        protocol.WriterID
	grant     protocol.Grant
}

type rawResponse struct {
	source  protocol.Address
	message protocol.Message
}

type rawResponses chan rawResponse

func (r rawResponses) HandleMessages(source protocol.Address, messages []protocol.Message) {
	for _, message := range messages {
		select {
		case r <- rawResponse{source, message}:
		default:
		}
	}
}

func (rawResponses) HandleDisconnect(protocol.Address) {}

// NewRawWriter returns a writer without a segment, which is closed when the test ends.
func (c *Cluster) NewRawWriter() *RawWriter {
	w := &RawWriter{dialer: c.Connect(c.Token), responses: make(rawResponses, 64)}
	w.endpoint = transport.NewEndpoint(w.dialer, w.responses)
	c.t.Cleanup(func() { w.endpoint.Close() })
	return w
}

// exchangeMessage sends request to nodes, and returns their first response for which matches holds.
func exchangeMessage[T protocol.Message](w *RawWriter, nodes []cluster.NodeID, request protocol.Message, matches func(T) bool) (T, error) {
	var addresses []protocol.Address
	for _, node := range nodes {
		addresses = append(addresses, protocol.AddressOf(node))
		w.endpoint.Send(protocol.AddressOf(node), request)
	}
	for timeout := time.After(rawResponseTimeout); ; {
		select {
		case received := <-w.responses:
			if response, hasType := received.message.(T); hasType && slices.Contains(addresses, received.source) && matches(response) {
				return response, nil
			}
		case <-timeout:
			w.dialer.RefreshView()
			var missing T
			return missing, fmt.Errorf("nodes %v sent no expected response to %T within %s", nodes, request, rawResponseTimeout)
		}
	}
}

// OpenSegment opens a new epoch of agent, and a segment in it.
func (w *RawWriter) OpenSegment(agent string) error {
	w.id++
	sequencers := w.dialer.Views.Get().ListNodes(cluster.Sequencer)
	for state := new(protocol.LogState); !state.Owned; {
		request := &protocol.AcquireLog{Agent: agent, Writer: w.id, Generation: state.Generation}
		var err error
		if state, err = exchangeMessage(w, sequencers, request, func(state *protocol.LogState) bool {
			return state.Writer == w.id && state.Generation > request.Generation
		}); err != nil {
			return err
		}
	}
	state, err := exchangeMessage(w, sequencers, &protocol.OpenSegment{Agent: agent, Writer: w.id}, func(state *protocol.LogState) bool {
		_, err := state.Grant.Decode()
		return state.Writer == w.id && err == nil
	})
	if err == nil {
		w.grant = state.Grant
		w.Segment, err = w.grant.Decode()
	}
	return err
}

// SendRecord waits for the acknowledgement of the replica at replicaIndex, modulo their count.
func (w *RawWriter) SendRecord(replicaIndex int, record protocol.Record) error {
	replica := w.Segment.Replicas[replicaIndex%cluster.ReplicaCount].Node
	request := &protocol.Append{Segment: w.Segment.ID, Grant: w.grant, Record: record}
	response, err := exchangeMessage(w, []cluster.NodeID{replica}, request, func(response protocol.Message) bool {
		switch response := response.(type) {
		case *protocol.Acknowledge:
			return slices.ContainsFunc(response.Tails, func(tail protocol.SignedTail) bool {
				w.LastTail = tail
				return tail.Segment == w.Segment.ID && tail.Tail >= record.Sequence
			})
		case *protocol.RefuseAppend:
			return response.Segment == w.Segment.ID
		}
		return false
	})
	if refusal, isRefusal := response.(*protocol.RefuseAppend); isRefusal {
		return fmt.Errorf("%w by node %d with reason %v", ErrAppendRefused, replica, refusal.Reason)
	}
	return err
}
