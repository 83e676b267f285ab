// Package slotcopy carries the export of slots from one indexer to another, as a series of calls.
// Either side ends a transfer in which no chunk moves for transport.PageTimeout.
package slotcopy

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	chunkBytes       = 1 << 20
	maxTransferCount = 64
)

// Exporter is the sender's slot store.
type Exporter interface {
	GetHead(slot cluster.Slot) change.Head
	Export(ctx context.Context, slots cluster.SlotSet, destination io.Writer) error
}

type transfer struct {
	reader *io.PipeReader
	// expiry ends the export, and forgets the transfer.
	expiry *time.Timer
}

// Server is the sending side. It is safe for concurrent use.
type Server struct {
	lifetime context.Context
	store    Exporter

	mutex     sync.Mutex
	transfers map[uint64]transfer
}

// NewServer returns a Server whose exports end with lifetime.
func NewServer(lifetime context.Context, store Exporter) *Server {
	return &Server{lifetime: lifetime, store: store, transfers: map[uint64]transfer{}}
}

// ReadChunk is the handler of protocol.ReadSlotChunkCall.
func (s *Server) ReadChunk(ctx context.Context, request *protocol.ReadSlotChunk) (*protocol.SlotChunk, error) {
	current, err := s.openTransfer(request)
	if err != nil {
		return nil, err
	}
	data, length := make([]byte, chunkBytes), 0
	if err := transport.Suspend(ctx, func() { length, err = io.ReadFull(current.reader, data) }); err != nil {
		return nil, err
	}
	if err == nil {
		current.expiry.Reset(transport.PageTimeout)
		return &protocol.SlotChunk{Data: data}, nil
	}
	if current.expiry.Reset(0); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return &protocol.SlotChunk{Data: data[:length], IsLast: true}, nil
	}
	return nil, err
}

func (s *Server) isAhead(request *protocol.ReadSlotChunk) bool {
	for slot := range request.Slots.All() {
		if s.store.GetHead(slot).Position > request.After {
			return true
		}
	}
	return false
}

func (s *Server) openTransfer(request *protocol.ReadSlotChunk) (transfer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, found := s.transfers[request.Transfer]
	switch {
	case found:
		return current, nil
	case !request.IsFirst:
		return current, apierror.New(apierror.Unavailable, "the transfer of %d slots has expired", request.Slots.Len())
	case !s.isAhead(request):
		return current, apierror.New(apierror.Unavailable, "no requested slot is after position %d", request.After)
	case len(s.transfers) >= maxTransferCount:
		return current, apierror.New(apierror.Overloaded, "%d transfers of slots are already in progress", maxTransferCount)
	}
	ctx, cancel := context.WithCancel(s.lifetime)
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(s.store.Export(ctx, request.Slots, writer)) }()
	context.AfterFunc(ctx, func() {
		reader.Close()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.transfers, request.Transfer)
	})
	s.transfers[request.Transfer] = transfer{reader, time.AfterFunc(transport.PageTimeout, cancel)}
	return s.transfers[request.Transfer], nil
}

// CallFunc sends protocol.ReadSlotChunkCall to one peer, once.
type CallFunc func(context.Context, *protocol.ReadSlotChunk) (*protocol.SlotChunk, error)

type reader struct {
	ctx     context.Context
	call    CallFunc
	request protocol.ReadSlotChunk
	chunk   protocol.SlotChunk
}

// NewReader returns the peer's export of slots. Reading fails unless the peer has positions after the given one.
func NewReader(ctx context.Context, call CallFunc, slots cluster.SlotSet, after uint64) io.Reader {
	return &reader{ctx: ctx, call: call, request: protocol.ReadSlotChunk{Transfer: rand.Uint64(), IsFirst: true, Slots: slots, After: after}}
}

func (r *reader) Read(buffer []byte) (int, error) {
	if len(r.chunk.Data) == 0 {
		if r.chunk.IsLast {
			return 0, io.EOF
		}
		ctx, cancel := context.WithTimeout(r.ctx, transport.PageTimeout)
		defer cancel()
		chunk, err := r.call(ctx, new(r.request))
		if err != nil {
			return 0, err
		}
		r.chunk, r.request.IsFirst = *chunk, false
	}
	length := copy(buffer, r.chunk.Data)
	r.chunk.Data = r.chunk.Data[length:]
	return length, nil
}
