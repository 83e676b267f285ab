package gitbridge

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/saveretry"
)

// computeMaxAssertions returns a number of files that stays within the limits of one change.
func computeMaxAssertions(files []sourceFile) int {
	count := change.MaxOperations
	for _, file := range files {
		count = min(count, change.MaxTotalPathBytes/len(file.path), change.MaxDirectories/max(1, strings.Count(file.path, "/")))
	}
	return count
}

// saveAssertions names files in the history without giving them new versions, so no agent loses a conflict.
// Its own status does not matter, because the history keeps the operations of a change that lost.
func (r *importRun) saveAssertions(ctx context.Context, message string, files []sourceFile) (position uint64, _ error) {
	entries, err := statFiles(ctx, r.store.NewSnapshot(r.result.Position), files)
	if err != nil {
		return 0, err
	}
	var operations []client.Operation
	for _, entry := range entries {
		operations = append(operations, client.Assert(entry.Path, client.BaseVersion(entry.Version)))
	}
	receipt, err := saveretry.SaveChange(ctx, r.agents[0], client.Change{Message: message, Files: operations})
	r.options.MarkProgress()
	return receipt.Position, err
}

// recordPathList adds a record of kind. It needs at least one of files, in byte order.
// If the previous import has an equal list, the record names that one's changes.
func (r *importRun) recordPathList(ctx context.Context, kind string, files []sourceFile) (err error) {
	for _, record := range r.lineage.pathLists[r.lineage.newest.Commit] {
		if record.Kind != kind {
			continue
		}
		if paths, err := loadPathList(ctx, r.store, record); err != nil {
			return err
		} else if slices.EqualFunc(paths, files, func(path string, file sourceFile) bool { return path == file.path }) {
			record.Commit = r.result.Commit
			return r.sequencers.PutImportTag(ctx, record.FormatTagName(), 0)
		}
	}
	record := protocol.PathListRecord{Commit: r.result.Commit, Kind: kind}
	message := fmt.Sprintf("List the paths that are %s in git commit %s", kind, r.result.Commit)
	for chunk := range slices.Chunk(files, computeMaxAssertions(files)) {
		if record.LastPosition, err = r.saveAssertions(ctx, message, chunk); err != nil {
			return err
		}
		record.FirstPosition = cmp.Or(record.FirstPosition, record.LastPosition)
	}
	return r.sequencers.PutImportTag(ctx, record.FormatTagName(), 0)
}

// loadPathLists maps each path in those records of commit whose kind matches to that kind.
func (l lineage) loadPathLists(
	ctx context.Context, store *client.Client, commit string, matchesKind func(string) bool,
) (map[string]string, error) {
	kinds := map[string]string{}
	for _, record := range l.pathLists[commit] {
		if !matchesKind(record.Kind) {
			continue
		}
		paths, err := loadPathList(ctx, store, record)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			kinds[path] = record.Kind
		}
	}
	return kinds, nil
}

func loadPathList(ctx context.Context, store *client.Client, record protocol.PathListRecord) (paths []string, _ error) {
	first, err := store.GetChange(ctx, record.FirstPosition)
	if err != nil {
		return nil, err
	}
	filter := client.HistoryFilter{From: record.FirstPosition, To: record.LastPosition, Agent: first.Agent}
	for published, err := range store.ListHistory(ctx, filter) {
		if err != nil {
			return nil, err
		}
		for _, operation := range published.Operations {
			paths = append(paths, operation.Path)
		}
	}
	return paths, nil
}

func isAbsentKind(kind string) bool { return kind == protocol.PathsAbsent }
