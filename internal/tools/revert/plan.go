package revert

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
	"github.com/civet-labs/cutlog/internal/model/linediff"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
)

const requestParallelism = 32

// Options say who saves a revert, and what it does about conflicts. By default, one conflict stops it.
type Options struct {
	Saver string
	// IsForced takes the revert's side of each conflicting hunk or file.
	IsForced bool
	// SkipsConflicts saves the files that have no conflict.
	SkipsConflicts bool
}

// File is what a revert does to one path.
type File struct {
	Path string
	// Conflict is empty if the file merges cleanly, or if Options.IsForced has resolved that.
	Conflict Reason
	// OtherAgent made the change at OtherPosition: the last other edit of a conflicting file, or the one that it collides with.
	OtherAgent    string
	OtherPosition uint64
	// RevertedAt is the position of an earlier revert that has undone edits of the file, or 0.
	RevertedAt uint64
	// SavedAt is the position of the change that saved the result, or 0.
	SavedAt uint64
	// HasMarkers is set by Plan.ListLocalEdits.
	HasMarkers bool

	// result has the revert's side of any conflict.
	current, result version
	steps           []step
	needsWrite      bool
	// records are the earlier reverts of the file, newest first.
	records []record
	// isEditPresent has the positions of the edits that records name as undone, and that the content has.
	isEditPresent map[uint64]bool
	// isPartlyReapplied gives ReasonReapplied.
	isPartlyReapplied bool
	// repeatedTexts are those that one of records removed, and that a later change added at another offset.
	repeatedTexts []removedText
}

// IsDeletion reports whether the file is absent after the revert.
func (f *File) IsDeletion() bool { return f.result.isAbsent() }

// IsPending reports whether the file merges cleanly, differs from its result, and has not been saved yet.
func (f *File) IsPending() bool { return f.needsWrite && f.Conflict == "" && f.SavedAt == 0 }

// Plan is the merge of the inverse of a selection with the tree at one position.
type Plan struct {
	// Files are sorted by path.
	Files []*File

	store     *client.Client
	selection *Selection
	options   Options
	tree      client.Snapshot
	merger    merger
}

// BuildPlan merges the inverse of selection with the tree at position, which is not before any selected change. It saves nothing.
func BuildPlan(ctx context.Context, store *client.Client, selection *Selection, position uint64, options Options) (*Plan, error) {
	tree := store.NewSnapshot(position)
	p := &Plan{store: store, selection: selection, options: options, tree: tree}
	p.merger = merger{store, linediff.KeepTheirs, pathrules.NewStored(ctx, store, position)}
	entries, err := tree.StatFiles(ctx, slices.Sorted(maps.Keys(selection.edits)))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		p.Files = append(p.Files, &File{Path: entry.Path, current: version{Entry: entry}})
	}
	if err := p.loadSteps(ctx); err != nil {
		return nil, err
	}
	return p, p.mergeFiles(ctx, p.Files)
}

func (p *Plan) selectFiles(isSelected func(*File) bool) []*File {
	return slices.DeleteFunc(slices.Clone(p.Files), func(file *File) bool { return !isSelected(file) })
}

// ListConflicts returns the files that cannot be reverted.
func (p *Plan) ListConflicts() []*File {
	return p.selectFiles(func(file *File) bool { return file.Conflict != "" })
}

// listPendingFiles ignores whether the plan is refused.
func (p *Plan) listPendingFiles() []*File {
	return p.selectFiles((*File).IsPending)
}

// IsRefused reports whether a conflict stops the revert.
func (p *Plan) IsRefused() bool { return !p.options.SkipsConflicts && len(p.ListConflicts()) > 0 }

func runInParallel[T any](ctx context.Context, items []T, process func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestParallelism)
	for _, item := range items {
		group.Go(func() error { return process(ctx, item) })
	}
	return group.Wait()
}

// loadSteps sets the steps of each file, from the edits that no earlier revert has undone.
func (p *Plan) loadSteps(ctx context.Context) error {
	records, err := p.selection.loadRecords(ctx, p.store, p.options.Saver, p.tree.Position())
	if err != nil {
		return err
	}
	// If every file is again as the selected changes left it, they have been applied again since their revert.
	isReapplied := !slices.ContainsFunc(p.Files, func(file *File) bool { return !p.selection.isLastResult(file.current.Entry) })
	for _, file := range p.Files {
		file.records = slices.DeleteFunc(records[file.Path], func(earlier record) bool {
			return isReapplied && earlier.position > p.selection.scope.last
		})
	}
	if err := p.setSteps(ctx, p.Files); err != nil {
		return err
	}
	reapplied, err := p.dropReappliedRecords(ctx)
	if err != nil {
		return err
	}
	if err := p.setSteps(ctx, reapplied); err != nil {
		return err
	}
	return p.verifySkippedEdits(ctx, p.Files)
}

// setSteps derives the steps of files from their records.
func (p *Plan) setSteps(ctx context.Context, files []*File) error {
	// The targets are grouped by their tree, so that one request serves a whole change.
	targetsByPosition := map[uint64][]*version{}
	for _, file := range files {
		var isUndone map[uint64]bool
		isUndone, file.RevertedAt = p.selection.findUndoneEdits(file)
		runs := groupRuns(p.selection.edits[file.Path], isUndone)
		file.steps = make([]step, len(runs))
		for index, undone := range runs {
			next := &file.steps[index]
			next.base.Entry, next.target.Path = undone.result, file.Path
			targetsByPosition[undone.firstPosition-1] = append(targetsByPosition[undone.firstPosition-1], &next.target)
		}
	}
	err := p.statVersions(ctx, targetsByPosition)
	for _, file := range files {
		for index := range file.steps {
			next := &file.steps[index]
			next.base.Mode = resolveMode(next.base.Entry, next.target.Mode)
		}
	}
	return err
}

// statVersions sets the entry of each version, which has only its path, to the one at its position.
func (p *Plan) statVersions(ctx context.Context, versionsByPosition map[uint64][]*version) error {
	return runInParallel(ctx, slices.Collect(maps.Keys(versionsByPosition)), func(ctx context.Context, position uint64) error {
		var paths []string
		for _, pending := range versionsByPosition[position] {
			paths = append(paths, pending.Path)
		}
		entries, err := p.store.NewSnapshot(position).StatFiles(ctx, paths)
		for index, entry := range entries {
			versionsByPosition[position][index].Entry = entry
		}
		return err
	})
}

// mergeFiles applies the steps of files, and then checks the whole plan.
func (p *Plan) mergeFiles(ctx context.Context, files []*File) error {
	err := runInParallel(ctx, files, func(ctx context.Context, file *File) (err error) {
		file.result, file.Conflict, err = p.merger.applySteps(ctx, file.current, file.steps)
		file.needsWrite = !file.result.equals(&file.current)
		if p.options.IsForced && file.Conflict != ReasonUnreadable {
			file.Conflict = ""
		} else if file.isPartlyReapplied && file.needsWrite {
			file.Conflict = cmp.Or(file.Conflict, ReasonReapplied)
		}
		if file.result.Version != 0 {
			file.result.content = nil // it is read again when its change is saved
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := p.checkResults(ctx, files); err != nil {
		return err
	}
	return p.attributeConflicts(ctx)
}

func (p *Plan) checkResults(ctx context.Context, files []*File) error {
	if err := p.checkContents(ctx, files); err != nil {
		return err
	}
	if err := p.findRepeatedTexts(ctx, files); err != nil {
		return err
	}
	return p.findCollisions(ctx)
}

// ListForcedConflicts returns the files that would conflict with Options.IsForced too.
func (p *Plan) ListForcedConflicts(ctx context.Context) ([]*File, error) {
	forced, resolved := *p, []*File{}
	forced.Files = nil
	for _, file := range p.Files {
		copied := *file
		forced.Files = append(forced.Files, &copied)
		if file.Conflict != "" && file.Conflict != ReasonContended && file.Conflict != ReasonUnreadable {
			copied.Conflict, resolved = "", append(resolved, &copied)
		}
	}
	err := forced.checkResults(ctx, resolved)
	return forced.ListConflicts(), err
}

// checkContents finds the results that cannot be saved. It also finds the current versions that only declare the hash of their result.
func (p *Plan) checkContents(ctx context.Context, files []*File) error {
	filesByPath := map[string]*File{}
	var equalEntries []client.Entry
	for _, file := range files {
		filesByPath[file.Path] = file
		if file.Conflict == "" && !file.needsWrite && file.result.Version != file.current.Version {
			equalEntries = append(equalEntries, file.current.Entry)
		}
	}
	undecodablePaths, err := p.store.FindUndecodablePaths(ctx, equalEntries)
	if err != nil {
		return err
	}
	for _, path := range undecodablePaths {
		filesByPath[path].needsWrite = true
	}
	puts := slices.DeleteFunc(slices.Clone(files), func(file *File) bool { return !file.IsPending() || file.IsDeletion() })
	for result, err := range loadResults(ctx, p.store, puts) {
		if err != nil && !apierror.IsUnreadable(err) {
			return err
		}
		if err != nil || result.Size > change.MaxFileBytes || gitrules.ValidateFile(result.Path, result.Mode, result.content) != nil {
			filesByPath[result.Path].Conflict = ReasonUnsavable
		}
	}
	return nil
}

func loadResults(ctx context.Context, store *client.Client, files []*File) iter.Seq2[version, error] {
	results := make([]version, len(files))
	for index, file := range files {
		results[index] = file.result
	}
	return loadContents(ctx, store, results)
}

// resolveMode returns the mode that result got, if the file had previousMode before.
func resolveMode(result client.Entry, previousMode client.Mode) client.Mode {
	if result.Version == 0 {
		return 0
	}
	return cmp.Or(result.Mode, previousMode, client.ModeFile)
}
