// Package mcpserver offers cutlog to coding agents as Model Context Protocol tools.
package mcpserver

import (
	"bytes"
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

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/version"
)

const (
	callTimeout = 30 * time.Second
	// Responses are paged, because they go into a model's context.
	maxTextBytes     = 256 << 10
	defaultItemCount = 200
	maxItemCount     = 2000
	// maxContinuationCount bounds tools.continuations.
	maxContinuationCount = 1024
	saveToolName         = "save_change"
)

const instructions = `cutlog is a version store that many agents edit at once. Read a file, then pass its version ` +
	`as base_version to save_change ` +
	`(0 for a new file). If the status is "conflict", nothing was changed: read the file again, redo the edit and save again.`

type tools struct {
	store     *client.Client
	agentName string

	mutex sync.Mutex
	// agent is opened by the first save, so that a reader's token suffices for the other tools.
	agent atomic.Pointer[client.Agent]
	// unresolvedSaves maps the sequence of each save that timed out to its unresolvedSave.
	unresolvedSaves sync.Map
	order           *saveOrder
	// continuations holds the position of each recent next_offset, so that a call without at continues in the same tree.
	continuations *lru.Cache[continuation, continuedPosition]
}

// Serve runs one session, which saves as agentName, until input or ctx ends.
func Serve(ctx context.Context, store *client.Client, agentName string, input io.Reader, output io.Writer) error {
	continuations, err := lru.New[continuation, continuedPosition](maxContinuationCount)
	if err != nil {
		return err
	}
	server := mcp.NewServer(&mcp.Implementation{Name: "cutlog", Version: version.Get()}, &mcp.ServerOptions{Instructions: instructions})
	t := &tools{store: store, agentName: agentName, order: newSaveOrder(), continuations: continuations}
	server.AddReceivingMiddleware(t.order.attachTickets)
	readOnly := &mcp.ToolAnnotations{ReadOnlyHint: true}
	addTool(server, &mcp.Tool{Name: "read_file", Annotations: readOnly, Description: "Read a file and its version."}, t.readFile)
	addTool(server, &mcp.Tool{
		Name: "list_files", Annotations: readOnly, Description: "List the files under a directory, recursively, with their versions.",
	}, t.listFiles)
	addTool(server, &mcp.Tool{Name: saveToolName, Description: "Save one atomic change to one or more files, and return its outcome."},
		t.saveChange)
	addTool(server, &mcp.Tool{Name: "get_outcome", Annotations: readOnly, Description: "Get the outcome of a saved change."}, t.getOutcome)
	addTool(server, &mcp.Tool{
		Name: "read_history", Annotations: readOnly, Description: "List changes, newest first, including those that lost a conflict.",
	}, t.readHistory)
	addTool(server, &mcp.Tool{Name: "show_change", Annotations: readOnly, Description: "Show one change as a patch."}, t.showChange)
	return server.Run(ctx, &connection{input: input, output: &lineWriter{output: output}, order: t.order})
}

// addTool bounds each call, and sends the result in the HTTP API's JSON form.
func addTool[Input any](server *mcp.Server, tool *mcp.Tool, handle func(context.Context, Input) (any, error)) {
	mcp.AddTool(server, tool, func(ctx context.Context, request *mcp.CallToolRequest, input Input) (*mcp.CallToolResult, any, error) {
		// The SDK's decoder replaces lone surrogates and invalid UTF-8, and keeps the last of repeated names.
		if arguments := request.Params.Arguments; len(arguments) > 0 {
			if _, err := jsontext.NewDecoder(bytes.NewReader(arguments)).ReadValue(); err != nil {
				return nil, nil, fmt.Errorf("nothing was done, because the arguments are malformed: %w", err)
			}
		}
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		result, err := handle(ctx, input)
		if err != nil {
			return nil, nil, err
		}
		encoded, err := json.Marshal(result)
		text := jsontext.Value(encoded)
		if err == nil {
			err = text.Format() // this undoes the escapes of <, > and &, which a model would copy into its edits
		}
		return &mcp.CallToolResult{Content: []mcp.Content{&mcp.TextContent{Text: string(text)}}}, json.RawMessage(text), err
	})
}
