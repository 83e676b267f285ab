package indexer

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

// Checkpoints carry the list of undecodable files, so that the status of a restored cluster has them before any read.

func listVerdictEntries(catalog *checkpoint.Catalog, slots cluster.SlotSet) []checkpoint.Entry {
	return slices.DeleteFunc(slices.Clone(catalog.Root.Entries), func(entry checkpoint.Entry) bool {
		return entry.Kind != checkpoint.UndecodableFiles || entry.Slots.Intersect(slots).IsEmpty()
	})
}

// adoptArchivedVerdicts adds the live files of slots in catalog. It skips a lost list, because a read repeats each verdict.
func (v *contentVerifier) adoptArchivedVerdicts(ctx context.Context, catalog *checkpoint.Catalog, slots cluster.SlotSet) error {
	for _, entry := range listVerdictEntries(catalog, slots) {
		var list protocol.UndecodableFiles
		store, err := v.environment.Archive.GetStore()
		if err == nil {
			err = store.ReadValue(ctx, entry.File, &list)
		}
		if err != nil && !archive.IsLoss(err) {
			return err
		}
		files := slices.DeleteFunc(list.Files, func(file protocol.UndecodableFile) bool { return v.isObsolete(ctx, file.Version) })
		if len(files) > 0 {
			v.updateProblems(func() { v.problems.AddFiles(files, maxReportedFileCount) })
		}
	}
	return nil
}

// followCatalog adopts the verdicts of the loaded catalog unless that is adopted, and returns the catalog whose verdicts v then has.
func (v *contentVerifier) followCatalog(ctx context.Context, adopted *checkpoint.Catalog) *checkpoint.Catalog {
	ctx, cancel := context.WithTimeout(ctx, archiveReadTimeout)
	defer cancel()
	catalog, slots := v.environment.Archive.GetLoadedCatalog(), v.environment.Views.Get().GetAssignedSlots(v.environment.Self.ID)
	if catalog == adopted || v.adoptArchivedVerdicts(ctx, catalog, slots) != nil {
		return adopted
	}
	return catalog
}

// runSlotJob extends the job of slotReader by the replacement of its slots' list.
func (v *contentVerifier) runSlotJob(ctx context.Context, job archive.Job, result *protocol.ArchiveResult) error {
	// Only another member of the group may have a verdict. A silent sequencer delays this, so it overlaps the upload.
	var reconciliation sync.WaitGroup
	view := v.environment.Views.Get()
	reconciliation.Go(func() { v.reconcileCopies(ctx, view, view.ListNodes(cluster.Sequencer)) })
	err := v.slotReader.runSlotJob(ctx, job, result)
	if reconciliation.Wait(); err != nil {
		return err
	}
	if err := v.adoptArchivedVerdicts(ctx, job.Catalog, job.Slots); err != nil {
		return err
	}
	for _, entry := range listVerdictEntries(job.Catalog, job.Slots) {
		result.Edit.Removed = append(result.Edit.Removed, entry.MakeRemoval(job.Slots))
	}
	problems := v.copyProblems()
	maps.DeleteFunc(problems, func(file protocol.VerifyContent, _ string) bool {
		return file.Version > job.Head.Position || !job.Slots.Contains(cluster.GetPathSlot(file.Path)) || v.isReplaced(ctx, file)
	})
	if len(problems) == 0 {
		return nil
	}
	file, err := job.Store.WriteValue(ctx, job.Attempt, &protocol.UndecodableFiles{Files: problems.ListFiles()})
	added := checkpoint.Entry{Kind: checkpoint.UndecodableFiles, Slots: job.Slots, Through: job.Head.Position, File: file}
	result.Edit.Added = append(result.Edit.Added, added)
	return err
}
