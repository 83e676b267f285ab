package gateway

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/server/node"
)

// copyBytesPerTurn take about as long to copy as a request takes to compute. With a turn for each chunk,
// an agent would wait many seconds for a file of a few MiB (journal/overload.md).
const copyBytesPerTurn = 16 * chunkBytes

// bodyWriter writes a response body under clientTimeout.
type bodyWriter struct {
	http.ResponseWriter
	request    *http.Request
	hasStarted bool
	// waitForTurn, if set, follows each copyBytesPerTurn of ReadFrom.
	waitForTurn func() error
}

func newBodyWriter(writer http.ResponseWriter, request *http.Request) *bodyWriter {
	node.AllowSlowReader(request, clientTimeout)
	return &bodyWriter{ResponseWriter: writer, request: request}
}

func (c *call) newBodyWriter() *bodyWriter {
	body := newBodyWriter(c.writer, c.request)
	body.waitForTurn = c.waitForBulkTurn
	return body
}

func (w *bodyWriter) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		w.hasStarted = true
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(clientTimeout)) // Write reports a closed connection
		err := node.CoalesceWrites(w.request, func() error {
			count, err := w.ResponseWriter.Write(chunk)
			writtenCount += count
			return err
		})
		if err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// ReadFrom implements io.ReaderFrom.
func (w *bodyWriter) ReadFrom(source io.Reader) (copiedBytes int64, err error) {
	buffer := getBuffer(chunkBytes)
	defer putBuffer(buffer)
	for byteCount := int64(chunkBytes); byteCount == chunkBytes && err == nil; copiedBytes += byteCount {
		byteCount, err = io.CopyBuffer(struct{ io.Writer }{w}, io.LimitReader(source, chunkBytes), *buffer)
		if err == nil && byteCount == chunkBytes && (copiedBytes+byteCount)%copyBytesPerTurn == 0 && w.waitForTurn != nil {
			err = w.waitForTurn()
		}
	}
	return copiedBytes, err
}

// flushToClient sends the headers and everything that is buffered.
func (w *bodyWriter) flushToClient() error {
	w.hasStarted = true
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func encodeLine(value any) ([]byte, error) {
	line, err := json.Marshal(value)
	return append(line, '\n'), err
}

// sendLargeJSON responds with a value that may be large. It holds amount of source only until the response is in the spool.
func (m *memory) sendLargeJSON(
	writer http.ResponseWriter, request *http.Request, source *budget, amount int64, computeValue func() (any, error),
) error {
	reserved, err := source.reserve(request.Context(), amount)
	if err != nil {
		return err
	}
	defer reserved.release()
	value, err := computeValue()
	if err != nil {
		return err
	}
	line, err := encodeLine(value)
	if err != nil {
		return err
	}
	spooled := m.spool.NewBuffer()
	defer spooled.Release()
	if err := spooled.Append(line); err != nil {
		return err
	}
	reserved.release()
	return sendEncodedJSON(newBodyWriter(writer, request), io.NewSectionReader(spooled, 0, spooled.GetSize()))
}

func sendEncodedJSON(body *bodyWriter, encoded io.Reader) error {
	body.Header().Set("Content-Type", "application/json")
	_, err := body.ReadFrom(encoded)
	return body.abortIfStarted(err)
}

// abortIfStarted returns err if the status can still carry it. A truncated response must not look complete.
func (w *bodyWriter) abortIfStarted(err error) error {
	if err != nil && w.hasStarted {
		panic(http.ErrAbortHandler)
	}
	return err
}
