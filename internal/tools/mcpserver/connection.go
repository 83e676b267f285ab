package mcpserver

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// maxLineBytes holds the largest change in base64.
const maxLineBytes = 400 << 20

// connection is the SDK's connection behind a filter, because the SDK ends the session at the first line that it cannot decode.
// It is also its own mcp.Transport.
type connection struct {
	mcp.Connection
	input  io.Reader
	output *lineWriter
	order  *saveOrder
	// batchCallIDs holds the calls of batches that have no response yet. The SDK ends the session if a batch repeats one.
	batchCallIDs sync.Map
}

// lineWriter lets the SDK and the filter share an output. Each Write is one line.
type lineWriter struct {
	mutex  sync.Mutex
	output io.Writer
}

func (w *lineWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.output.Write(line)
}

func (*lineWriter) Close() error { return nil }

// Connect implements mcp.Transport.
func (c *connection) Connect(ctx context.Context) (_ mcp.Connection, err error) {
	filtered, accepted := io.Pipe()
	go func() { accepted.CloseWithError(c.filterLines(accepted)) }()
	c.Connection, err = (&mcp.IOTransport{Reader: filtered, Writer: c.output, MaxLineLength: -1}).Connect(ctx)
	return c, err
}

// Read implements mcp.Connection.
func (c *connection) Read(ctx context.Context) (jsonrpc.Message, error) {
	message, err := c.Connection.Read(ctx)
	if request, isRequest := message.(*jsonrpc.Request); isRequest {
		c.order.addRequest(request)
	}
	return message, err
}

// Write implements mcp.Connection.
func (c *connection) Write(ctx context.Context, message jsonrpc.Message) error {
	if response, isResponse := message.(*jsonrpc.Response); isResponse {
		c.order.removeRequest(response.ID)
		c.batchCallIDs.Delete(response.ID)
	}
	return c.Connection.Write(ctx, message)
}

func (c *connection) filterLines(accepted io.Writer) error {
	for input := bufio.NewReaderSize(c.input, 64<<10); ; {
		line, readError := readLine(input)
		var err error
		if len(line) > maxLineBytes {
			err = c.refuseLine(line, jsonrpc.CodeInvalidRequest, fmt.Errorf("it has more than %d bytes", maxLineBytes))
		} else if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark))); len(line) > 0 {
			err = c.filterLine(accepted, line)
		}
		if err != nil {
			return err
		} else if readError != nil {
			return readError
		}
	}
}

// readLine discards the rest of a line once it has more than maxLineBytes.
func readLine(input *bufio.Reader) (line []byte, _ error) {
	for {
		part, err := input.ReadSlice('\n')
		if len(line) <= maxLineBytes {
			line = append(line, part...)
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return line, err
		}
	}
}

func (c *connection) filterLine(accepted io.Writer, line []byte) error {
	messages := []json.RawMessage{nil}
	var target any = &messages[0]
	if line[0] == '[' {
		target = &messages
	}
	if err := json.Unmarshal(line, target); err != nil {
		return c.refuseLine(line, jsonrpc.CodeParseError, err)
	} else if len(messages) == 0 {
		return c.refuseLine(line, jsonrpc.CodeInvalidRequest, errors.New("it is an empty batch"))
	}
	// The SDK would wait for a response to a notification in a batch, so only the calls stay together.
	var lines, batch [][]byte
	callIDs := map[jsonrpc.ID]bool{}
	for _, encoded := range messages {
		message, err := jsonrpc.DecodeMessage(encoded)
		switch request, isRequest := message.(*jsonrpc.Request); {
		case err != nil:
			return c.refuseLine(line, jsonrpc.CodeInvalidRequest, err)
		case line[0] != '[' || !isRequest || !request.IsCall():
			lines = append(lines, encoded)
		case callIDs[request.ID]:
			return c.refuseLine(line, jsonrpc.CodeInvalidRequest, errors.New("two requests of the batch have the same id"))
		default:
			if _, isRunning := c.batchCallIDs.Load(request.ID); isRunning {
				return c.refuseLine(line, jsonrpc.CodeInvalidRequest, fmt.Errorf("a running batch has the id %v", request.ID.Raw()))
			}
			batch, callIDs[request.ID] = append(batch, encoded), true
		}
	}
	for id := range callIDs {
		c.batchCallIDs.Store(id, true)
	}
	if batch != nil {
		lines = append(lines, fmt.Appendf(nil, "[%s]", bytes.Join(batch, []byte(","))))
	}
	for _, line := range lines {
		if _, err := accepted.Write(append(line, '\n')); err != nil {
			return err
		}
	}
	return nil
}

// A host waits for ever unless the error has its request's ID. These find one before or after the parameters.
const idPattern = `"id"\s*:\s*(-?[1-9]\d*|0|"[\w.:-]*")`

var leadingID, trailingID = regexp.MustCompile(`^\{[^{}]*?` + idPattern), regexp.MustCompile(`,\s*` + idPattern + `[^{}]*\}$`)

func (c *connection) refuseLine(line []byte, code int, cause error) error {
	const searchedBytes = 512
	id := []byte("null")
	if match := leadingID.FindSubmatch(line[:min(len(line), searchedBytes)]); match != nil {
		id = match[1]
	} else if match := trailingID.FindSubmatch(line[max(len(line)-searchedBytes, 0):]); match != nil {
		id = match[1]
	}
	return json.NewEncoder(c.output).Encode(map[string]any{"jsonrpc": "2.0", "id": json.RawMessage(id), "error": map[string]any{
		"code": code, "message": fmt.Sprintf("nothing was done, because the line is no valid request: %.256s", cause),
	}})
}
