// Package mcpserver offers cutlog to coding agents as Model Context Protocol tools.
package mcpserver

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/version"
)

const (
	callTimeout = 30 * time.Second
	// maxContentBytes bounds the stored files that the running calls have read.
	maxContentBytes = change.MaxFileBytes
	// unknownContentBytes is the charge for a read that would need a further round trip to learn its size.
	unknownContentBytes = maxContentBytes / 4
	saveToolName        = "save_change"
)

const instructions = `cutlog is a version store that many agents edit at once. Read a file, then pass its version ` +
	`as base_version to save_change ` +
	`(0 for a new file). If the status is "conflict", nothing was changed: read the file again, redo the edit and save again. ` +
	`With rebase, the server first merges your change with the others, if they touch other lines.`

// Dial connects to the cluster, and names the agent that saves. Serve calls it at each tool call until it succeeds, and closes the client.
type Dial func(context.Context) (store *client.Client, agentName string, err error)

type tools struct {
	dial Dial
	// dialLock guards store and agentName, which do not change once a handler runs.
	dialLock      *semaphore.Weighted
	store         *client.Client
	agentName     string
	contentMemory *semaphore.Weighted

	mutex sync.Mutex
	// agent is opened by the first save, so that a reader's token suffices for the other tools.
	agent atomic.Pointer[client.Agent]
	// unresolvedSaves maps the sequence of each save that timed out to its unresolvedSave.
	unresolvedSaves sync.Map
	// continuations holds the position of each recent next_offset, so that a call without at continues in the same tree.
	continuations *lru.Cache[continuation, continuedPosition]
}

func newTools(dial Dial) *tools {
	continuations, _ := lru.New[continuation, continuedPosition](maxContinuationCount) // fails only for a size below 1
	return &tools{
		dial: dial, dialLock: semaphore.NewWeighted(1),
		contentMemory: semaphore.NewWeighted(maxContentBytes), continuations: continuations,
	}
}

// connectOnce is not part of the start, because a host gives up on a server that exits before its handshake.
func (t *tools) connectOnce(ctx context.Context) (err error) {
	if err := t.dialLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.dialLock.Release(1)
	if t.store == nil {
		t.store, t.agentName, err = t.dial(ctx)
	}
	return err
}

// session joins the SDK's server, its connection and the tools.
type session struct {
	*mcp.Server
	connection *connection
	tools      *tools
}

// Serve runs one session until input or ctx ends.
func Serve(ctx context.Context, dial Dial, input io.Reader, output io.Writer) error {
	t := newTools(dial)
	server := session{
		mcp.NewServer(&mcp.Implementation{Name: "cutlog", Version: version.Get()}, &mcp.ServerOptions{Instructions: instructions}),
		newConnection(input, output), t,
	}
	readOnly := &mcp.ToolAnnotations{ReadOnlyHint: true}
	addTool(server, &mcp.Tool{
		Name: "read_file", Annotations: readOnly, Description: "Read a file, or a range of its lines, and its version.",
	}, t.readFile)
	addTool(server, &mcp.Tool{
		Name: "list_files", Annotations: readOnly, Description: "List the files under a directory, recursively, with their versions.",
	}, t.listFiles)
	addTool(server, &mcp.Tool{
		Name: "search_files", Annotations: readOnly,
		Description: "Search the content of all files, like grep. Each match has its file's version, which is the base_version for an edit.",
	}, t.searchFiles)
	addTool(server, &mcp.Tool{Name: saveToolName, Description: "Save one atomic change to one or more files, and return its outcome."},
		t.saveChange)
	addTool(server, &mcp.Tool{Name: "get_outcome", Annotations: readOnly, Description: "Get the outcome of a saved change."}, t.getOutcome)
	addTool(server, &mcp.Tool{
		Name: "read_history", Annotations: readOnly, Description: "List changes, newest first, including those that lost a conflict.",
	}, t.readHistory)
	addTool(server, &mcp.Tool{Name: "show_change", Annotations: readOnly, Description: "Show one change as a patch."}, t.showChange)
	err := server.Run(ctx, server.connection) // it waits for the handlers
	if t.store != nil {
		t.store.Close()
	}
	return err
}

// addTool bounds each call, and sends the result in the HTTP API's JSON form.
func addTool[Input any](server session, tool *mcp.Tool, handle func(context.Context, Input) (any, error)) {
	runCall := func(ctx context.Context, request *mcp.CallToolRequest) (jsontext.Value, error) {
		arguments, ticket := server.connection.takeArguments(request.Extra)
		var input Input
		if err := decodeArguments(arguments, &input); err != nil {
			return nil, fmt.Errorf("nothing was done, because the arguments are malformed: %w", err)
		}
		ctx, cancel := context.WithTimeout(context.WithValue(ctx, saveTicketKey{}, ticket), callTimeout)
		defer cancel()
		if err := server.tools.connectOnce(ctx); err != nil {
			return nil, fmt.Errorf("nothing was done, and the next call connects again: %w", err)
		}
		result, err := handle(ctx, input)
		if err != nil {
			return nil, err
		}
		return encodeResult(result)
	}
	tool.InputSchema = buildSchema[Input]()
	server.AddTool(tool, func(ctx context.Context, request *mcp.CallToolRequest) (*mcp.CallToolResult, error) {
		result := new(mcp.CallToolResult)
		if text, err := runCall(ctx, request); err != nil {
			result.SetError(shortenError(err))
		} else {
			result.Content, result.StructuredContent = []mcp.Content{&mcp.TextContent{Text: string(text)}}, json.RawMessage(text)
		}
		return result, nil
	})
}
