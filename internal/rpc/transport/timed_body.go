package transport

import (
	"io"
	"net/http"
	"time"
)

const bodyChunkBytes = 64 << 10

type timedBody struct {
	io.ReadCloser
	writer http.ResponseWriter
	// remainingBytes must arrive before the current deadline.
	remainingBytes int
	// After the end of the body, an expired deadline would cancel the request.
	hasEnded bool
}

// NewTimedBody wraps the body of the request that writer responds to. Its sender gets ChunkTimeout for each 64 KiB.
func NewTimedBody(writer http.ResponseWriter, body io.ReadCloser) io.ReadCloser {
	return &timedBody{ReadCloser: body, writer: writer, hasEnded: body == http.NoBody}
}

// Read implements io.Reader. The HTTP server clears the deadline at the end of the body.
func (b *timedBody) Read(buffer []byte) (int, error) {
	if b.remainingBytes <= 0 && !b.hasEnded {
		_ = http.NewResponseController(b.writer).SetReadDeadline(time.Now().Add(ChunkTimeout)) // Read reports a closed connection
		b.remainingBytes = bodyChunkBytes
	}
	byteCount, err := b.ReadCloser.Read(buffer)
	b.remainingBytes, b.hasEnded = b.remainingBytes-byteCount, err != nil
	return byteCount, err
}
