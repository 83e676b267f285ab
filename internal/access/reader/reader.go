// Package reader answers reads from indexers, log servers and sequencers, for
// the public client and the gateway. docs/internals/reader.md describes it.
package reader

import (
	"context"
	"iter"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
	"github.com/civet-labs/cutlog/internal/rpc/logquery"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// DefaultPublishTimeout is how long a read waits for its position to be published.
	DefaultPublishTimeout = 10 * time.Second
	// QueryGrace is the time to allow for an answer beyond the publish timeout, so
	// that a timeout of 0 means "do not wait for the position".
	QueryGrace = 2 * time.Second
)

// Tag is a name for a position.
type Tag = protocol.Tag

// Reader is cheap to construct, holds no resources, and is safe for concurrent use.
type Reader struct {
	indexers   *indexquery.Client
	logServers contentSource
	sequencers *control.Client
	cache      content.Cache
	encoder    *content.Encoder
	// knownPosition is a position that is known to be published.
	knownPosition  *atomic.Uint64
	publishTimeout time.Duration
	skipsCache     bool
}

// New returns a Reader that reaches the nodes through dialer.
func New(dialer *transport.Dialer) *Reader {
	cache := content.GetProcessCache(dialer.Views.Get().HistoryID)
	return &Reader{
		indexers: indexquery.NewClient(dialer), logServers: logquery.NewClient(dialer), sequencers: control.NewClient(dialer),
		cache: cache, encoder: content.NewEncoder(cache), knownPosition: new(atomic.Uint64), publishTimeout: DefaultPublishTimeout,
	}
}

// WithPublishTimeout returns a copy of r that waits up to timeout for a position.
func (r *Reader) WithPublishTimeout(timeout time.Duration) *Reader {
	copied := *r
	copied.publishTimeout = timeout
	return &copied
}

// WithStreamTimeout returns a copy of r whose streams fail when no indexer has answered
// for timeout plus QueryGrace. Otherwise they retry until their context ends.
func (r *Reader) WithStreamTimeout(timeout time.Duration) *Reader {
	copied := *r
	copied.indexers = r.indexers.WithPageTimeout(timeout + QueryGrace)
	return &copied
}

// WithCache returns a copy of r that uses cache instead of the process's.
func (r *Reader) WithCache(cache content.Cache) *Reader {
	copied := *r
	copied.cache, copied.encoder = cache, content.NewEncoder(cache)
	return &copied
}

// WithoutCache returns a copy of r whose reads neither use nor fill the content cache.
func (r *Reader) WithoutCache() *Reader {
	copied := *r
	copied.skipsCache = true
	return &copied
}

// Encoder returns the encoder for saves, which uses what r has read as delta bases.
// Without the cache it is nil, so that saved content does not fill the cache either.
func (r *Reader) Encoder() *content.Encoder {
	if r.skipsCache {
		return nil
	}
	return r.encoder
}

// selectPosition leaves time for the answer before the deadline of ctx, so that
// the caller gets PositionNotPublished rather than a timeout.
func (r *Reader) selectPosition(ctx context.Context, position uint64) protocol.At {
	wait := r.publishTimeout
	if deadline, found := ctx.Deadline(); found {
		remaining := max(time.Until(deadline), 0)
		wait = min(wait, remaining-min(remaining/4, time.Second))
	}
	return protocol.At{Position: position, Wait: wait}
}

// parseAt interprets a position, a tag, or the head: "" or "head".
func (r *Reader) parseAt(ctx context.Context, at string) (protocol.At, error) {
	if at == "" || strings.EqualFold(at, "head") {
		return protocol.At{Head: true}, nil
	}
	position, err := strconv.ParseUint(at, 10, 64)
	if err != nil {
		if control.ValidateTagName(at) != nil {
			return protocol.At{}, apierror.New(apierror.InvalidArgument, "%.256q is neither a position nor a tag name", at)
		}
		position, err = r.sequencers.GetTag(ctx, at)
	}
	return r.selectPosition(ctx, position), err
}

// ResolvePosition returns the position that at names. A decimal one may not be published yet.
func (r *Reader) ResolvePosition(ctx context.Context, at string) (uint64, error) {
	selected, err := r.parseAt(ctx, at)
	if err != nil || !selected.Head {
		return selected.Position, err
	}
	head, err := r.GetHead(ctx)
	return head.Position, err
}

// ResolveState waits for the position that at names, and returns its hashes.
func (r *Reader) ResolveState(ctx context.Context, at string) (change.Head, error) {
	selected, err := r.parseAt(ctx, at)
	if err != nil {
		return change.Head{}, err
	}
	return r.queryState(ctx, selected)
}

// GetHead returns a position no older than any that a client has seen.
func (r *Reader) GetHead(ctx context.Context) (change.Head, error) {
	return r.queryState(ctx, protocol.At{Head: true})
}

// GetState waits for position, and returns its hashes.
func (r *Reader) GetState(ctx context.Context, position uint64) (change.Head, error) {
	return r.queryState(ctx, r.selectPosition(ctx, position))
}

func (r *Reader) queryState(ctx context.Context, at protocol.At) (change.Head, error) {
	head, err := r.indexers.GetState(ctx, at)
	// A lost race stores a lower position, which only costs a later query.
	if err == nil && head.Position > r.knownPosition.Load() {
		r.knownPosition.Store(head.Position)
	}
	return head, err
}

func (r *Reader) waitForPosition(ctx context.Context, position uint64) error {
	if position <= r.knownPosition.Load() {
		return nil
	}
	_, err := r.GetState(ctx, position)
	return err
}

// ListTags returns every tag, sorted by name.
func (r *Reader) ListTags(ctx context.Context) ([]Tag, error) { return r.sequencers.ListTags(ctx) }

// SetTag waits for position, and then creates or moves a tag.
func (r *Reader) SetTag(ctx context.Context, name string, position uint64) error {
	if err := control.ValidateTagName(name); err != nil {
		return err
	}
	if err := r.waitForPosition(ctx, position); err != nil {
		return err
	}
	return r.sequencers.PutTag(ctx, name, position)
}

// DeleteTag deletes a tag.
func (r *Reader) DeleteTag(ctx context.Context, name string) error {
	if err := control.ValidateTagName(name); err != nil {
		return err
	}
	return r.sequencers.DeleteTag(ctx, name)
}

// GetStatus returns the health of every node.
func (r *Reader) GetStatus(ctx context.Context) (*cluster.Status, error) {
	return r.sequencers.GetStatus(ctx)
}

// openLazily calls open at the start of each iteration, and yields its error or its elements.
func openLazily[T any](open func() (iter.Seq2[T, error], error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		elements, err := open()
		if err != nil {
			var zero T
			yield(zero, err)
			return
		}
		elements(yield)
	}
}
