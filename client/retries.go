package client

import (
	"cmp"
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// retryPacer spaces the attempts of one edit. Without it, every contender for
// a file would append a losing change for each winning one.
type retryPacer struct {
	reader        *reader.Reader
	firstPosition uint64
	attemptStart  time.Time
}

func (c *Client) newRetryPacer() *retryPacer {
	return &retryPacer{reader: c.reader, attemptStart: time.Now()}
}

// waitForTurn separates the attempt that has lost from the next one. It fails only if ctx ends.
func (p *retryPacer) waitForTurn(ctx context.Context, lost Receipt) error {
	p.firstPosition = cmp.Or(p.firstPosition, lost.Position)
	path := reader.SelectContendedPath(lost.Conflicts)
	retry := reader.Retry{Path: path, FirstPosition: p.firstPosition, AttemptDuration: time.Since(p.attemptStart)}
	if !p.reader.WaitForTurn(ctx, retry) {
		return apierror.New(apierror.Unavailable, "every attempt conflicted, the last on %q: %v", path, ctx.Err())
	}
	p.attemptStart = time.Now()
	return nil
}
