// Package reader answers reads from indexers, log servers and sequencers, for
// the public client and the gateway.
package reader

import (
	"context"
	"errors"
	"iter"

	"github.com/civet-labs/cutlog/internal/change"
	"github.com/civet-labs/cutlog/internal/cluster"
	"github.com/civet-labs/cutlog/internal/content"
)

type Reader struct{}
type File struct {
	change.Entry
	Content []byte
}
type HistoryFilter struct {
	From, To            uint64
	Agent, Path, Prefix string
}
type HistoryEvent struct {
	Change   *change.Published
	Position uint64
}
type Tag struct {
	Name     string `json:"name"`
	Position uint64 `json:"position"`
}

var errPending = errors.ErrUnsupported

func failSequence[T any]() iter.Seq2[T, error] {
	return func(yield func(T, error) bool) { yield(*new(T), errPending) }
}

// Encoder returns the encoder for saves, which uses what r has read as delta bases.
func (r *Reader) Encoder() *content.Encoder                    { return nil }
func (r *Reader) GetHead(context.Context) (change.Head, error) { return change.Head{}, errPending }
func (r *Reader) GetState(context.Context, uint64) (change.Head, error) {
	return change.Head{}, errPending
}
func (r *Reader) ResolvePosition(context.Context, string) (uint64, error) { return 0, errPending }
func (r *Reader) StatFile(context.Context, uint64, string) (change.Entry, error) {
	return change.Entry{}, errPending
}
func (r *Reader) StatFiles(context.Context, uint64, []string) ([]change.Entry, error) {
	return nil, errPending
}
func (r *Reader) ReadFile(context.Context, uint64, string) (File, error)      { return File{}, errPending }
func (r *Reader) ReadFiles(context.Context, uint64, []string) ([]File, error) { return nil, errPending }
func (r *Reader) ListFiles(context.Context, uint64, string) iter.Seq2[change.Entry, error] {
	return failSequence[change.Entry]()
}
func (r *Reader) ReadTree(context.Context, uint64, string) iter.Seq2[File, error] {
	return failSequence[File]()
}
func (r *Reader) ListDifferences(context.Context, uint64, uint64, string) iter.Seq2[change.Difference, error] {
	return failSequence[change.Difference]()
}
func (r *Reader) ReadContent(context.Context, change.Entry) ([]byte, error) { return nil, errPending }
func (r *Reader) ReadEntries(context.Context, iter.Seq[change.Entry]) iter.Seq2[File, error] {
	return failSequence[File]()
}
func (r *Reader) ListHistory(context.Context, HistoryFilter) iter.Seq2[*change.Published, error] {
	return failSequence[*change.Published]()
}
func (r *Reader) FollowHistory(context.Context, HistoryFilter) iter.Seq2[HistoryEvent, error] {
	return failSequence[HistoryEvent]()
}
func (r *Reader) GetChange(context.Context, uint64) (*change.Published, error) {
	return nil, errPending
}
func (r *Reader) ReadChangeFile(context.Context, uint64, string) (File, error) {
	return File{}, errPending
}
func (r *Reader) ListTags(context.Context) ([]Tag, error)            { return nil, errPending }
func (r *Reader) SetTag(context.Context, string, uint64) error       { return errPending }
func (r *Reader) DeleteTag(context.Context, string) error            { return errPending }
func (r *Reader) GetStatus(context.Context) (*cluster.Status, error) { return nil, errPending }

// LoadDeltaBase reads the given version of path into the encoder's cache, if a put of
// size bytes gains from it. It returns within a few milliseconds and never fails.
func (r *Reader) LoadDeltaBase(ctx context.Context, path string, version uint64, size int) {}
