package gitimport

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/saveretry"
)

// computeMaxAssertions returns a number of files that stays within the limits of one change.
func computeMaxAssertions(files []gitrepo.File) int {
	count := change.MaxOperations
	for _, file := range files {
		count = min(count, change.MaxTotalPathBytes/len(file.Path), change.MaxDirectories/max(1, strings.Count(file.Path, "/")))
	}
	return count
}

// saveAssertions names files in the history without giving them new versions, so no agent loses a conflict.
// Its own status does not matter, because the history keeps the operations of a change that lost.
func (r *importRun) saveAssertions(ctx context.Context, message string, files []gitrepo.File) (position uint64, _ error) {
	entries, err := lineage.StatFiles(ctx, r.store.NewSnapshot(r.result.Position), files)
	if err != nil {
		return 0, err
	}
	var operations []client.Operation
	for _, entry := range entries {
		operations = append(operations, client.Assert(entry.Path, client.BaseVersion(entry.Version)))
	}
	receipt, err := saveretry.SaveChange(ctx, r.writer.agents[0], client.Change{Message: message, Files: operations})
	r.options.MarkProgress()
	return receipt.Position, err
}

// recordPathList adds a record of kind. It needs at least one of files, in byte order.
// If the previous import has an equal list, the record names that one's changes.
func (r *importRun) recordPathList(ctx context.Context, kind string, files []gitrepo.File) (err error) {
	for _, record := range r.lineage.PathLists[r.lineage.Newest.Commit] {
		if record.Kind != kind || r.retention.CheckChange(record.FirstPosition) != nil {
			continue
		}
		if paths, err := lineage.LoadPathList(ctx, r.store, record); err != nil {
			return err
		} else if slices.EqualFunc(paths, files, func(path string, file gitrepo.File) bool { return path == file.Path }) {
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

func (c *commitImport) recordNonstandardModes(ctx context.Context) error {
	filesByMode := map[string][]gitrepo.File{}
	for _, file := range lineage.ListSortedFiles(c.nonstandardModes) {
		mode := c.nonstandardModes[file.Path]
		filesByMode[mode] = append(filesByMode[mode], file)
	}
	for _, record := range c.lineage.PathLists[c.result.Commit] {
		delete(filesByMode, record.Kind)
	}
	for mode, files := range filesByMode {
		if err := c.recordPathList(ctx, mode, files); err != nil {
			return err
		}
	}
	return nil
}
