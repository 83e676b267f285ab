package gitimport

import (
	"context"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/pathedit"
)

// editHistory finds who gave a path the state that it has at the head. It is safe for concurrent use.
type editHistory struct {
	*importRun
	// exactPosition is the newest position whose whole tree is an imported commit's, or 0.
	exactPosition uint64
	// firstUnfinishedPosition is where the oldest unfinished import began, or lineage.UnboundedPosition.
	firstUnfinishedPosition uint64
	// origins maps a position to its changeOrigin, and knownDeletions a path to a position that deleted it.
	origins, knownDeletions sync.Map
	knowsAllDeletions       bool
}

// loadEditHistory reads the history since exactPosition if it has fewer changes than the source has files, to save a query for each file.
func (r *importRun) loadEditHistory(ctx context.Context) (*editHistory, error) {
	history := &editHistory{
		importRun: r, exactPosition: r.lineage.FindImport(lineage.IsExactImport).Position, firstUnfinishedPosition: lineage.UnboundedPosition,
	}
	if unfinished := r.lineage.ListUnfinished(); len(unfinished) > 0 {
		history.firstUnfinishedPosition = unfinished[0].Position
	}
	filter := client.HistoryFilter{From: max(history.exactPosition, r.retention.GetLastExpired()) + 1, To: r.head.Position()}
	if filter.From > filter.To || filter.To-filter.From+1 >= r.result.FileCount {
		return history, nil
	}
	for published, err := range r.store.ListHistory(ctx, filter) {
		if err != nil {
			return nil, err
		}
		history.addDeletions(published)
	}
	history.knowsAllDeletions = true
	return history, nil
}

func (h *editHistory) statPath(ctx context.Context, position uint64, path string) (client.Entry, error) {
	entries, err := lineage.StatPaths(ctx, h.store.NewSnapshot(position), []string{path})
	if err != nil {
		return client.Entry{}, err
	}
	return entries[0], nil
}

// changeOrigin is the import that saved a change. It is zero for an agent's change, and for a collected one.
type changeOrigin struct {
	directory    string
	isUnfinished bool
	// isReplaceable means that the running import may overwrite the change's versions.
	isReplaceable bool
}

func (h *editHistory) findOrigin(ctx context.Context, position uint64) (changeOrigin, error) {
	cached, _ := h.origins.Load(position)
	origin, isCached := cached.(changeOrigin)
	if isCached || position < h.retention.Oldest {
		return origin, nil
	}
	containsChange := func(attempt lineage.Attempt) bool { return attempt.ContainsChange(position) }
	if position <= h.lineage.LegacyEnd || slices.ContainsFunc(h.lineage.Attempts, containsChange) {
		published, err := h.store.GetChange(ctx, position)
		if err != nil {
			return origin, err
		}
		origin = h.classifyChange(published)
	}
	h.origins.Store(position, origin)
	return origin, nil
}

// classifyChange lets an import replace what git has, and what an unfinished import left. The files of
// a directory are in no commit, so only that directory or the same agent's next one replaces them. A merged file has agents' edits.
func (h *editHistory) classifyChange(published *client.PublishedChange) changeOrigin {
	baseName := lineage.TrimJobSuffix(published.Agent)
	isOwnAgent := published.Agent == h.options.Agent || baseName == h.options.Agent
	for _, attempt := range slices.Backward(h.lineage.Attempts) {
		if attempt.IsWriterOf(published) {
			isUnfinished := attempt.IsUnfinished()
			isReplaceable := isUnfinished || attempt.Commit != "" || attempt.Directory == h.sourceID || isOwnAgent && h.directoryID != ""
			return changeOrigin{attempt.Directory, isUnfinished, isReplaceable && !strings.HasPrefix(published.Message, lineage.MergeMessagePrefix)}
		}
	}
	if published.Position > h.lineage.LegacyEnd {
		return changeOrigin{}
	}
	// Earlier releases recorded no writer. Their message counts only with an import's agent name, or a record of its commit.
	isImportAgent := isOwnAgent || strings.HasSuffix(baseName, DefaultAgent)
	if commit := lineage.ParseLegacyMessage(published.Message); commit != "" {
		record := h.lineage.FindImport(func(record protocol.ImportRecord) bool { return record.Commit == commit })
		if isImportAgent || record.Position >= published.Position {
			return changeOrigin{isUnfinished: published.Position > h.lineage.Newest.Position, isReplaceable: true}
		}
	}
	return changeOrigin{isReplaceable: isImportAgent && strings.HasPrefix(published.Message, lineage.DirectoryMessagePrefix)}
}

// pathEdit is an applied put or deletion. The entry of a deletion has only its path, and that of a put may lack its mode.
type pathEdit struct {
	published *client.PublishedChange
	entry     client.Entry
}

// listEdits yields the retained edits of path after position start and through position end, newest first.
func (h *editHistory) listEdits(ctx context.Context, path string, start, end uint64) iter.Seq2[pathEdit, error] {
	return func(yield func(pathEdit, error) bool) {
		if start = max(start, h.retention.GetLastExpired()); start >= end {
			return
		}
		for published, err := range h.store.ListHistory(ctx, client.HistoryFilter{From: start + 1, To: end, Path: path, NewestFirst: true}) {
			if err != nil {
				yield(pathEdit{}, err)
				return
			}
			for _, operation := range pathedit.ListEdits(published) {
				if operation.Path == path && !yield(pathEdit{published, pathedit.GetResult(published, operation)}, nil) {
					return
				}
			}
		}
	}
}

// findLastEdit returns the position that gave a path its current state. For one at or before exactPosition it may return 0.
// An absent path without a retained deletion may have been deleted at the last collected position.
func (h *editHistory) findLastEdit(ctx context.Context, current client.Entry) (uint64, error) {
	if current.Version != 0 {
		return current.Version, nil
	}
	// Starting after a known deletion reads a large change once, and not once for each of its paths.
	cached, _ := h.knownDeletions.Load(current.Path)
	knownPosition, _ := cached.(uint64)
	if knownPosition = max(knownPosition, h.retention.GetLastExpired()); h.knowsAllDeletions {
		return knownPosition, nil
	}
	for edit, err := range h.listEdits(ctx, current.Path, max(h.exactPosition, knownPosition), h.head.Position()) {
		if err != nil {
			return 0, err
		}
		h.addDeletions(edit.published)
		return edit.published.Position, nil
	}
	return knownPosition, nil
}

func (h *editHistory) addDeletions(published *client.PublishedChange) {
	for _, operation := range pathedit.ListEdits(published) {
		if operation.Kind == client.KindDelete {
			h.knownDeletions.Store(operation.Path, published.Position)
		}
	}
}
