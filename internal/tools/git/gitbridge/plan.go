package gitbridge

import (
	"context"
	"fmt"
	"iter"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/civet-labs/cutlog/client"
)

// importPlan compares the source with a store that already has a history. It finds
// every refusal before anything is saved, and the paths to write and to delete.
type importPlan struct {
	*importRun
	unfinished []importAttempt
	// exactPosition is the newest position whose whole tree is an imported commit's, or 0.
	exactPosition uint64
	// copies are the commits that may hold files of later positions, newest first.
	copies []treeCopy
	// mergedExports is the result of listMergedExports.
	mergedExports []treeCopy
	// hasPreviousCommit means that the repository has the last imported commit, and isDescendant
	// that the source descends from it, or else from the result of findOwnImport.
	hasPreviousCommit, isDescendant bool
	// upstreamDeletions are the paths that an imported commit has and the source lacks.
	upstreamDeletions map[string]bool
	// upstreamEdits maps each path that a commit in between changed to its versions in those commits.
	upstreamEdits map[string][]sourceFile
	// possibleDeletions are those that the history of a shallow clone without the last imported commit shows.
	possibleDeletions map[string]bool
	// absentPaths are the stored files that the last imported commit lacked, if the repository does not have that commit.
	absentPaths map[string]string
	// sharesPath is set if the source has a path that the store had after the previous import.
	sharesPath atomic.Bool
	// replacesWork is set if the import changes a path whose state no import of a commit wrote.
	replacesWork atomic.Bool
	// resumesReplace is set if an import without options.Replace overwrites a file for an interrupted one that had it.
	resumesReplace atomic.Bool
	// replacePosition is the result of findReplacePosition.
	replacePosition uint64
	// origins maps a position to its changeOrigin, and knownDeletions a path to a position that deleted it.
	origins, knownDeletions sync.Map
	knowsAllDeletions       bool
	refusals                refusalList
	// attemptPaths maps an importAttempt to the function that returns the cached result of loadAttemptPaths.
	attemptPaths sync.Map
	// droppedReverts are the refusals of checkDroppedReverts, which no export to a new branch lifts.
	droppedReverts refusalList

	// The run's mutex guards the remaining fields.
	deletions                        []sourceFile
	writtenPaths, writtenDirectories map[string]bool
	// keptPaths differ from the source because of edits that stay.
	keptPaths map[string]bool
	canceled  map[string]canceledEdits
	// isSuperseded says, for an interrupted import of a directory, whether the source has every file that remains of it.
	isSuperseded map[string]bool
	// reusedPosition is at least the newest version that an agent gave to one of the source's paths.
	reusedPosition uint64
	// surplusFiles are the stored files that the source lacks, and that stay.
	surplusFiles []client.Entry
}

func (r *importRun) newPlan() *importPlan {
	return &importPlan{
		importRun: r, unfinished: r.lineage.listUnfinished(), exactPosition: r.lineage.findImport(isExactImport).Position,
		upstreamDeletions: map[string]bool{}, writtenPaths: map[string]bool{}, writtenDirectories: map[string]bool{},
		keptPaths: map[string]bool{}, canceled: map[string]canceledEdits{}, isSuperseded: map[string]bool{},
		possibleDeletions: map[string]bool{}, upstreamEdits: map[string][]sourceFile{},
	}
}

// buildPlan returns nil if the import may change any path, or an error if it would lose work that git does not have.
func (r *importRun) buildPlan(ctx context.Context) (*importPlan, error) {
	if r.existing.Position() == 0 || r.options.Force {
		return nil, nil
	}
	plan := r.newPlan()
	if err := plan.compareTrees(ctx); err != nil {
		return nil, err
	}
	if len(plan.keptPaths) > 0 {
		r.result.Warnings = append(r.result.Warnings,
			fmt.Sprintf("%d files keep the edits that agents saved after the interrupted import began", len(plan.keptPaths)))
	}
	return plan, plan.describeRefusals(ctx)
}

func (r *importRun) listDeletions(ctx context.Context) iter.Seq2[sourceFile, error] {
	if r.plan == nil {
		return r.listSurplusFiles(ctx)
	}
	return func(yield func(sourceFile, error) bool) {
		for _, file := range r.plan.deletions {
			if !yield(file, nil) {
				return
			}
		}
	}
}

// listSupersededDirectories returns the interrupted imports of directories of which this import leaves no part.
func (r *importRun) listSupersededDirectories() (directories []string) {
	for _, attempt := range r.lineage.listUnfinished() {
		isSuperseded := r.replacesWholeTree() || attempt.Directory == r.directoryID || r.plan != nil && r.plan.isSuperseded[attempt.Directory]
		if attempt.Directory != "" && isSuperseded {
			directories = append(directories, attempt.Directory)
		}
	}
	return directories
}

func (p *importPlan) compareTrees(ctx context.Context) (err error) {
	if err := p.loadDeletions(ctx); err != nil {
		return err
	}
	source, isCommit := p.source.(commitSource)
	if isCommit {
		if err := p.inspectRepository(ctx, source); err != nil {
			return err
		}
	}
	if err := p.runJobs(ctx, p.source.listFiles(ctx), p.checkSourceFiles); err != nil {
		return err
	}
	if p.replacePosition, err = p.findReplacePosition(ctx); err != nil {
		return err
	}
	if err := p.runJobs(ctx, p.listSurplusFiles(ctx), p.checkSurplusFiles); err != nil || !isCommit {
		return err
	}
	if err := p.checkUnfinishedDeletions(ctx, source); err != nil {
		return err
	}
	if err := p.checkCanceledEdits(ctx, source); err != nil {
		return err
	}
	return p.checkSurplusReverts(ctx, source)
}

func (p *importPlan) inspectRepository(ctx context.Context, source commitSource) error {
	previous, err := source.resolveCommit(ctx, p.lineage.newest.Commit)
	if p.hasPreviousCommit = previous != ""; err != nil {
		return err
	}
	if p.mergedExports, err = p.listMergedExports(ctx, source); err != nil {
		return err
	}
	if p.copies, err = p.listTreeCopies(ctx, source); err != nil || p.options.Replace {
		return err
	}
	if previous == "" {
		if p.absentPaths, err = p.lineage.loadPathLists(ctx, p.store, p.lineage.newest.Commit, isAbsentKind); err != nil {
			return err
		}
	}
	// In a shallow clone, any missing commit may be an ancestor of the source.
	isShallow, err := source.isShallow(ctx)
	if isShallow && previous == "" {
		err = source.collectPaths(ctx, p.possibleDeletions, []string{source.commit}, "-m", "--diff-filter=D")
	} else if err == nil && !isShallow {
		previous, err = p.findOwnImport(ctx, source)
	}
	if err != nil {
		return err
	}
	importedCommits := []string{previous}
	for _, attempt := range p.unfinished {
		importedCommits = append(importedCommits, attempt.Commit)
	}
	for _, commit := range slices.Compact(importedCommits) {
		if mergeBase, err := source.findMergeBase(ctx, source.commit, commit); err != nil {
			return err
		} else if commit == "" || mergeBase != commit {
			continue
		}
		baseCommits := []string{commit}
		if commit == previous {
			p.isDescendant = true
			if baseCommits, err = p.listMergedImports(ctx, source, commit); err != nil {
				return err
			}
		}
		if err := p.collectUpstreamChanges(ctx, source, baseCommits); err != nil {
			return err
		}
	}
	return nil
}

// collectUpstreamChanges compares no merge with its parents: the merge of an old branch repeats deletions from before baseCommits.
func (p *importPlan) collectUpstreamChanges(ctx context.Context, source commitSource, baseCommits []string) error {
	for _, commit := range baseCommits {
		for sides, err := range source.streamDifferences(ctx, "", "--diff-filter=D", commit, source.commit, "--") {
			if err != nil {
				return err
			}
			p.upstreamDeletions[sides[0].path] = true
		}
	}
	for file, err := range source.listCommittedFiles(ctx, append([]string{source.commit, "--not"}, baseCommits...)) {
		if err != nil {
			return err
		}
		p.upstreamEdits[file.path] = append(p.upstreamEdits[file.path], file)
	}
	return nil
}

// collectPaths adds to paths those that listCommittedFiles yields.
func (r *repository) collectPaths(ctx context.Context, paths map[string]bool, revisions []string, options ...string) error {
	for file, err := range r.listCommittedFiles(ctx, revisions, options...) {
		if err != nil {
			return err
		}
		paths[file.path] = true
	}
	return nil
}

func (p *importPlan) checkSourceFiles(ctx context.Context, _ *client.Agent, reader contentReader, batch fileBatch) error {
	stored, err := statFiles(ctx, p.existing, batch.files)
	if err != nil {
		return err
	}
	targets, err := hashFiles(reader, batch.files)
	if err != nil {
		return err
	}
	if !p.sharesPath.Load() {
		imported, err := statFiles(ctx, p.store.NewSnapshot(p.lineage.newest.Position), batch.files)
		if err != nil {
			return err
		}
		p.sharesPath.CompareAndSwap(false, slices.ContainsFunc(imported, func(entry client.Entry) bool { return entry.Version != 0 }))
	}
	if err := p.updateSuperseded(ctx, stored, true); err != nil {
		return err
	}
	if err := p.updateReusedPosition(ctx, stored); err != nil {
		return err
	}
	stored = slices.DeleteFunc(stored, func(current client.Entry) bool { return isSameFile(current, targets[current.Path]) })
	writes, err := p.planOverwrites(ctx, stored, targets)
	if err != nil {
		return err
	}
	for index, write := range writes {
		writes[index].file = batch.files[slices.IndexFunc(batch.files, func(file sourceFile) bool { return file.path == write.current.Path })]
	}
	if err := p.checkDroppedReverts(ctx, reader, stored); err != nil {
		return err
	}
	return p.checkOverwrites(ctx, reader, writes)
}

// planOverwrites plans to give each of stored its state in targets, unless an agent's edit stays.
func (p *importPlan) planOverwrites(ctx context.Context, stored []client.Entry, targets map[string]client.Entry) ([]overwrite, error) {
	var writes []overwrite
	for _, current := range stored {
		lastEdit, err := p.findLastEdit(ctx, current)
		if err != nil {
			return nil, err
		}
		write := overwrite{current: current, target: targets[current.Path], lastEdit: lastEdit}
		isKept, err := p.isEditOfSource(ctx, write)
		if err != nil {
			return nil, err
		}
		p.mutex.Lock()
		switch {
		case isKept && (write.target.Mode != 0 || !hasCollision(current.Path, p.writtenPaths, p.writtenDirectories)):
			p.keptPaths[current.Path] = true
		case write.target.Mode == 0:
			p.deletions, writes = append(p.deletions, sourceFile{path: current.Path}), append(writes, write)
		case current.Version > p.findResumedPosition() && !p.options.Replace:
			p.refusals.add(current.Path, fmt.Errorf("differs from the file stored at position %d", current.Version))
		default:
			p.resumesReplace.CompareAndSwap(false, current.Version != 0 && !p.options.Replace)
			p.writtenPaths[current.Path], writes = true, append(writes, write)
			addAncestors(p.writtenDirectories, current.Path)
		}
		p.mutex.Unlock()
	}
	return writes, nil
}

func addAncestors(directories map[string]bool, filePath string) {
	for directory := path.Dir(filePath); directory != "." && !directories[directory]; directory = path.Dir(directory) {
		directories[directory] = true
	}
}

// hasCollision reports whether filePath is one of directories, or is below one of files.
func hasCollision(filePath string, files, directories map[string]bool) bool {
	for index := range len(filePath) {
		if filePath[index] == '/' && files[filePath[:index]] {
			return true
		}
	}
	return directories[filePath]
}

// updateSuperseded runs for the source's paths before it runs for the others.
func (p *importPlan) updateSuperseded(ctx context.Context, stored []client.Entry, isInSource bool) error {
	for _, current := range stored {
		if len(p.unfinished) == 0 || current.Version <= p.unfinished[0].Position {
			continue
		}
		origin, err := p.findOrigin(ctx, current.Version)
		if err != nil {
			return err
		}
		if origin.isUnfinished {
			p.mutex.Lock()
			p.isSuperseded[origin.directory] = isInSource
			p.mutex.Unlock()
		}
	}
	return nil
}
