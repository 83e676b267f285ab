package loadgen

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/stack"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const retryDelay = 20 * time.Millisecond

// httpConnection is a connection through the HTTP API. It caches nothing.
type httpConnection struct {
	pool           *gatewayPool
	transport      http.RoundTripper
	closeTransport func()
	isSerial       bool
	clientID       string
	gatewayIndex   atomic.Int64
	reads, saves   *httpQueue
}

// responseReader consumes a response with status 200.
type responseReader func(*http.Response) error

type httpCall struct {
	method, path string
	body         []byte
	readResponse responseReader
}

func decodeJSONInto(value any) responseReader {
	return func(response *http.Response) error {
		data, err := io.ReadAll(response.Body)
		if err != nil {
			return err
		}
		return json.Unmarshal(data, value)
	}
}

func (c *httpConnection) close() { c.closeTransport() }
func (c *httpConnection) abort() { c.closeTransport() }

func (c *httpConnection) readHeadFile(ctx context.Context, path string) (client.File, error) {
	return c.readFile(ctx, path, "")
}

func (c *httpConnection) readLatestFile(ctx context.Context, path string, minPosition uint64) (client.File, error) {
	return c.readFile(ctx, path, "?at=latest&min_position="+strconv.FormatUint(minPosition, 10))
}

func (c *httpConnection) readFile(ctx context.Context, path, query string) (file client.File, err error) {
	readResponse := func(response *http.Response) (err error) {
		if file.Version, err = strconv.ParseUint(response.Header.Get("Cutlog-Version"), 10, 64); err != nil {
			return err
		}
		content := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, change.MaxFileBytes)+bytes.MinRead))
		_, err = content.ReadFrom(response.Body)
		file.Content = content.Bytes()
		return errors.Join(err, file.Mode.UnmarshalText([]byte(response.Header.Get("Cutlog-Mode"))))
	}
	c.reads.enqueueRequest(ctx, func(ctx context.Context) {
		err = c.getResource(ctx, (&url.URL{Path: "/v1/files/" + path}).EscapedPath()+query, readResponse)
	})()
	return file, err
}

func formatReceiptPath(agent string, sequence uint64) string {
	return fmt.Sprintf("/v1/agents/%s/changes/%d?wait=outcome", agent, sequence)
}

func (c *httpConnection) waitForOutcome(ctx context.Context, agent string, sequence uint64) (receipt client.Receipt, err error) {
	for err == nil && receipt.Position == 0 {
		err = c.getResource(ctx, formatReceiptPath(agent, sequence), decodeJSONInto(&receipt))
	}
	return receipt, err
}

var archiveModes = map[fs.FileMode]change.Mode{0o644: change.ModeFile, 0o755: change.ModeExecutable}

func (c *httpConnection) readTree(ctx context.Context, position uint64, directory string) (listing checker.Listing, err error) {
	path := fmt.Sprintf("/v1/archive?at=%d&prefix=%s", position, url.QueryEscape(directory))
	err = c.getResource(ctx, path, func(response *http.Response) error {
		listing = checker.Listing{IsArchive: true}
		var content bytes.Buffer
		for archive := tar.NewReader(bufio.NewReaderSize(response.Body, 256<<10)); ; content.Reset() {
			header, err := archive.Next()
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			if _, err := content.ReadFrom(archive); err != nil {
				return err
			}
			listing.AddFile(change.Entry{Path: header.Name, Mode: archiveModes[header.FileInfo().Mode()]}, content.Bytes())
		}
	})
	if errors.Is(err, apierror.NotFound) { // the directory has no file at position
		return checker.Listing{IsArchive: true}, nil
	}
	return listing, err
}

// followHistory makes one attempt, because only the caller knows where to resume.
func (c *httpConnection) followHistory(ctx context.Context, from uint64, visit eventVisitor) error {
	path := fmt.Sprintf("/v1/history?follow=true&from=%d", from)
	return c.sendRequest(ctx, httpCall{method: http.MethodGet, path: path, readResponse: func(response *http.Response) error {
		for lines := bufio.NewReaderSize(response.Body, 64<<10); ; {
			batch, err := readBufferedLines(lines)
			if err != nil {
				return err
			}
			events, parseErrors := parseHistoryLines(batch)
			for index, event := range events {
				if err := parseErrors[index]; err != nil || !visit(event) {
					return err
				}
			}
		}
	}})
}

// readBufferedLines waits for one line, and adds the complete lines that have arrived with it.
func readBufferedLines(source *bufio.Reader) (lines [][]byte, _ error) {
	for hasLine := true; hasLine; {
		line, err := source.ReadBytes('\n')
		if err != nil {
			return nil, err
		}
		buffered, _ := source.Peek(source.Buffered()) // it needs no read
		lines, hasLine = append(lines, line), bytes.IndexByte(buffered, '\n') >= 0
	}
	return lines, nil
}

// parseHistoryLines uses several goroutines, because one cannot keep up with a burst (journal/agent-machine-cpu.md).
func parseHistoryLines(lines [][]byte) ([]client.HistoryEvent, []error) {
	const linesPerGoroutine = 12
	events, parseErrors := make([]client.HistoryEvent, len(lines)), make([]error, len(lines))
	parseFrom := func(first int) {
		for index := first; index < min(first+linesPerGoroutine, len(lines)); index++ {
			events[index], parseErrors[index] = parseHistoryLine(lines[index])
		}
	}
	var parsers sync.WaitGroup
	for first := linesPerGoroutine; first < len(lines); first += linesPerGoroutine {
		parsers.Go(func() {
			stack.Grow()
			parseFrom(first)
		})
	}
	parseFrom(0)
	parsers.Wait()
	return events, parseErrors
}

func parseHistoryLine(line []byte) (client.HistoryEvent, error) {
	if published := new(change.Published); published.UnmarshalJSON(line) == nil && published.Position != 0 {
		return client.HistoryEvent{Position: published.Position, Change: published}, nil
	}
	var other struct {
		Progress *uint64 `json:"progress"`
	}
	if json.Unmarshal(line, &other) != nil || other.Progress == nil {
		return client.HistoryEvent{}, fmt.Errorf("history line is %.256q, expected a change or progress", line)
	}
	return client.HistoryEvent{Position: *other.Progress}, nil
}

func (c *httpConnection) getResource(ctx context.Context, path string, readResponse responseReader) error {
	_, err := c.sendWithRetries(ctx, httpCall{method: http.MethodGet, path: path, readResponse: readResponse})
	return err
}

// sendWithRetries repeats a request until it has a definite response or ctx ends. Overloaded is definite only for
// the first attempt of a serial PUT. A pipelined one cannot give up its sequence, and may overtake its predecessor.
func (c *httpConnection) sendWithRetries(ctx context.Context, call httpCall) (retryCount int, err error) {
	for ; ; retryCount++ {
		if err = c.sendRequest(ctx, call); err == nil {
			return retryCount, nil
		}
		switch code := apierror.From(err).Code; {
		case code == apierror.Unavailable:
		case code == apierror.Overloaded && (!c.isSerial || call.method != http.MethodPut || retryCount > 0):
		case code == apierror.SequenceGap && !c.isSerial:
		default:
			return retryCount, err
		}
		if ctx.Err() != nil {
			return retryCount, apierror.New(apierror.Unavailable, "%v", err) // it would have been sent again, so it is no refusal
		}
		if retryCount > 0 {
			time.Sleep(retryDelay)
		}
	}
}

func (c *httpConnection) sendRequest(ctx context.Context, call httpCall) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	index, healthContext := c.pool.selectGateway(int(c.gatewayIndex.Load()))
	c.gatewayIndex.Store(int64(index))
	if healthContext != nil {
		defer context.AfterFunc(healthContext, cancel)()
	} else {
		go c.pool.cancelWhenAnotherIsHealthy(ctx, index, cancel)
	}
	target := c.pool.gateways[index]
	request, err := http.NewRequestWithContext(ctx, call.method, target.url+call.path, bytes.NewReader(call.body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(transport.ClientIDHeader, c.clientID)
	if c.pool.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.pool.token)
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		c.gatewayIndex.CompareAndSwap(int64(index), int64(index+1))
		return err
	}
	defer response.Body.Close()
	target.hasResponded.Store(true)
	if response.StatusCode != http.StatusOK {
		return apierror.ReadResponse(response)
	}
	return call.readResponse(response)
}
