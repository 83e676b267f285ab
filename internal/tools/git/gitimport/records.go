package gitimport

import (
	"context"
	"errors"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/diff/patch"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

// recordStart takes effect once. Imports of commits must not overlap, because each merges from the last complete one.
func (w *changeWriter) recordStart(ctx context.Context) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.attempt != nil {
		return nil
	}
	record, err := w.addRecord(ctx, protocol.ImportRecord{
		Commit: w.result.Commit, Directory: w.directoryID, Position: w.head.Position(),
		State: protocol.ImportStarted, Writer: lineage.ComputeID(w.options.Agent, w.formatMessage()), IsReplace: w.options.Replace,
		Winner: w.options.Winner,
	})
	if err != nil {
		return err
	}
	w.attempt = &record
	if err := w.checkOverlap(ctx); err != nil {
		return errors.Join(err, w.recordAbandonment(ctx, record))
	}
	return nil
}

// checkOverlap fails if this run imports a commit, and another such import has added a record since this one read the records.
func (w *changeWriter) checkOverlap(ctx context.Context) error {
	if w.result.Commit == "" || w.options.IsDryRun {
		return nil
	}
	isKnown := map[protocol.ImportRecord]bool{}
	for _, record := range protocol.ParseImportRecords(w.tags) {
		isKnown[record] = true
	}
	tags, err := w.store.ListTags(ctx)
	if slices.ContainsFunc(protocol.ParseImportRecords(tags), func(record protocol.ImportRecord) bool {
		return record.Commit != "" && !isKnown[record] && (w.attempt == nil || record != *w.attempt) &&
			!slices.Contains(tags, client.Tag{Name: record.FormatRollbackTagName()})
	}) {
		outcome := map[bool]string{false: "nothing was imported", true: "the import is unfinished"}[w.hasSaved]
		return errors.New(outcome + ", because another import has begun or ended meanwhile; run this one again")
	}
	return err
}

// recordAbandonment says that nothing remains of the import that record started.
func (r *importRun) recordAbandonment(ctx context.Context, record protocol.ImportRecord) error {
	return r.sequencers.PutImportTag(ctx, record.FormatRollbackTagName(), 0)
}

// addRecord gives the name an ordinal only where it needs one. The first complete import of a commit gets the name without it too.
// It returns the record with that ordinal.
func (r *importRun) addRecord(ctx context.Context, record protocol.ImportRecord) (protocol.ImportRecord, error) {
	tags, err := r.store.ListTags(ctx)
	if err != nil {
		return record, err
	}
	records, plainName := protocol.ParseImportRecords(tags), record.FormatTagName()
	isNameUsed := slices.ContainsFunc(tags, func(tag client.Tag) bool { return tag.Name == plainName })
	if isNameUsed || len(records) > 0 && records[len(records)-1].Position >= record.Position {
		record.Ordinal = len(records) + 1
		for _, other := range records { // obsolete records may have been removed
			record.Ordinal = max(record.Ordinal, other.Ordinal+1)
		}
		err := r.sequencers.PutImportTag(ctx, record.FormatTagName(), record.Position)
		if err != nil || isNameUsed || !lineage.IsCommitImport(record) {
			return record, err
		}
	}
	return record, r.sequencers.PutImportTag(ctx, plainName, record.Position)
}

// recordDirectories completes the imports of directories.
func (r *importRun) recordDirectories(ctx context.Context, directories []string) error {
	slices.Sort(directories)
	for _, directory := range slices.Compact(directories) {
		if _, err := r.addRecord(ctx, protocol.ImportRecord{Directory: directory, Position: r.result.Position}); err != nil {
			return err
		}
	}
	return nil
}

// listUnfinishedDirectories returns the directories of the unfinished imports.
func (r *importRun) listUnfinishedDirectories() (directories []string) {
	for _, attempt := range r.lineage.ListUnfinished() {
		if attempt.Directory != "" {
			directories = append(directories, attempt.Directory)
		}
	}
	return directories
}

// setExactness compares sourceDigest with the tree at which the import is complete.
func (r *importRun) setExactness(ctx context.Context, sourceDigest client.Hash) error {
	complete, err := r.store.NewSnapshot(r.result.Position).GetHead(ctx)
	r.result.IsExact = complete.TreeDigest == sourceDigest
	return err
}

// recordSHA256Marker lets binary patches apply in a SHA-256 repository.
func (r *importRun) recordSHA256Marker(ctx context.Context) error {
	hasMarker, err := patch.HasSHA256Marker(ctx, r.store)
	if err == nil && !hasMarker {
		_, err = r.saveAssertions(ctx, "Record an import from a SHA-256 repository", []gitrepo.File{{Path: protocol.SHA256MarkerPath}})
	}
	return err
}
