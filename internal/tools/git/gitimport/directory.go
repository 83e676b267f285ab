package gitimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/dirsource"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/git/pathset"
)

const directoryRemedy = "copy the work that must stay into the directory, and repeat the import with --replace --force"

// A directory has no history to merge from. Its import adds files, and overwrites or deletes only with --replace.
func (r *importRun) importDirectory(ctx context.Context, source *dirsource.Source) error {
	r.source, r.directoryID = source, r.sourceID
	if err := r.validateFiles(ctx, source, source.ListFiles(ctx)); err != nil {
		return err
	}
	if description := source.DescribeIgnoredPaths(); description != "" && r.result.FileCount == 0 {
		return errors.New("nothing was imported, because " + description)
	}
	r.result.Warnings, r.isOutsideSource = source.ListWarnings(), source.GetSparseFilter()
	if err := r.loadStoreState(ctx); err != nil {
		return err
	}
	plan, err := r.planDirectory(ctx)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(r.lineage.ListUnfinished(), func(attempt lineage.Attempt) bool { return attempt.Directory == r.directoryID })
	unfinished, err := lineage.LoadExportedTree(ctx, r.store, lineage.Lineage{Attempts: others}, r.head.Position())
	if err != nil {
		return err
	}
	pass := &upload{
		source: source, base: r.head, skippedPaths: plan.keptPaths, allowedPaths: plan.changedPaths, adoptedPaths: unfinished.ListPartialPaths(),
	}
	if r.head.Position() == 0 {
		pass.allowedPaths = nil
	}
	err = r.writer.saveStreams(ctx, pass, yieldFiles(plan.deletions, isDeletion), source.ListFiles(ctx))
	if err != nil || r.options.IsDryRun {
		return err
	}
	if conflict := pass.lastConflict; len(pass.lostFiles) > 0 {
		return fmt.Errorf("the import is unfinished, because %q conflicts (%s) with the change of agent %s at position %d\n%s",
			conflict.Path, conflict.Reason, conflict.Agent, conflict.Position, directoryRemedy)
	}
	if err := r.setExactness(ctx, pass.digest); err != nil {
		return err
	}
	return r.recordDirectory(ctx, plan)
}

// recordDirectory completes this import, and each interrupted one of which it leaves no part.
func (r *importRun) recordDirectory(ctx context.Context, plan *directoryPlan) error {
	if dirsource.IsInSHA256WorkingTree(ctx, r.options.Source) {
		if err := cmp.Or(r.sequencers.PutImportTag(ctx, protocol.SHA256DirectoryTag, 0), r.recordSHA256Marker(ctx)); err != nil {
			return err
		}
	}
	// The files that a sparse source keeps may be those of an interrupted import.
	replacesWholeTree := r.options.Replace && r.isOutsideSource == nil
	directories := slices.DeleteFunc(r.listUnfinishedDirectories(), func(directory string) bool {
		return !replacesWholeTree && directory != r.directoryID && !plan.isSuperseded[directory]
	})
	if r.writer.hasSaved {
		directories = append(directories, r.directoryID)
	}
	err := r.recordDirectories(ctx, directories)
	if commit := r.lineage.FindUnfinishedCommit(); err == nil && commit != "" && replacesWholeTree {
		_, err = r.addRecord(ctx, protocol.ImportRecord{Commit: commit, Position: r.result.Position, State: protocol.ImportSuperseded})
	}
	return err
}

// directoryPlan compares a directory with the store. It finds every refusal before anything is saved.
type directoryPlan struct {
	*editHistory
	// resumed is the oldest unfinished import of this directory, or nil.
	resumed *lineage.Attempt
	// replacePosition is the start of an interrupted import with --replace that this one, without it, would complete, or 0.
	replacePosition uint64
	refusals        refusalList

	// mutex guards the remaining fields.
	mutex                            sync.Mutex
	deletions                        []gitrepo.File
	changedPaths, changedDirectories map[string]bool
	// keptPaths differ from the source because of edits that stay.
	keptPaths map[string]bool
	// isSuperseded says, for an interrupted import of a directory, whether the source has every file that remains of it.
	isSuperseded map[string]bool
}

func (r *importRun) planDirectory(ctx context.Context) (plan *directoryPlan, err error) {
	plan = &directoryPlan{
		changedPaths: map[string]bool{}, changedDirectories: map[string]bool{}, keptPaths: map[string]bool{}, isSuperseded: map[string]bool{},
	}
	if r.head.Position() == 0 {
		return plan, nil
	}
	if plan.editHistory, err = r.loadEditHistory(ctx); err != nil {
		return nil, err
	}
	if err := plan.loadInterruptedImports(ctx); err != nil {
		return nil, err
	}
	if err := plan.compareSource(ctx, r.source.ListFiles(ctx), plan.checkSourceFile); err != nil {
		return nil, err
	}
	if err := plan.compareSource(ctx, r.listSurplusFiles(ctx, r.head), plan.checkSurplusFile); err != nil {
		return nil, err
	}
	if len(plan.keptPaths) > 0 {
		r.addWarning("%d files keep the edits that agents saved after the interrupted import began", len(plan.keptPaths))
	}
	slices.SortFunc(r.result.RemovedEdits, func(left, right RemovedEdit) int { return strings.Compare(left.Path, right.Path) })
	cause := "the store differs in %d files; --replace makes the store's tree equal to the source"
	if r.options.Replace {
		cause = unexportedWorkCause
	}
	if refusal := plan.refusals.buildError(cause); refusal != nil {
		return nil, fmt.Errorf("%w\n%s", refusal, directoryRemedy)
	}
	return plan, nil
}

func (p *directoryPlan) loadInterruptedImports(ctx context.Context) error {
	attempts := slices.DeleteFunc(p.lineage.ListUnfinished(), func(attempt lineage.Attempt) bool { return attempt.Directory != p.directoryID })
	if len(attempts) == 0 || p.options.Replace {
		return nil
	}
	if p.retention.GetLastExpired() == 0 || attempts[0].Position >= p.retention.Oldest {
		p.resumed = new(attempts[0])
	}
	attempts = slices.DeleteFunc(attempts, func(attempt lineage.Attempt) bool { return !attempt.IsReplace })
	tree, err := lineage.LoadExportedTree(ctx, p.store, lineage.Lineage{Attempts: attempts}, p.head.Position())
	if err == nil && tree.IsPartial() {
		p.replacePosition = attempts[len(attempts)-1].Position
	}
	return err
}

func (p *directoryPlan) checkSourceFile(ctx context.Context, write overwrite) error {
	if err := p.updateSuperseded(ctx, write.current, true); err != nil || lineage.IsSameFile(write.current, write.target) {
		return err
	}
	isKept, err := p.isEditOfSource(ctx, write)
	switch {
	case err != nil:
		return err
	case isKept:
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.keptPaths[write.current.Path] = true
	case write.current.Version != 0 && !p.options.Replace:
		p.refusals.add(write.current.Path, fmt.Errorf("differs from the file stored at position %d", write.current.Version))
	default:
		return p.planOverwrite(ctx, write)
	}
	return nil
}

// checkSurplusFile runs after every call of checkSourceFile.
func (p *directoryPlan) checkSurplusFile(ctx context.Context, write overwrite) error {
	switch current := write.current; {
	case p.options.Replace:
		return p.planOverwrite(ctx, write)
	case pathset.HasCollision(current.Path, p.changedPaths, p.changedDirectories):
		p.refusals.add(current.Path, fmt.Errorf("saved at position %d, and collides with a file or directory of the source", current.Version))
	case current.Version <= p.replacePosition:
		p.refusals.add(current.Path, fmt.Errorf("saved at position %d, and the interrupted --replace had yet to delete it", current.Version))
	}
	return p.updateSuperseded(ctx, write.current, false)
}

func (p *directoryPlan) planOverwrite(ctx context.Context, write overwrite) error {
	isWork, err := p.isAgentsWork(ctx, write)
	if isWork && err == nil {
		isWork, err = p.hasNetEdit(ctx, write)
	}
	if isWork && !p.options.Force {
		p.refusals.add(write.current.Path, write.describeLastEdit(p.retention))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isWork {
		p.result.RemovedEdits = append(p.result.RemovedEdits, RemovedEdit{write.current.Path, write.lastEdit})
	}
	p.changedPaths[write.current.Path] = true
	if write.target.Mode == 0 {
		p.deletions = append(p.deletions, gitrepo.File{Path: write.current.Path})
	}
	pathset.AddAncestors(p.changedDirectories, write.current.Path)
	return err
}

// hasNetEdit reports whether agents have left the path in another state than an import did, or have undone the source's version.
func (p *directoryPlan) hasNetEdit(ctx context.Context, write overwrite) (bool, error) {
	importPosition := p.exactPosition
	for edit, err := range p.listEdits(ctx, write.current.Path, p.exactPosition, write.lastEdit-1) {
		if err != nil {
			return false, err
		}
		if p.classifyChange(edit.published).isReplaceable {
			importPosition = edit.published.Position
			break
		}
		if write.current.Version == 0 || edit.entry.SHA256 == write.target.SHA256 {
			return true, nil
		}
	}
	if importPosition < p.retention.GetLastExpired() {
		// The history no longer shows the last import of the path. A file that the newest import left absent is no agent's deletion.
		for _, record := range protocol.ParseImportRecords(p.tags) {
			if record.State != protocol.ImportStarted {
				importPosition = record.Position
			}
		}
		if write.current.Version != 0 || write.lastEdit > p.retention.GetLastExpired() {
			return true, nil
		}
	}
	if p.retention.CheckTree(importPosition) != nil {
		return true, nil
	}
	imported, err := p.statPath(ctx, importPosition, write.current.Path)
	return !lineage.IsSameFile(imported, write.current), err
}

// isEditOfSource reports whether an interrupted import of this directory had finished with the path before an agent edited it.
// Such an edit stays, as it would have without the interruption, unless it undoes the import's change.
func (p *directoryPlan) isEditOfSource(ctx context.Context, write overwrite) (bool, error) {
	if p.resumed == nil || write.lastEdit <= p.resumed.Position {
		return false, nil
	}
	initial, err := p.statPath(ctx, p.resumed.Position, write.current.Path)
	if err != nil || lineage.IsSameFile(initial, write.current) {
		return false, err
	}
	for edit, err := range p.listEdits(ctx, write.current.Path, p.resumed.Position, write.lastEdit) {
		if err != nil || p.classifyChange(edit.published) != (changeOrigin{}) {
			return lineage.IsSameFile(edit.entry, write.target), err
		}
	}
	return lineage.IsSameFile(initial, write.target), nil
}

func (p *directoryPlan) updateSuperseded(ctx context.Context, current client.Entry, isInSource bool) error {
	if current.Version <= p.firstUnfinishedPosition {
		return nil
	}
	origin, err := p.findOrigin(ctx, current.Version)
	if origin.isUnfinished {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isSuperseded[origin.directory] = isInSource
	}
	return err
}
