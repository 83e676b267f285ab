package mcpserver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"golang.org/x/sync/semaphore"
)

// maxRunningCallCount bounds the calls without a response. They have at most maxLineBytes together, and further lines wait.
const maxRunningCallCount = 64

// connection is an mcp.Transport and its mcp.Connection. The SDK's own ends the session
// at the first line that it cannot decode, and holds several copies of each request.
type connection struct {
	input    io.Reader
	messages chan jsonrpc.Message
	// lifetime ends with Close, or with the error of input as its cause.
	lifetime context.Context
	stop     context.CancelCauseFunc
	memory   *semaphore.Weighted
	// lastTicket belongs to the goroutine of readLines.
	lastTicket *saveTicket

	outputMutex sync.Mutex
	output      io.Writer

	mutex sync.Mutex
	calls map[jsonrpc.ID]*call
}

// call is a request that has no response yet.
type call struct {
	// A handler does not get its request's ID, but it does get this address.
	extra         mcp.RequestExtra
	arguments     []byte
	ticket        *saveTicket
	reservedBytes int64
	// batch is nil for a request that had its own line.
	batch *batch
}

type batch struct {
	callCount int
	responses [][]byte
}

func newConnection(input io.Reader, output io.Writer) *connection {
	c := &connection{
		input: input, output: output, messages: make(chan jsonrpc.Message),
		memory: semaphore.NewWeighted(maxLineBytes), calls: map[jsonrpc.ID]*call{},
	}
	c.lifetime, c.stop = context.WithCancelCause(context.Background())
	return c
}

// Connect implements mcp.Transport.
func (c *connection) Connect(context.Context) (mcp.Connection, error) {
	go func() { c.stop(c.readLines()) }()
	return c, nil
}

// SessionID implements mcp.Connection.
func (c *connection) SessionID() string { return "" }

// Close implements mcp.Connection.
func (c *connection) Close() error {
	c.stop(io.EOF)
	return nil
}

// Read implements mcp.Connection.
func (c *connection) Read(ctx context.Context) (jsonrpc.Message, error) {
	select {
	case message := <-c.messages:
		return message, nil
	case <-c.lifetime.Done():
		return nil, context.Cause(c.lifetime)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Write implements mcp.Connection.
func (c *connection) Write(_ context.Context, message jsonrpc.Message) error {
	response, isResponse := message.(*jsonrpc.Response)
	if isResponse && response.Error != nil && len(response.Error.Error()) > maxErrorBytes { // the SDK repeats an unknown name
		response.Error = &jsonrpc.Error{Code: jsonrpc.CodeInvalidRequest, Message: shortenError(response.Error).Error()}
	}
	line, err := jsonrpc.EncodeMessage(message)
	if err != nil {
		return err
	}
	if isResponse {
		var reservedBytes int64
		line, reservedBytes = c.finishCall(response.ID, line)
		defer c.memory.Release(reservedBytes) // a host that does not read must not pile up responses
	}
	return c.writeLine(line)
}

// finishCall returns the line to write, which is nil while other calls of the batch are running.
func (c *connection) finishCall(id jsonrpc.ID, response []byte) (line []byte, reservedBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	finished, found := c.calls[id]
	if !found {
		return response, 0
	}
	delete(c.calls, id)
	finished.ticket.release()
	if finished.batch == nil {
		return response, finished.reservedBytes
	}
	finished.batch.responses = append(finished.batch.responses, response)
	if len(finished.batch.responses) == finished.batch.callCount {
		line = fmt.Appendf(nil, "[%s]", bytes.Join(finished.batch.responses, []byte(",")))
	}
	return line, finished.reservedBytes
}

func (c *connection) writeLine(line []byte) (err error) {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	if line != nil {
		_, err = c.output.Write(append(line, '\n'))
	}
	return err
}

// takeArguments returns the tool arguments of a running call, which it no longer keeps, and its ticket.
func (c *connection) takeArguments(extra *mcp.RequestExtra) (arguments []byte, ticket *saveTicket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, running := range c.calls {
		if &running.extra == extra {
			arguments, ticket, running.arguments = running.arguments, running.ticket, nil
		}
	}
	return arguments, ticket
}

func (c *connection) readLines() error {
	for input := bufio.NewReaderSize(c.input, 64<<10); ; {
		line, readError := readLine(input)
		var err error
		if len(line) > maxLineBytes {
			err = c.writeLine(encodeRefusal(line, fmt.Errorf("it has more than %d bytes", maxLineBytes)))
		} else if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark))); len(line) > 0 {
			err = c.acceptLine(line)
		}
		if err != nil {
			return err
		} else if readError != nil {
			return readError
		}
	}
}

func (c *connection) acceptLine(line []byte) error {
	messages, err := parseLine(line)
	var callCount int
	if err == nil {
		callCount, err = c.countNewCalls(messages)
	}
	if err != nil {
		return c.writeLine(encodeRefusal(line, err))
	}
	var group *batch
	if isBatch(line) {
		group = &batch{callCount: callCount}
	}
	for _, accepted := range messages {
		if request, isRequest := accepted.Message.(*jsonrpc.Request); isRequest && request.IsCall() {
			started := &call{arguments: accepted.arguments, batch: group}
			started.reservedBytes = int64(max(accepted.byteCount, maxLineBytes/maxRunningCallCount))
			if err := c.startCall(request, started); err != nil {
				return err
			}
		}
		select {
		case c.messages <- accepted.Message:
		case <-c.lifetime.Done():
			return io.EOF
		}
	}
	return nil
}

// countNewCalls refuses an ID that is in use, to which the SDK would not respond.
func (c *connection) countNewCalls(messages []message) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ids := map[jsonrpc.ID]bool{}
	for _, accepted := range messages {
		if request, isRequest := accepted.Message.(*jsonrpc.Request); isRequest && request.IsCall() {
			if ids[request.ID] || c.calls[request.ID] != nil {
				return 0, errors.New("a request without a response has the same id")
			}
			ids[request.ID] = true
		}
	}
	return len(ids), nil
}

func (c *connection) startCall(request *jsonrpc.Request, started *call) error {
	if err := c.memory.Acquire(c.lifetime, started.reservedBytes); err != nil {
		return err
	}
	if isSaveRequest(request) {
		c.lastTicket = newSaveTicket(c.lastTicket)
		started.ticket = c.lastTicket
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request.Extra, c.calls[request.ID] = &started.extra, started
	return nil
}
