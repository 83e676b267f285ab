package indexer

import (
	"context"
	"errors"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/indexer/searcher"
	"github.com/civet-labs/cutlog/internal/server/indexer/slotstore"
)

// searchHandler serves protocol.SearchFilesCall, and is the searcher.Store.
type searchHandler struct {
	*slotReader
	searcher *searcher.Searcher
}

func newSearchHandler(lifetime context.Context, reader *slotReader) *searchHandler {
	handler := &searchHandler{slotReader: reader}
	handler.searcher = searcher.New(lifetime, handler)
	return handler
}

func (h *searchHandler) searchFiles(ctx context.Context, request *protocol.SearchFiles) (*protocol.SearchPage, error) {
	if _, err := h.prepareRead(ctx, protocol.PositionSelector{Position: request.Position}, request.Slots); err != nil {
		return nil, err
	}
	return readRetained(ctx, h.slotReader, func(ctx context.Context, retention *cluster.Retention) (*protocol.SearchPage, error) {
		if err := retention.CheckTree(request.Position); err != nil {
			return nil, err
		}
		return transport.RunSuspended(ctx, func(ctx context.Context) (*protocol.SearchPage, error) { return h.searcher.SearchPage(ctx, request) })
	})
}

func (h *searchHandler) GetHead(slot cluster.Slot) change.Head { return h.store.GetHead(slot) }

func (h *searchHandler) HasPointBacklog() bool {
	return h.environment.Calls.Admission.CountReadyTasks(protocol.PointClass) > 0
}

func (h *searchHandler) IsFirstMember(slots cluster.SlotSet) bool {
	return slices.Index(protocol.ListSearchMembers(h.environment.Views.Get(), slots.GetFirst()), h.environment.Self.ID) == 0
}

func (h *searchHandler) ListFiles(ctx context.Context, request *protocol.ReadTree) (*protocol.TreePage, error) {
	return h.readTree(ctx, request)
}

func (h *searchHandler) ReadFiles(ctx context.Context, request *protocol.ReadFiles) (*protocol.Files, error) {
	return h.readFiles(ctx, request)
}

// ListLocalFiles leaves every failure to ListFiles, because a load of the index has not waited for its position.
func (h *searchHandler) ListLocalFiles(ctx context.Context, request *protocol.ReadTree) (*protocol.TreePage, error) {
	return readRetained(ctx, h.slotReader, func(ctx context.Context, retention *cluster.Retention) (*protocol.TreePage, error) {
		page, _, err := h.store.ReadTree(ctx, request)
		if err != nil || retention.CheckTree(request.Position) != nil {
			return nil, searcher.ErrNotLocal
		}
		return page, nil
	})
}

func (h *searchHandler) ReadLocalFiles(ctx context.Context, request *protocol.ReadFiles) (*protocol.Files, error) {
	files, missing, err := h.store.ReadFiles(ctx, request.At.Position, request.Files, true)
	if errors.Is(err, slotstore.ErrNeedsArchive) || len(missing) > 0 {
		return nil, searcher.ErrNotLocal
	}
	return &protocol.Files{Position: request.At.Position, Files: files}, err
}
