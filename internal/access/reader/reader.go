package reader

import (
	"context"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// DefaultPublishTimeout is how long a read waits for its position to be published.
	DefaultPublishTimeout = 10 * time.Second
	// QueryGrace is the time to allow for a response beyond the publish timeout, so
	// that a timeout of 0 means "do not wait for the position".
	QueryGrace = 2 * time.Second
)

// Tag is a name for a position.
type Tag = protocol.Tag

// Reader is cheap to construct, holds no resources, and is safe for concurrent use.
type Reader struct {
	dialer         *transport.Dialer
	indexers       *indexquery.Client
	sequencers     *control.Client
	cache          content.Cache
	publishTimeout time.Duration
	// minPosition, if not nil, replaces the dialer's seen position in a read at Latest.
	minPosition      *uint64
	omitsLargeValues bool
	confirmsCache    bool
	skipUndecodable  func(change.Entry, error)
	// sharesContent lets queryFiles return the cache's own memory.
	sharesContent bool
}

// New returns a Reader that reaches the nodes through dialer.
func New(dialer *transport.Dialer) *Reader {
	return &Reader{
		dialer: dialer, indexers: indexquery.NewClient(dialer), sequencers: control.NewClient(dialer),
		cache: content.GetProcessCache(dialer.Views.Get().HistoryID), publishTimeout: DefaultPublishTimeout,
	}
}

// WithMinPosition returns a copy of r whose reads at protocol.LatestName return position or a later one.
func (r *Reader) WithMinPosition(position uint64) *Reader {
	copied := *r
	copied.minPosition = &position
	return &copied
}

// WithSeenPosition is WithMinPosition at the newest position that this client has seen.
func (r *Reader) WithSeenPosition() *Reader { return r.WithMinPosition(r.dialer.GetSeenPosition()) }

// WithPublishTimeout returns a copy of r that waits up to timeout for a position.
func (r *Reader) WithPublishTimeout(timeout time.Duration) *Reader {
	copied := *r
	copied.publishTimeout = timeout
	return &copied
}

// WithStreamTimeout returns a copy of r whose streams fail when no indexer has responded
// for timeout plus QueryGrace. Otherwise they retry until their context ends.
func (r *Reader) WithStreamTimeout(timeout time.Duration) *Reader {
	copied := *r
	copied.indexers = r.indexers.WithPageTimeout(timeout + QueryGrace)
	return &copied
}

// WithBoundedCalls returns a copy of r whose stream timeout applies to every request of its reads.
func (r *Reader) WithBoundedCalls() *Reader {
	copied := *r
	copied.indexers = r.indexers.WithBoundedCalls()
	return &copied
}

// WithRelays returns a copy of r that reads the slots which its node cannot reach through the gateways that findRelay names.
func (r *Reader) WithRelays(findRelay indexquery.FindRelayFunc) *Reader {
	copied := *r
	copied.indexers = r.indexers.WithRelays(findRelay)
	return &copied
}

// WithRepeatedReads returns a copy of r for the reads after a conflict, which may pass an indexer's backlog.
func (r *Reader) WithRepeatedReads() *Reader {
	copied := *r
	copied.indexers = r.indexers.WithRepeatedReads()
	return &copied
}

// WithStartAfter returns a copy of r whose listings, trees and differences have only the paths after path.
func (r *Reader) WithStartAfter(path string) *Reader {
	copied := *r
	copied.indexers = r.indexers.WithStartAfter(path)
	return &copied
}

// WithoutLargeValues returns a copy of r whose streams have bounded elements. ReadTree and ReadEntries omit
// content above protocol.LargeFileBytes, and ListHistory reduces a large change to its Position, with Status 0.
func (r *Reader) WithoutLargeValues() *Reader {
	copied := *r
	copied.omitsLargeValues = true
	return &copied
}

// WithUndecodableSkipped returns a copy of r whose ReadTree and ReadEntries pass a version that does not decode to skip, and continue.
func (r *Reader) WithUndecodableSkipped(skip func(change.Entry, error)) *Reader {
	copied := *r
	copied.skipUndecodable = skip
	return &copied
}

// WithCache returns a copy of r that uses cache instead of the process's.
func (r *Reader) WithCache(cache content.Cache) *Reader {
	copied := *r
	copied.cache = cache
	return &copied
}

// WithConfirmedCache returns a copy of r that uses cached content only after an indexer has responded for that version,
// so that a redaction applies even if this process's view is old.
func (r *Reader) WithConfirmedCache() *Reader {
	copied := *r
	copied.confirmsCache = true
	return &copied
}

// withSharedContent returns a copy of r for a caller that modifies no content.
func (r *Reader) withSharedContent() *Reader {
	copied := *r
	copied.sharesContent = true
	return &copied
}

// WithoutCache returns a copy of r whose reads neither use nor fill the content cache.
func (r *Reader) WithoutCache() *Reader { return r.WithCache(content.Cache{}) }

// GetCache returns the cache for saves, which use what r has read as delta bases.
func (r *Reader) GetCache() content.Cache { return r.cache }

// selectPosition leaves time for the response before the deadline of ctx, so that
// the caller gets PositionNotPublished rather than a timeout.
func (r *Reader) selectPosition(ctx context.Context, position uint64) protocol.PositionSelector {
	wait := r.publishTimeout
	if deadline, found := ctx.Deadline(); found {
		remaining := max(time.Until(deadline), 0)
		wait = min(wait, remaining-min(remaining/4, time.Second))
	}
	return protocol.PositionSelector{Position: position, Wait: wait}
}

var atHead = protocol.PositionSelector{Mode: protocol.AtHead}

func (r *Reader) selectLatest(ctx context.Context) protocol.PositionSelector {
	selected := r.selectPosition(ctx, r.dialer.GetSeenPosition())
	if selected.Mode = protocol.AtLatest; r.minPosition != nil {
		selected.Position = *r.minPosition
	}
	return selected
}

// parseAt interprets a position, a tag, protocol.LatestName, or the head: "" or "head".
func (r *Reader) parseAt(ctx context.Context, at string) (protocol.PositionSelector, error) {
	if at == "" || strings.EqualFold(at, "head") {
		return atHead, nil
	}
	if at == protocol.LatestName && (r.minPosition != nil || !r.dialer.Views.Get().HasLatestTag) {
		return r.selectLatest(ctx), nil
	}
	position, err := strconv.ParseUint(at, 10, 64)
	if err != nil {
		if protocol.ValidateTagName(at) != nil {
			return protocol.PositionSelector{}, apierror.New(apierror.InvalidArgument, "%.256q is neither a position nor a tag name", at)
		}
		position, err = indexquery.RunWithCallTimeout(ctx, r.indexers, func(ctx context.Context) (uint64, error) {
			return r.sequencers.GetTag(ctx, at)
		})
	}
	return r.selectPosition(ctx, position), err
}

// ResolvePosition returns the position that at names. A decimal one may not be published yet.
func (r *Reader) ResolvePosition(ctx context.Context, at string) (uint64, error) {
	selected, err := r.parseAt(ctx, at)
	if err != nil || selected.Mode == protocol.AtPosition {
		return selected.Position, err
	}
	head, err := r.indexers.GetState(ctx, selected)
	return head.Position, err
}

// ResolvePublishedPosition is ResolveState without the hashes. It needs no request for a position that this client has seen.
func (r *Reader) ResolvePublishedPosition(ctx context.Context, at string) (uint64, error) {
	selected, err := r.parseAt(ctx, at)
	isRetained := selected.Position >= r.dialer.Views.Get().Retention.Oldest
	if err != nil || selected.Mode == protocol.AtPosition && selected.Position <= r.dialer.GetSeenPosition() && isRetained {
		return selected.Position, err
	}
	head, err := r.indexers.GetState(ctx, selected)
	return head.Position, err
}

// ResolveState waits for the position that at names, and returns its hashes.
func (r *Reader) ResolveState(ctx context.Context, at string) (change.Head, error) {
	selected, err := r.parseAt(ctx, at)
	if err != nil {
		return change.Head{}, err
	}
	return r.indexers.GetState(ctx, selected)
}

// GetHead returns a position no older than any that a client has seen.
func (r *Reader) GetHead(ctx context.Context) (change.Head, error) {
	return r.indexers.GetState(ctx, atHead)
}

// GetState waits for position, and returns its hashes.
func (r *Reader) GetState(ctx context.Context, position uint64) (change.Head, error) {
	return r.indexers.GetState(ctx, r.selectPosition(ctx, position))
}

func (r *Reader) waitForPosition(ctx context.Context, position uint64) error {
	if position <= r.dialer.GetSeenPosition() {
		return nil
	}
	_, err := r.GetState(ctx, position)
	return err
}

// ListTags returns every tag, sorted by name.
func (r *Reader) ListTags(ctx context.Context) ([]Tag, error) {
	return indexquery.RunWithCallTimeout(ctx, r.indexers, r.sequencers.ListTags)
}

// SetTag waits for position, and then creates or moves a tag.
func (r *Reader) SetTag(ctx context.Context, name string, position uint64) error {
	if err := protocol.ValidateTagName(name); err != nil {
		return err
	}
	if err := r.waitForPosition(ctx, position); err != nil {
		return err
	}
	return r.sequencers.PutTag(ctx, name, position)
}

// DeleteTag deletes a tag.
func (r *Reader) DeleteTag(ctx context.Context, name string) error {
	if err := protocol.ValidateTagName(name); err != nil {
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
