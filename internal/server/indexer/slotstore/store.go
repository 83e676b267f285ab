// Package slotstore stores the rows and the content of an indexer's slots.
package slotstore

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var ErrSlotNotHeld = errors.New("the slot is not held")

type Options struct {
	FS          vfs.FS
	Directory   string
	Logger      *slog.Logger
	MemoryBytes int64
}
type Missing struct {
	File, Part int
	Entry      change.Entry
}
type Store struct{}

func Open(Options) (*Store, error)                                     { return nil, errors.ErrUnsupported }
func (*Store) Run(context.Context) error                               { return errors.ErrUnsupported }
func (*Store) Close() error                                            { return errors.ErrUnsupported }
func (*Store) GetSlots() (_ cluster.SlotSet)                           { return }
func (*Store) GetDamagedSlots() (_ cluster.SlotSet)                    { return }
func (*Store) GetHead(cluster.Slot) (_ change.Head)                    { return }
func (*Store) Create(cluster.Slot)                                     {}
func (*Store) Drop(cluster.Slot) error                                 { return errors.ErrUnsupported }
func (*Store) Append(cluster.SlotSet, change.Head, []protocol.SlotRow) {}
func (*Store) HasCapacity() bool                                       { return false }
func (*Store) AddContent(string, uint64, content.Part)                 {}
func (*Store) ReadFiles(context.Context, uint64, []protocol.FileQuery, bool) ([]protocol.StoredFile, []Missing, error) {
	return nil, nil, errors.ErrUnsupported
}
func (*Store) ReadTree(context.Context, *protocol.ReadTree) (*protocol.TreePage, []Missing, error) {
	return nil, nil, errors.ErrUnsupported
}
func (*Store) ReadDifferences(context.Context, *protocol.ReadDifferences) (*protocol.DifferencePage, error) {
	return nil, errors.ErrUnsupported
}
func (*Store) ReadPositions(context.Context, *protocol.ReadPositions) (*protocol.PositionPage, error) {
	return nil, errors.ErrUnsupported
}
func (*Store) ReadReceipts(context.Context, *protocol.ReadReceipts) (*protocol.Receipts, error) {
	return nil, errors.ErrUnsupported
}
func (*Store) Export(context.Context, cluster.Slot, io.Writer) error { return errors.ErrUnsupported }
func (*Store) Import(context.Context, cluster.Slot, io.Reader) error { return errors.ErrUnsupported }
