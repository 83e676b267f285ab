package gitbridge

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// changeOrigin is the import that saved a change. It is zero for an agent's change.
type changeOrigin struct {
	commit, directory string
	isUnfinished      bool
	// isReplaceable means that the running import may overwrite the change's versions.
	isReplaceable bool
	// isRolledBack means that the versions which remain of the import are those that it restored.
	isRolledBack bool
}

func (p *importPlan) findOrigin(ctx context.Context, position uint64) (changeOrigin, error) {
	cached, _ := p.origins.Load(position)
	origin, isCached := cached.(changeOrigin)
	if isCached {
		return origin, nil
	}
	containsChange := func(attempt importAttempt) bool { return attempt.containsChange(position) }
	if position <= p.lineage.legacyEnd || slices.ContainsFunc(p.lineage.attempts, containsChange) {
		published, err := p.store.GetChange(ctx, position)
		if err != nil {
			return origin, err
		}
		origin = p.classifyChange(published)
	}
	p.origins.Store(position, origin)
	return origin, nil
}

// classifyChange lets an import replace what git has, and what an unfinished import left. The files of
// a directory are in no commit, so only that directory or the same agent's next one replaces them.
func (p *importPlan) classifyChange(published *client.PublishedChange) changeOrigin {
	baseName := jobSuffixPattern.ReplaceAllString(published.Agent, "")
	isOwnAgent := published.Agent == p.options.Agent || baseName == p.options.Agent
	for _, attempt := range slices.Backward(p.lineage.attempts) {
		if attempt.isWriterOf(published) {
			isUnfinished := attempt.isUnfinished()
			return changeOrigin{attempt.Commit, attempt.Directory, isUnfinished,
				isUnfinished || attempt.Commit != "" || attempt.Directory == p.sourceID || isOwnAgent && p.directoryID != "", attempt.isRolledBack}
		}
	}
	if published.Position > p.lineage.legacyEnd {
		return changeOrigin{}
	}
	// Earlier releases recorded no writer. Their message counts only with an import's agent name, or a record of its commit.
	isImportAgent := isOwnAgent || strings.HasSuffix(baseName, DefaultImportAgent)
	if commit := parseLegacyMessage(published.Message); commit != "" {
		record := p.lineage.findImport(func(record protocol.ImportRecord) bool { return record.Commit == commit })
		if isImportAgent || record.Position >= published.Position {
			return changeOrigin{commit: commit, isUnfinished: published.Position > p.lineage.newest.Position, isReplaceable: true}
		}
	}
	return changeOrigin{isReplaceable: isImportAgent && strings.HasPrefix(published.Message, directoryMessagePrefix)}
}

// pathEdit is an applied put or deletion. The entry of a deletion has only its path, and that of a put may lack its mode.
type pathEdit struct {
	published *client.PublishedChange
	entry     client.Entry
}

func isDeletion(operation client.PublishedOperation) bool {
	return operation.Kind == client.KindDelete && (operation.BaseVersion != 0 || operation.BaseSequence != 0)
}

// listEdits yields the edits of path after position start and through position end, newest first.
func (p *importPlan) listEdits(ctx context.Context, path string, start, end uint64) iter.Seq2[pathEdit, error] {
	return func(yield func(pathEdit, error) bool) {
		if start >= end {
			return
		}
		for published, err := range p.store.ListHistory(ctx, client.HistoryFilter{From: start + 1, To: end, Path: path, NewestFirst: true}) {
			if err != nil {
				yield(pathEdit{}, err)
				return
			}
			index := slices.IndexFunc(published.Operations, func(operation client.PublishedOperation) bool {
				return operation.Path == path && (operation.Kind == client.KindPut || isDeletion(operation))
			})
			if published.Status != client.StatusApplied || index < 0 {
				continue
			}
			entry := client.Entry{Path: path}
			if operation := published.Operations[index]; operation.Kind == client.KindPut {
				entry.Version, entry.Mode, entry.SHA256 = published.Position, operation.Mode, operation.SHA256
			}
			if !yield(pathEdit{published, entry}, nil) {
				return
			}
		}
	}
}

// findLastEdit returns the position that gave a path its current state. For one at or before exactPosition it may return 0.
func (p *importPlan) findLastEdit(ctx context.Context, current client.Entry) (uint64, error) {
	if current.Version != 0 {
		return current.Version, nil
	}
	// Starting after a known deletion reads a large change once, and not once for each of its paths.
	cached, _ := p.knownDeletions.Load(current.Path)
	knownPosition, _ := cached.(uint64)
	if p.knowsAllDeletions {
		return knownPosition, nil
	}
	for edit, err := range p.listEdits(ctx, current.Path, max(p.exactPosition, knownPosition), p.existing.Position()) {
		if err != nil {
			return 0, err
		}
		p.addDeletions(edit.published)
		return edit.published.Position, nil
	}
	return knownPosition, nil
}

func (p *importPlan) addDeletions(published *client.PublishedChange) {
	for _, operation := range published.Operations {
		if published.Status == client.StatusApplied && isDeletion(operation) {
			p.knownDeletions.Store(operation.Path, published.Position)
		}
	}
}

// loadDeletions reads the history since exactPosition if it has fewer changes than the source has files, to save a query for each file.
func (p *importPlan) loadDeletions(ctx context.Context) error {
	filter := client.HistoryFilter{From: p.exactPosition + 1, To: p.existing.Position()}
	if filter.From > filter.To || filter.To-p.exactPosition >= p.result.FileCount {
		return nil
	}
	for published, err := range p.store.ListHistory(ctx, filter) {
		if err != nil {
			return err
		}
		p.addDeletions(published)
	}
	p.knowsAllDeletions = true
	return nil
}
