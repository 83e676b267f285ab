package gateway

import (
	"bufio"
	"encoding/json"
	"iter"
	"net/http"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	streamBufferBytes = 64 << 10
	// A client that takes longer than writeTimeout to accept writeChunkBytes is
	// disconnected, which frees the memory of its response.
	writeTimeout    = 2 * time.Minute
	writeChunkBytes = 1 << 20
)

// bodyWriter writes a response body under writeTimeout.
type bodyWriter struct {
	http.ResponseWriter
	hasStarted bool
}

func (c *call) newBodyWriter() *bodyWriter {
	node.SetSendTimeout(c.request, writeTimeout)
	return &bodyWriter{ResponseWriter: c.writer}
}

func (w *bodyWriter) Write(data []byte) (writtenCount int, err error) {
	w.hasStarted = true
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout)) // Write reports a closed connection
		count, err := w.ResponseWriter.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// streamWriter buffers a response of unknown length.
type streamWriter struct {
	*bufio.Writer
	body *bodyWriter
}

func (c *call) newStreamWriter(contentType string) streamWriter {
	c.writer.Header().Set("Content-Type", contentType)
	body := c.newBodyWriter()
	return streamWriter{bufio.NewWriterSize(body, streamBufferBytes), body}
}

// flushToClient sends the headers and everything that is buffered.
func (w streamWriter) flushToClient() error {
	w.body.hasStarted = true
	if err := w.Flush(); err != nil {
		return err
	}
	return http.NewResponseController(w.body.ResponseWriter).Flush()
}

// lineWriter writes a JSON Lines response.
type lineWriter struct {
	streamWriter
	encoder *json.Encoder
}

func (c *call) newLineWriter() lineWriter {
	stream := c.newStreamWriter("application/x-ndjson")
	return lineWriter{stream, json.NewEncoder(stream)}
}

// finish ends the stream with the end marker, or with err. It returns err if the
// response has not begun, so that the status can still carry it.
func (w lineWriter) finish(err error) error {
	if err != nil && !w.body.hasStarted {
		return err
	}
	var lastLine any = map[string]bool{"end": true}
	if err != nil {
		lastLine = map[string]*apierror.Error{"error": apierror.From(err)}
	}
	// These fail only if the client is gone.
	_ = w.encoder.Encode(lastLine)
	_ = w.Flush()
	return nil
}

// streamLines answers with the JSON form of each element.
func streamLines[T, Form any](c *call, elements iter.Seq2[T, error], buildForm func(T) Form) error {
	lines := c.newLineWriter()
	for element, err := range elements {
		if err == nil {
			err = lines.encoder.Encode(buildForm(element))
		}
		if err != nil {
			return lines.finish(err)
		}
	}
	return lines.finish(nil)
}
