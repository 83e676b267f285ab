package client

import (
	"cmp"
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// RetryPacer spaces the attempts of one edit. Without it, every contender for
// a file would append a losing change for each winning one. It is not safe for concurrent use.
type RetryPacer struct {
	reader        *reader.Reader
	firstPosition uint64
	attemptStart  time.Time
}

// NewRetryPacer returns the pacer of a custom retry loop. Call it directly before the first attempt.
func (c *Client) NewRetryPacer() *RetryPacer {
	return &RetryPacer{reader: c.reader, attemptStart: time.Now()}
}

// WaitForTurn separates the attempt that has lost from the next one. It fails only if ctx ends.
func (p *RetryPacer) WaitForTurn(ctx context.Context, lost Receipt) error {
	p.firstPosition = cmp.Or(p.firstPosition, lost.Position)
	path := reader.SelectContendedPath(lost.Conflicts)
	retry := reader.Retry{Path: path, FirstPosition: p.firstPosition, AttemptDuration: time.Since(p.attemptStart)}
	if !p.reader.WaitForTurn(ctx, retry) {
		return apierror.New(apierror.Unavailable, "every attempt conflicted, the last on %q: %v", path, ctx.Err())
	}
	p.attemptStart = time.Now()
	return nil
}
