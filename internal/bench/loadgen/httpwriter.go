package loadgen

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/stack"
)

// httpWriter sends one request for each save, which waits for the outcome.
type httpWriter struct {
	connection *httpConnection
	name       string

	Epoch        uint64 `json:"epoch"`
	NextSequence uint64 `json:"next_sequence"`
}

// openAgent opens conditionally, so that an attempt without a response cannot fence a later one.
func (c *httpConnection) openAgent(ctx context.Context, name string) (agentWriter, uint64, error) {
	writer, agentPath := &httpWriter{connection: c, name: name}, "/v1/agents/"+name
	for {
		openPath := fmt.Sprintf("%s/open?previous_epoch=%d", agentPath, writer.Epoch)
		_, err := c.sendWithRetries(ctx, httpCall{method: http.MethodPost, path: openPath, readResponse: decodeJSONInto(writer)})
		if !errors.Is(err, apierror.Fenced) {
			return writer, writer.NextSequence, err
		}
		if err = c.getResource(ctx, agentPath, decodeJSONInto(writer)); err != nil {
			return nil, 0, err
		}
	}
}

// submit returns at once unless the connection is serial.
func (w *httpWriter) submit(ctx context.Context, request *request, observer client.Observer) (uint64, error) {
	sequence, body := w.NextSequence, requestBufferPool.Get().(*bytes.Buffer)
	body.Reset()
	encodeJSONChange(body, w.Epoch, request)
	deliverReceipts := func(receipt client.Receipt, err error) {
		if observer(receipt, err); err == nil && receipt.Status == change.StatusDurable {
			observer(w.connection.waitForOutcome(ctx, w.name, sequence))
		}
	}
	if !w.connection.isSerial {
		w.NextSequence++
		var receipt client.Receipt
		var err error
		send := w.connection.saves.enqueueRequest(ctx, func(ctx context.Context) { receipt, err = w.sendChange(ctx, sequence, body) })
		go func() {
			stack.Grow()
			send()
			deliverReceipts(receipt, err)
		}()
		return sequence, nil
	}
	receipt, err := w.sendChange(ctx, sequence, body)
	if err != nil && apierror.From(err).Code != apierror.Unavailable {
		return 0, err
	}
	if err == nil {
		w.NextSequence++
	}
	deliverReceipts(receipt, err)
	return sequence, nil
}

// sendChange returns Unavailable unless the change is durable or can never appear.
func (w *httpWriter) sendChange(ctx context.Context, sequence uint64, body *bytes.Buffer) (receipt client.Receipt, err error) {
	call := httpCall{http.MethodPut, formatReceiptPath(w.name, sequence), body.Bytes(), decodeJSONInto(&receipt)}
	retryCount, err := w.connection.sendWithRetries(ctx, call)
	if err == nil && retryCount == 0 {
		requestBufferPool.Put(body) // http.Transport may still read the body of a failed attempt
	}
	if err != nil && retryCount > 0 {
		// An earlier attempt may have stored the change, so this is not a refusal.
		err = apierror.New(apierror.Unavailable, "PUT %s: %v", call.path, err)
	}
	return receipt, err
}
