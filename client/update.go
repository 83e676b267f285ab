package client

import (
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

// The bounds of the mean delay between two attempts of Update. Without it,
// every contender for a file would append a losing change for each winning one.
const (
	minUpdateBackoff = time.Millisecond
	maxUpdateBackoff = 250 * time.Millisecond
)

// Update reads path with ReadLatestFile, saves what edit returns, and starts again after
// a VersionMismatch, until ctx ends. Reading again cannot resolve any other conflict,
// so that receipt is returned. edit may run several times and may modify content,
// which is nil if the file does not exist. An error from edit ends the update
// and is returned as it is.
func (a *Agent) Update(ctx context.Context, path, message string, edit func(content []byte, exists bool) ([]byte, error)) (Receipt, error) {
	for delays := retry.NewBackoff(minUpdateBackoff, maxUpdateBackoff); ; {
		file, err := a.client.ReadLatestFile(ctx, path)
		if err != nil && !errors.Is(err, apierror.NotFound) {
			return Receipt{}, err
		}
		edited, err := edit(file.Content, err == nil)
		if err != nil {
			return Receipt{}, err
		}
		receipt, err := a.Save(ctx, Change{Message: message, Files: []Operation{Put(path, edited, BaseVersion(file.Version))}})
		if err != nil || len(receipt.Conflicts) == 0 || receipt.Conflicts[0].Reason != VersionMismatch {
			return receipt, err
		}
		if !retry.Sleep(ctx, delays.NextBackOff()) {
			return receipt, apierror.New(apierror.Unavailable, "update of %q: every attempt conflicted: %v", path, ctx.Err())
		}
	}
}
