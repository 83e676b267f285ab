package loadgen

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

const retryDelay = 20 * time.Millisecond

// httpWriter saves as a simple HTTP client does: one request for each save,
// which waits for the outcome, and one save at a time.
type httpWriter struct {
	pool         *gatewayPool
	transport    http.RoundTripper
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
	Content      rawText     `json:"content,omitzero"`
}

// rawText is encoded as a JSON string without a copy.
type rawText struct{ text *[]byte }

// MarshalText implements encoding.TextMarshaler. Generated content is ASCII.
func (t rawText) MarshalText() ([]byte, error) { return *t.text, nil }

type httpChange struct {
	Epoch            uint64          `json:"epoch"`
	RequiresPrevious bool            `json:"requires_previous,omitempty"`
	Files            []httpOperation `json:"files"`
}

func openHTTPWriter(ctx context.Context, pool *gatewayPool, transport http.RoundTripper, name string, index int) (*httpWriter, error) {
	writer := &httpWriter{pool: pool, transport: transport, gatewayIndex: index, agentPath: "/v1/agents/" + name}
	if err := writer.openAgent(ctx); err != nil {
		return nil, err
	}
	return writer, checkUnusedAgent(writer.NextSequence)
}

func (w *httpWriter) encodeRequest(output io.Writer, request *request) error {
	body := httpChange{w.Epoch, request.RequiresPrevious, make([]httpOperation, len(request.Operations))}
	for index := range request.Operations {
		operation, file := &request.Operations[index], &body.Files[index]
		*file = httpOperation{Kind: operation.Kind, Path: operation.Path, BaseSequence: operation.BaseSequence, Content: rawText{request.contents[index]}}
		if operation.BaseSequence == 0 {
			file.BaseVersion = &operation.BaseVersion
		}
	}
	return json.NewEncoder(output).Encode(body)
}

func (w *httpWriter) submit(ctx context.Context, request *request, observer client.Observer) (uint64, error) {
	sequence := w.NextSequence
	path := fmt.Sprintf("%s/changes/%d?wait=outcome", w.agentPath, sequence)
	receipt, err := w.sendChange(ctx, path, request)
	if err != nil && apierror.From(err).Code != apierror.Unavailable {
		return 0, err
	}
	if err == nil {
		w.NextSequence = sequence + 1
	}
	for observer(receipt, err); err == nil && receipt.Status == change.StatusDurable; observer(receipt, err) {
		_, err = w.sendWithRetries(ctx, http.MethodGet, path, nil, &receipt)
	}
	return sequence, nil
}

// openAgent opens conditionally, so that an attempt without an answer cannot fence a later one.
func (w *httpWriter) openAgent(ctx context.Context) error {
	for {
		_, err := w.sendWithRetries(ctx, http.MethodPost, fmt.Sprintf("%s/open?previous_epoch=%d", w.agentPath, w.Epoch), nil, w)
		if !errors.Is(err, apierror.Fenced) {
			return err
		}
		if _, err = w.sendWithRetries(ctx, http.MethodGet, w.agentPath, nil, w); err != nil {
			return err
		}
	}
}

// sendChange returns Unavailable unless the change is durable or can never appear.
func (w *httpWriter) sendChange(ctx context.Context, path string, request *request) (receipt client.Receipt, err error) {
	body := requestBufferPool.Get().(*bytes.Buffer)
	body.Reset()
	if err := w.encodeRequest(body, request); err != nil {
		return receipt, err
	}
	retryCount, err := w.sendWithRetries(ctx, http.MethodPut, path, body.Bytes(), &receipt)
	if err == nil && retryCount == 0 {
		requestBufferPool.Put(body) // http.Transport may still read the body of a failed attempt
	}
	if err != nil && retryCount > 0 {
		// An earlier attempt may have stored the change, so this is not a refusal.
		err = apierror.New(apierror.Unavailable, "PUT %s: %v", path, err)
	}
	return receipt, err
}

// sendWithRetries repeats a request until it has a definite answer or ctx ends.
// Overloaded is definite only for the first attempt of a PUT.
func (w *httpWriter) sendWithRetries(ctx context.Context, method, path string, body []byte, answer any) (retryCount int, err error) {
	for ; ; retryCount++ {
		var healthContext context.Context
		w.gatewayIndex, healthContext = w.pool.selectGateway(w.gatewayIndex)
		if err = w.sendRequest(ctx, healthContext, method, path, body, answer); err == nil || ctx.Err() != nil {
			return retryCount, err
		}
		code, isFirstPut := apierror.From(err).Code, method == http.MethodPut && retryCount == 0
		if code != apierror.Unavailable && (code != apierror.Overloaded || isFirstPut) {
			return retryCount, err
		}
		if retryCount > 0 {
			time.Sleep(retryDelay)
		}
	}
}

func (w *httpWriter) sendRequest(ctx, healthContext context.Context, method, path string, body []byte, answer any) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if healthContext != nil {
		defer context.AfterFunc(healthContext, cancel)()
	} else {
		go w.pool.cancelWhenAnotherIsHealthy(ctx, w.gatewayIndex, cancel)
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
