package loadgen

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/apierror"
	"github.com/civet-labs/cutlog/internal/change"
)

const retryDelay = 20 * time.Millisecond

// httpWriter saves as a simple HTTP client does: one request for each save,
// which waits for the outcome, and one save at a time.
type httpWriter struct {
	pool         *gatewayPool
	transport    *http.Transport
	gatewayIndex int
	agentPath    string
	Epoch        uint64 `json:"epoch"`
	NextSequence uint64 `json:"next_sequence"`
}

type httpOperation struct {
	Kind         change.Kind `json:"op"`
	Path         string      `json:"path"`
	BaseVersion  *uint64     `json:"base_version,omitempty"`
	BaseSequence uint64      `json:"base_sequence,omitempty"`
	Content      *string     `json:"content,omitempty"`
}

type httpChange struct {
	Epoch            uint64          `json:"epoch"`
	RequiresPrevious bool            `json:"requires_previous,omitempty"`
	Files            []httpOperation `json:"files"`
}

func openHTTPWriter(ctx context.Context, pool *gatewayPool, transport *http.Transport, name string, index int) (*httpWriter, error) {
	writer := &httpWriter{pool: pool, transport: transport, gatewayIndex: index, agentPath: "/v1/agents/" + name}
	if err := writer.sendWithRetries(ctx, http.MethodPost, writer.agentPath+"/open", nil, writer); err != nil {
		return nil, err
	}
	return writer, checkUnusedAgent(writer.NextSequence)
}

func (w *httpWriter) encodeRequest(request *request) ([]byte, error) {
	body := httpChange{w.Epoch, request.RequiresPrevious, make([]httpOperation, len(request.Operations))}
	for index := range request.Operations {
		operation, file := &request.Operations[index], &body.Files[index]
		*file = httpOperation{Kind: operation.Kind, Path: operation.Path, BaseSequence: operation.BaseSequence}
		if operation.BaseSequence == 0 {
			file.BaseVersion = &operation.BaseVersion
		}
		if content := request.contents[index]; content != nil {
			file.Content = new(string(*content)) // generated content is ASCII
		}
	}
	return json.Marshal(body)
}

func (w *httpWriter) submit(ctx context.Context, request *request, observer client.Observer) (uint64, error) {
	body, err := w.encodeRequest(request)
	if err != nil {
		return 0, err
	}
	sequence := w.NextSequence
	method, path := http.MethodPut, fmt.Sprintf("%s/changes/%d?wait=outcome", w.agentPath, sequence)
	for {
		var receipt client.Receipt
		err := w.sendWithRetries(ctx, method, path, body, &receipt)
		if err == nil {
			w.NextSequence = sequence + 1
		}
		observer(receipt, err)
		if err != nil || receipt.Status != change.StatusDurable {
			return sequence, nil //nolint:nilerr // the observer has received err
		}
		method, body = http.MethodGet, nil
	}
}

// sendWithRetries repeats a request until it has a definite answer or ctx ends.
func (w *httpWriter) sendWithRetries(ctx context.Context, method, path string, body []byte, answer any) error {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		var healthContext context.Context
		w.gatewayIndex, healthContext = w.pool.selectGateway(w.gatewayIndex)
		err := w.sendRequest(ctx, healthContext, method, path, body, answer)
		if err == nil {
			return nil
		}
		switch code := apierror.From(err).Code; {
		case code != apierror.Unavailable && isFirstAttempt && method == http.MethodPut:
			return err
		case code != apierror.Unavailable && code != apierror.Overloaded, ctx.Err() != nil:
			// An earlier attempt may have stored the change, so this is not a refusal.
			return apierror.New(apierror.Unavailable, "%s %s: %v", method, path, err)
		case !isFirstAttempt:
			time.Sleep(retryDelay)
		}
	}
}

func (w *httpWriter) sendRequest(ctx, healthContext context.Context, method, path string, body []byte, answer any) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if healthContext != nil {
		defer context.AfterFunc(healthContext, cancel)()
	}
	target := w.pool.gateways[w.gatewayIndex]
	request, err := http.NewRequestWithContext(ctx, method, target.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if w.pool.token != "" {
		request.Header.Set("Authorization", "Bearer "+w.pool.token)
	}
	response, err := w.transport.RoundTrip(request)
	if err != nil {
		w.gatewayIndex++
		return err
	}
	defer response.Body.Close()
	target.hasAnswered.Store(true)
	if response.StatusCode != http.StatusOK {
		return apierror.ReadResponse(response)
	}
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, answer)
}
