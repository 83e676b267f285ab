package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
	"github.com/civet-labs/cutlog/internal/server/spool"
)

const (
	// While others wait for its budget, a stream gives up its reservation when its client
	// has taken stallTime for one chunk or maxBlockedTime for all, or after maxChunksPerReservation.
	stallTime               = 100 * time.Millisecond
	maxBlockedTime          = time.Second
	maxChunksPerReservation = 4096
	// A stream has two decoded pages, the current one and the one that is fetched meanwhile, of pageMemoryFactor times one's encoded size.
	pageMemoryFactor    = 3
	streamBytesPerGroup = pageMemoryFactor << 20
)

// stream writes a response of unknown length. It holds the pages of its elements only under a reservation.
// It gives that up between two elements, and later lists the remaining ones again.
type stream struct {
	ctx   context.Context
	body  *bodyWriter
	chunk *[]byte
	// Another goroutine writes to the client, so that this one can give up the reservation meanwhile.
	isWriting   bool
	writeResult chan error

	reservation reservation
	chunkCount  int
	blockedTime time.Duration
	// While isYielding, the output goes to overflow. The rest of a shared item, which ends its element, follows that.
	isYielding bool
	overflow   *spool.Buffer
	unsentItem *spool.Reader
	// hasLostOverflow means that a part of the output was not sent, so nothing may follow.
	hasLostOverflow bool
}

func (c *call) newStream(contentType string) *stream {
	c.writer.Header().Set("Content-Type", contentType)
	return &stream{ctx: c.request.Context(), body: c.newBodyWriter(), writeResult: make(chan error, 1), overflow: c.spool.NewBuffer()}
}

// streamMemory is the reservation that a stream needs.
type streamMemory struct {
	budget    *budget
	byteCount int64
}

// getPageMemory is for a stream that has one page at a time, and depends on the group that owns slot.
func (c *call) getPageMemory(slot cluster.Slot) streamMemory {
	return streamMemory{c.getPageShare(c.views.Get().GetSlotOwner(slot).Slots), streamBytesPerGroup}
}

func (c *call) getScanMemory() streamMemory {
	const batchBytes = 1 << 20
	return streamMemory{c.scans, batchBytes + pageMemoryFactor*int64(indexquery.ComputeScanBytes(c.views.Get()))}
}

// getListingMemory returns the reservation for the children of directory. Those of a deep one come from a scan of its subtree.
func (c *call) getListingMemory(directory string) streamMemory {
	if !protocol.HasSubdirectoryRows(directory) {
		return c.getScanMemory()
	}
	return streamMemory{c.listings, pageMemoryFactor * int64(indexquery.ComputeListingBytes(c.views.Get()))}
}

// streamElements writes each element of listRemaining, which yields those that have not been written yet.
func streamElements[T any](s *stream, needed streamMemory, listRemaining func() iter.Seq2[T, error], writeElement func(T) error) error {
	writeRemaining := func() (err error) {
		if s.reservation, err = needed.budget.reserve(s.ctx, needed.byteCount); err != nil {
			return err
		}
		defer s.reservation.release()
		s.chunkCount, s.blockedTime = 0, 0
		for element, err := range listRemaining() {
			if err == nil {
				err = writeElement(element)
			}
			if err != nil || s.isYielding {
				return err
			}
		}
		return nil
	}
	for {
		err := writeRemaining()
		if !s.isYielding {
			return err
		}
		if err = cmp.Or(s.sendOverflow(), err); err != nil {
			return err
		}
	}
}

func (s *stream) sendOverflow() error {
	defer s.overflow.Release()
	var unsent io.Reader = io.NewSectionReader(s.overflow, 0, s.overflow.GetSize())
	if s.unsentItem != nil {
		defer s.unsentItem.Release()
		unsent, s.unsentItem = io.MultiReader(unsent, s.unsentItem), nil
	}
	s.isYielding = false
	err := s.waitForWrite()
	if err == nil {
		_, err = s.body.ReadFrom(unsent)
	}
	s.hasLostOverflow = err != nil
	return err
}

// waitForWrite waits until the client has accepted the last chunk, or sets isYielding.
func (s *stream) waitForWrite() error {
	for {
		var timeout <-chan time.Time
		if source := s.reservation.budget; source != nil {
			s.isYielding = source.hasWaiters() && (s.blockedTime >= maxBlockedTime || s.chunkCount >= maxChunksPerReservation)
			timeout = time.After(stallTime)
		}
		if s.isYielding || !s.isWriting {
			return nil
		}
		startTime := time.Now()
		select {
		case err := <-s.writeResult:
			s.isWriting, s.blockedTime = false, s.blockedTime+time.Since(startTime)
			return err
		case <-timeout:
			s.blockedTime = maxBlockedTime
		}
	}
}

// getFreeSpace returns the unused part of the chunk, which is not empty.
func (s *stream) getFreeSpace() ([]byte, error) {
	if s.chunk != nil && len(*s.chunk) == chunkBytes {
		if err := s.sendChunk(); err != nil {
			return nil, err
		}
	}
	if s.chunk == nil {
		s.chunk = getBuffer(chunkBytes)
		*s.chunk = (*s.chunk)[:0]
	}
	return (*s.chunk)[len(*s.chunk):chunkBytes], nil
}

func (s *stream) extendChunk(byteCount int) { *s.chunk = (*s.chunk)[:len(*s.chunk)+byteCount] }

// sendChunk starts to write the chunk. One that is not full is also flushed to the client.
func (s *stream) sendChunk() error {
	if !s.isYielding {
		if err := s.waitForWrite(); err != nil {
			return err
		}
	}
	chunk := s.chunk
	if s.isYielding {
		if s.overflow.TryAppend(bytes.Clone(*chunk)) {
			putBuffer(chunk)
			s.chunk = nil
			return nil
		}
		// The spool is full, so the stream has to wait for its client with its reservation.
		reserved := s.reservation
		s.reservation = reservation{}
		err := s.sendOverflow()
		if s.reservation = reserved; err != nil {
			return err
		}
	}
	s.chunk, s.isWriting, s.chunkCount = nil, true, s.chunkCount+1
	go func() {
		isPartial := len(*chunk) < chunkBytes
		err := s.writeChunk(chunk)
		if err == nil && isPartial {
			err = s.body.flushToClient()
		}
		s.writeResult <- err
	}()
	return s.body.waitForTurn()
}

func (s *stream) writeChunk(chunk *[]byte) error {
	defer putBuffer(chunk)
	_, err := s.body.Write(*chunk)
	return err
}

func (s *stream) Write(data []byte) (writtenCount int, _ error) {
	for writtenCount < len(data) {
		space, err := s.getFreeSpace()
		if err != nil {
			return writtenCount, err
		}
		byteCount := copy(space, data[writtenCount:])
		s.extendChunk(byteCount)
		writtenCount += byteCount
	}
	return writtenCount, nil
}

// writeItem ends an element with a shared item, and releases that.
func (s *stream) writeItem(item *spool.Reader) (err error) {
	for remainingBytes := item.Size(); remainingBytes > 0 && err == nil; {
		var space []byte
		if space, err = s.getFreeSpace(); err == nil && s.isYielding {
			if err = s.sendChunk(); err == nil && s.isYielding {
				s.unsentItem = item
				return nil
			}
		} else if err == nil {
			var byteCount int
			byteCount, err = item.Read(space)
			s.extendChunk(byteCount)
			remainingBytes -= int64(byteCount)
		}
	}
	item.Release()
	return err
}

// flush writes everything to s.body. The stream must have no reservation.
func (s *stream) flush() error {
	if err := s.waitForWrite(); err != nil || s.chunk == nil {
		return err
	}
	chunk := s.chunk
	s.chunk = nil
	return s.writeChunk(chunk)
}

// hasStarted also waits for the last write, which must end before the handler does.
func (s *stream) hasStarted() bool { return s.waitForWrite() != nil || s.body.hasStarted }

// lineStream writes a JSON Lines response.
type lineStream struct {
	*stream
	encoder    *json.Encoder
	maskDenial func(error) error
}

func (c *call) newLineStream() lineStream {
	output := c.newStream("application/x-ndjson")
	c.writer.Header().Set("X-Accel-Buffering", "no") // by default, nginx forwards only full buffers
	return lineStream{output, json.NewEncoder(output), c.maskDenial}
}

func (s lineStream) writeProgress(position uint64) error {
	_, err := fmt.Fprintf(s, "{\"progress\":%d}\n", position)
	return err
}

// finish ends the stream with the end marker, or with err. It returns err if the
// response has not begun, so that the status can still carry it.
func (s lineStream) finish(err error) error {
	if err != nil && !s.hasStarted() {
		return err
	}
	var lastLine any = map[string]bool{"end": true}
	if err != nil {
		lastLine = map[string]*apierror.Error{"error": apierror.From(s.maskDenial(err))}
	}
	s.writeLastLine(lastLine)
	return nil
}

func (s lineStream) writeLastLine(line any) {
	// These fail only if the client is gone.
	_ = s.encoder.Encode(line)
	_ = s.flush()
}
