package loadgen

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// retryWithRebase is the loop of docs/rebase.md.
func (w *httpWriter) retryWithRebase(ctx context.Context, _ client.Change, receipt client.Receipt) (client.Receipt, error) {
	for firstPosition, attemptStart := receipt.Position, time.Now(); receipt.Status == change.StatusConflict; {
		route := fmt.Sprintf("/v1/agents/%s/changes/%d", w.name, receipt.Sequence)
		turnPath := fmt.Sprintf("%s/turn?first_position=%d&attempt_duration=%dms", route, firstPosition, time.Since(attemptStart).Milliseconds())
		var turn struct{ Position uint64 }
		for turn.Position == 0 {
			call := httpCall{method: http.MethodPost, path: turnPath, readResponse: decodeJSONInto(&turn)}
			if _, err := w.connection.sendWithRetries(ctx, call); err != nil {
				return receipt, err
			}
		}
		attemptStart = time.Now()
		fields := map[string]json.RawMessage{"epoch": fmt.Append(nil, w.Epoch)}
		err := w.connection.getResource(ctx, fmt.Sprintf("%s/rebase?at=latest&min_position=%d", route, turn.Position), decodeJSONInto(&fields))
		if errors.Is(err, apierror.MergeConflict) {
			break
		} else if err != nil {
			return receipt, err
		}
		if receipt, err = w.saveFields(ctx, fields); err != nil {
			return receipt, err
		}
	}
	return receipt, nil
}

// saveFields returns a receipt with the sequence even after an error.
func (w *httpWriter) saveFields(ctx context.Context, fields map[string]json.RawMessage) (receipt client.Receipt, err error) {
	sequence, body := w.NextSequence, new(bytes.Buffer)
	w.NextSequence++
	if err = json.NewEncoder(body).Encode(fields); err == nil {
		receipt, err = w.sendChange(ctx, sequence, body)
	}
	if err == nil && receipt.Position == 0 {
		receipt, err = w.connection.waitForOutcome(ctx, w.name, sequence)
	}
	receipt.Sequence = sequence
	return receipt, err
}
