package transport

import (
	"bytes"
	"io"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// A response above maxUnspilledSize that is not written within stallTimeout moves to a SpillBuffer.
const maxUnspilledSize = 4 << 20

// SpillBuffer holds bytes outside the memory. spool.Buffer implements it.
type SpillBuffer interface {
	io.ReaderAt
	TryAppend(data []byte) bool
	Release()
}

// largeResponse is a queued response whose body can leave the memory while it is written.
type largeResponse struct {
	// CallResponse has no Body.
	*protocol.CallResponse
	frameStart []byte
	bodySize   int

	mutex sync.Mutex
	// The body is in data or in spilled, until the response is written or dropped.
	data    []byte
	spilled SpillBuffer
}

func newLargeResponse(response protocol.CallResponse) *largeResponse {
	large := &largeResponse{
		CallResponse: &response, frameStart: appendResponseStart(nil, response),
		bodySize: len(response.Body), data: response.Body,
	}
	response.Body = nil
	return large
}

// ReadAt implements io.ReaderAt for the body.
func (r *largeResponse) ReadAt(output []byte, offset int64) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.spilled != nil {
		return r.spilled.ReadAt(output, offset)
	}
	return bytes.NewReader(r.data).ReadAt(output, offset)
}

// writeFrame first writes preceding.
func (r *largeResponse) writeFrame(destination io.Writer, preceding []byte) error {
	frame := io.MultiReader(bytes.NewReader(append(preceding, r.frameStart...)), io.NewSectionReader(r, 0, int64(r.bodySize)))
	_, err := io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{frame}, make([]byte, maxBufferSize))
	return err
}

// spillBody moves the body to buffer, and then calls handleSpill. A full disk leaves it in memory.
func (r *largeResponse) spillBody(buffer SpillBuffer, handleSpill func()) {
	r.mutex.Lock()
	data := r.data
	r.mutex.Unlock()
	isAppended := buffer.TryAppend(data) // the transfer continues meanwhile
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isAppended || r.data == nil {
		buffer.Release()
		return
	}
	r.data, r.spilled = nil, buffer
	handleSpill()
}

func (r *largeResponse) releaseBody() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.data = nil; r.spilled != nil {
		r.spilled.Release()
	}
}

// sendLargeResponse keeps a client that reads slowly from holding the memory that other responses need.
func (c *inboundCall) sendLargeResponse(response *protocol.CallResponse) {
	server, large := c.session.server, newLargeResponse(*response)
	timer := time.AfterFunc(stallTimeout, func() {
		large.spillBody(server.NewSpillBuffer(), func() { server.Admission.ShrinkResponse(&c.Task, maxBufferSize) })
	})
	c.session.queue.writeReserved(large, func() {
		timer.Stop()
		large.releaseBody()
		server.Admission.ReleaseResponse(&c.Task)
	})
}
