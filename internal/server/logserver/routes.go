package logserver

import (
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/logquery"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

const (
	// A response is read and written in chunks of about this size. The disk is
	// used only between writes, so a slow client holds no slot and no Reader.
	responseChunkBytes = 256 << 10
	// chunkWriteTimeout frees the memory of a client that has stopped reading.
	chunkWriteTimeout = time.Minute
	// batchSlotCount is half of the processors on which a log server usually runs.
	batchSlotCount = 2
	pointSlotCount = 8
)

var chunkPool = sync.Pool{New: func() any { return new([]byte) }}

// readSlots bounds the HTTP reads that use the disk at once, which leaves
// processors for the save path. Point reads do not queue behind batches.
type readSlots struct{ point, batch chan struct{} }

func newReadSlots() readSlots {
	return readSlots{make(chan struct{}, pointSlotCount), make(chan struct{}, batchSlotCount)}
}

func (s *service) registerRoutes() {
	s.environment.Handle("POST "+logquery.ContentPath, auth.Reader, s.serveContent)
}

// readContentItem returns the bytes of an item from offset on, or a prefix of them, and the item's length.
func readContentItem(reader *logstore.Reader, locator *change.Locator, offset uint32) ([]byte, uint32, error) {
	if uint64(locator.Offset)+uint64(locator.Length) > change.MaxChangeBytes {
		return nil, 0, logstore.ErrOutOfRange
	}
	data, err := reader.ReadBody(locator.Segment, locator.Sequence, locator.Offset+offset, min(locator.Length-offset, responseChunkBytes))
	return data, locator.Length, err
}

func decodeRequest(request *http.Request) ([]change.Locator, error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, logquery.MaxRequestBytes+1))
	if err != nil {
		return nil, err
	}
	if err := change.CheckLimit("request length in bytes", len(body), logquery.MaxRequestBytes); err != nil {
		return nil, err
	}
	var decoded logquery.Request
	if err := codec.Decode(body, &decoded); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "read request: %v", err)
	}
	return decoded.Locators, change.CheckLimit("locator count", len(decoded.Locators), logquery.MaxRequestItems)
}

// itemStream is the position in a response.
type itemStream struct {
	// locators are the items that remain; offset bytes of the first have been sent.
	locators []change.Locator
	offset   uint32
	// prefetchedCount of them have been requested from the disk.
	prefetchedCount int
}

// appendChunk appends the next answers. It fails if an item turns out damaged after its answer has begun.
func (i *itemStream) appendChunk(chunk []byte, reader *logstore.Reader) ([]byte, error) {
	for len(i.locators) > 0 && len(chunk) < responseChunkBytes {
		data, length, err := readContentItem(reader, &i.locators[0], i.offset)
		switch {
		case i.offset > 0 && err != nil:
			return chunk, err
		case errors.Is(err, logstore.ErrOutOfRange):
			chunk = logquery.AppendAnswerPrefix(chunk, logquery.StatusAbsent, 0)
		case err != nil:
			chunk = logquery.AppendAnswerPrefix(chunk, logquery.StatusUnknown, 0)
		case i.offset == 0:
			chunk = logquery.AppendAnswerPrefix(chunk, logquery.StatusFound, int(length))
		}
		chunk = append(chunk, data...)
		if i.offset += uint32(len(data)); err != nil || i.offset == length {
			i.locators, i.offset = i.locators[1:], 0
			if i.prefetchedCount--; i.prefetchedCount < 0 {
				i.prefetchedCount = reader.PrefetchIfCold(i.locators)
			}
		}
	}
	return chunk, nil
}

func (s *service) serveContent(writer http.ResponseWriter, request *http.Request) error {
	locators, err := decodeRequest(request)
	if err != nil {
		return err
	}
	s.metrics.readItems.Add(float64(len(locators)))
	writer.Header().Set("Content-Type", "application/octet-stream")
	s.writeItems(writer, request, &itemStream{locators: locators})
	return nil
}

// writeItems ends the response early on any failure; the client then asks another replica for the rest.
func (s *service) writeItems(writer http.ResponseWriter, request *http.Request, stream *itemStream) {
	chunk := chunkPool.Get().(*[]byte)
	defer chunkPool.Put(chunk)
	controller := http.NewResponseController(writer)
	slots := s.readSlots.batch
	if logquery.IsPointRead(stream.locators) {
		slots = s.readSlots.point
	}
	for len(stream.locators) > 0 {
		select {
		case slots <- struct{}{}:
		case <-request.Context().Done():
			return
		}
		reader := s.store.NewReader()
		data, readError := stream.appendChunk((*chunk)[:0], reader)
		reader.Close()
		<-slots
		*chunk = data
		_ = controller.SetWriteDeadline(time.Now().Add(chunkWriteTimeout)) // fails only without a socket
		if _, err := writer.Write(data); err != nil || readError != nil {
			return
		}
	}
}
