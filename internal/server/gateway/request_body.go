package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/server/spool"
)

const bodyLimitName = "request body length in bytes"

// requestBody is a body in memory.
type requestBody struct {
	data []byte
	// pooled, if not nil, backs data.
	pooled *[]byte
	// spooledChunks are pooled, and belong to the spool until its buffer is released.
	spooledChunks []*[]byte
	// reservation covers data, and what is decoded from it.
	reservation reservation
}

// getSpareCapacity returns memory for decoded content, which is valid until releaseData.
func (b *requestBody) getSpareCapacity() []byte {
	if len(b.data) == cap(b.data) {
		return nil // an empty slice would keep a large body from being collected
	}
	return b.data[len(b.data):]
}

// releaseData, like release, may be called more than once.
func (b *requestBody) releaseData() {
	if b.pooled != nil {
		putBuffer(b.pooled)
	}
	b.data, b.pooled = nil, nil
}

func (b *requestBody) releaseSpooledChunks() {
	for _, chunk := range b.spooledChunks {
		putBuffer(chunk)
	}
	b.spooledChunks = nil
}

// spoolChunk returns only the chunks of a small body to the pool, which would keep those of a large one from being collected.
func (b *requestBody) spoolChunk(received *spool.Buffer, chunk *[]byte, byteCount int) error {
	if byteCount == 0 || received.GetSize() >= maxPooledBytes/2 || !received.TryAppendInMemory((*chunk)[:byteCount]) {
		return received.Append((*chunk)[:byteCount])
	}
	b.spooledChunks = append(b.spooledChunks, chunk)
	return nil
}

func (b *requestBody) release() {
	b.releaseData()
	b.reservation.release()
}

func (b *requestBody) allocateData(size int) {
	if b.releaseData(); 2*size >= maxPooledBytes {
		b.data = make([]byte, size)
		return
	}
	b.pooled = getBuffer(2*size + 1)
	b.data = (*b.pooled)[:size]
}

// selectUploadSpool returns a spool that can hold a body of contentLength bytes, or of maxBytes if contentLength is unknown.
func (m *memory) selectUploadSpool(contentLength, maxBytes int64) *spool.Store {
	if contentLength < 0 {
		contentLength = maxBytes
	}
	if m.spool.HasCapacity(contentLength) {
		return m.spool
	}
	return m.overflowSpool
}

// readBody reserves memoryFactor bytes of source for each byte of the body, but only
// once all have arrived, so that nobody waits for the client. The caller releases the body.
func (m *memory) readBody(
	writer http.ResponseWriter, request *http.Request, maxBytes int64, source tieredBudget, memoryFactor int64,
) (*requestBody, error) {
	body, received := new(requestBody), m.selectUploadSpool(request.ContentLength, maxBytes).NewBuffer()
	defer body.releaseSpooledChunks()
	defer received.Release()
	err := body.receiveData(received, transport.NewTimedBody(writer, request.Body), request, maxBytes)
	if size := received.GetSize(); err == nil && size > chunkBytes {
		body.reservation, err = source.reserve(request.Context(), memoryFactor*size)
	}
	if err == nil && body.data == nil {
		body.allocateData(int(received.GetSize()))
		_, err = received.ReadAt(body.data, 0)
	}
	if err != nil {
		body.release()
		return nil, err
	}
	return body, nil
}

// receiveData reads a body below chunkBytes into b.data, and any other into received, which is charged only for what has arrived.
func (b *requestBody) receiveData(received *spool.Buffer, input io.Reader, request *http.Request, maxBytes int64) error {
	length := request.ContentLength
	if err := change.CheckLimit(bodyLimitName, length, maxBytes); err != nil {
		return err
	}
	if length >= 0 && length < chunkBytes/2 {
		b.allocateData(int(length))
		_, err := fillBuffer(input, b.data, 0)
		return err
	}
	if length >= chunkBytes {
		if err := received.WaitForSpace(request.Context(), length); err != nil {
			return err
		}
	}
	for {
		chunk := getBuffer(chunkBytes)
		byteCount, err := fillBuffer(input, *chunk, received.GetSize())
		if err == nil {
			err = change.CheckLimit(bodyLimitName, received.GetSize()+int64(byteCount), maxBytes)
		}
		if err == nil && received.GetSize() == 0 && byteCount < chunkBytes {
			b.allocateData(byteCount)
			copy(b.data, *chunk)
			putBuffer(chunk)
		} else if err == nil {
			err = b.spoolChunk(received, chunk, byteCount)
		}
		if err != nil || byteCount < chunkBytes {
			return err
		}
	}
}

// fillBuffer reads fewer bytes only at the end of the body, of which offset bytes have been read.
func fillBuffer(body io.Reader, buffer []byte, offset int64) (byteCount int, err error) {
	for byteCount < len(buffer) && err == nil {
		var readCount int
		readCount, err = body.Read(buffer[byteCount:])
		byteCount += readCount
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, node.NewTruncatedRequestError(fmt.Errorf("after %d bytes of the body: %w", offset+int64(byteCount), err))
	}
	return byteCount, nil
}

// readJSON decodes a body of at most maxBytes that holds one JSON value without unknown fields.
// The caller releases the reservation when it drops the value.
func (m *memory) readJSON(writer http.ResponseWriter, request *http.Request, maxBytes int64, value any) (reservation, error) {
	const memoryFactor = 16 // an array of short strings, while it grows
	body, err := m.readBody(writer, request, maxBytes, m.loads, memoryFactor)
	if err != nil {
		return reservation{}, err
	}
	defer body.releaseData()
	if err := decodeStrictJSON(body.data, value); err != nil {
		body.release()
		return reservation{}, err
	}
	return body.reservation, nil
}
