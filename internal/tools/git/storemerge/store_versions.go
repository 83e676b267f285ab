package storemerge

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/filehistory"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/pathedit"
)

// A merge reads the newest versions of a file up to these limits. Of the older ones it reads the samples, as after a collection.
const (
	maxFileVersions     = 10_000
	maxFileHistoryBytes = 256 << 20
)

// minCachedOperations is the size from which a change is not read again for another file.
const minCachedOperations = 32

// scannedOperationsPerFile is how many operations of a scan cost about as much as a request for one file's history.
const scannedOperationsPerFile = 16

// step is a version whose content is not read yet. It is entry in the store, or blob in git. If both are zero, the file is absent.
type step struct {
	filehistory.Version
	entry client.Entry
	blob  gitrepo.File
	// isUnverified means that it may be of another history, so it never changes the merge base.
	isUnverified bool
}

// sample is the tree at a position. commit, if set, stands for it below prefix, because the store has collected it.
type sample struct {
	position       uint64
	commit, prefix string
	isUnverified   bool
}

// loadSamples returns the trees of the exports and of each repository's newest import, newest first, and the exports that have none.
func (b *Bases) loadSamples(ctx context.Context) (samples []sample, unknown []export, err error) {
	isSampled := map[uint64]bool{}
	for _, listed := range b.exports {
		added, isCollected := sample{position: listed.Position}, !b.hasTree(listed.Position)
		isRecorded := slices.ContainsFunc(b.lineage.Imports, func(record protocol.ImportRecord) bool { return record.Commit == listed.Commit })
		if isSampled[listed.Position] || isCollected && !listed.hasCommit || len(samples) >= maxExportSamples {
			continue
		}
		if isCollected {
			added.commit, added.isUnverified = listed.Commit, !listed.isVerified
			if listed.HasPrefix && !isRecorded {
				if added.prefix, err = lineage.ReadPrefix(ctx, b.merger.source.Repository, listed.Commit); err != nil {
					return nil, nil, err
				}
			}
		}
		samples, isSampled[listed.Position] = append(samples, added), true
	}
	for _, listed := range b.exports {
		if !isSampled[listed.Position] && !b.hasTree(listed.Position) && (listed.Position > b.settledPosition || listed.isQuoted) {
			unknown = append(unknown, listed)
		}
	}
	for _, record := range b.lineage.Imports {
		if _, isTagged := slices.BinarySearch(b.retention.Tagged, record.Position); isTagged && !isSampled[record.Position] {
			samples = append(samples, sample{position: record.Position})
		}
	}
	slices.SortStableFunc(samples, func(left, right sample) int { return cmp.Compare(right.position, left.position) })
	return samples, unknown, nil
}

// versionLister lists the store's versions of some files. It is safe for concurrent use.
type versionLister struct {
	*evidence
	recentEdits
	paths map[string]bool
	// lookups caches lookUp by sample.
	lookups sync.Map
	// gitMutex guards the workspace.
	gitMutex sync.Mutex

	// editsMutex guards the edits of paths in the large changes that were read, and the positions of those.
	editsMutex  sync.Mutex
	cachedEdits map[string][]pathEdit
	isCached    map[uint64]bool
}

// lookUp returns the state of the file that has had paths in one sample. It reads all of l.paths at once.
func (l *versionLister) lookUp(ctx context.Context, tree sample, paths []string) (step, error) {
	load, _ := l.lookups.LoadOrStore(tree, sync.OnceValues(func() (map[string]step, error) {
		steps := map[string]step{}
		if tree.commit == "" {
			entries, err := l.merger.statPaths(ctx, l.merger.store.NewSnapshot(tree.position), l.paths)
			for _, entry := range entries {
				steps[entry.Path] = step{entry: entry}
			}
			return steps, err
		}
		l.gitMutex.Lock()
		defer l.gitMutex.Unlock()
		_, fetchErr := l.merger.GetTrees(ctx, tree.commit)
		files, err := l.merger.FindFiles(ctx, tree.commit, slices.Collect(maps.Keys(l.paths)))
		for path, file := range files {
			steps[path] = step{blob: file}
		}
		return steps, cmp.Or(fetchErr, err)
	}))
	steps, err := load.(func() (map[string]step, error))() //nolint:forcetypeassert // the only type of value
	var found step
	for _, path := range slices.Backward(paths) {
		if steps[path].entry.Version != 0 || steps[path].blob.Mode != 0 {
			found = steps[path]
		}
	}
	found.Position, found.IsAuthored, found.isUnverified = tree.position, true, tree.isUnverified
	return found, err
}

// pathEdit is a put or a deletion. previous is the position of the version that it replaced, or 0 if that is unknown.
type pathEdit struct {
	step
	previous uint64
}

// recentEdits has every edit of some paths after scanFloor, newest first.
type recentEdits struct {
	scannedEdits map[string][]step
	scanFloor    uint64
}

// scanRecentEdits reads the newest changes once for all of files, for as long as that is cheaper than a request for each.
func (e *evidence) scanRecentEdits(ctx context.Context, files []*mergedFile) (recentEdits, error) {
	recent := recentEdits{map[string][]step{}, e.snapshot.Position()}
	for _, file := range files {
		for _, path := range file.paths {
			recent.scannedEdits[path] = nil
		}
	}
	filter := client.HistoryFilter{From: max(e.retention.Oldest, 1), To: recent.scanFloor, NewestFirst: true}
	if len(files) < minCachedOperations || filter.From > filter.To {
		return recent, nil
	}
	budget := scannedOperationsPerFile * len(files)
	for published, err := range e.merger.store.ListHistory(ctx, filter) {
		if err != nil {
			return recent, err
		} else if budget -= len(published.Operations); budget < 0 {
			return recent, nil
		}
		isAuthored := !e.lineage.IsImported(published)
		for _, operation := range pathedit.ListEdits(published) {
			if edits, isListed := recent.scannedEdits[operation.Path]; isListed {
				recent.scannedEdits[operation.Path] = append(edits, newEditStep(published, operation, isAuthored))
			}
		}
		recent.scanFloor = published.Position - 1
		e.merger.markProgress()
	}
	recent.scanFloor = filter.From - 1
	return recent, nil
}

func newEditStep(published *client.PublishedChange, operation client.PublishedOperation, isAuthored bool) step {
	version := filehistory.Version{Position: published.Position, IsAuthored: isAuthored}
	return step{Version: version, entry: pathedit.GetResult(published, operation)}
}

// parseEdits returns the edit of path in published, if there is one. It caches those of the other paths,
// so that a large change is read once, and not once for each of its files.
func (l *versionLister) parseEdits(published *client.PublishedChange, path string) (edits []pathEdit) {
	isAuthored, operations := !l.lineage.IsImported(published), pathedit.ListEdits(published)
	l.editsMutex.Lock()
	defer l.editsMutex.Unlock()
	for _, operation := range operations {
		edit := pathEdit{newEditStep(published, operation, isAuthored), 0}
		if operation.BaseSequence == 0 {
			edit.previous = operation.BaseVersion
		}
		if operation.Path == path {
			edits = append(edits, edit)
		} else if l.paths[operation.Path] && len(published.Operations) >= minCachedOperations && !l.isCached[published.Position] {
			l.cachedEdits[operation.Path] = append(l.cachedEdits[operation.Path], edit)
		}
	}
	if len(published.Operations) >= minCachedOperations {
		l.isCached[published.Position] = true
	}
	return edits
}

// findCachedEdit returns the newest cached edit of path in (floor, last], or one at floor.
func (l *versionLister) findCachedEdit(path string, floor, last uint64) (found pathEdit) {
	l.editsMutex.Lock()
	defer l.editsMutex.Unlock()
	found.Position = floor
	for _, edit := range l.cachedEdits[path] {
		if found.Position < edit.Position && edit.Position <= last {
			found = edit
		}
	}
	return found
}

// streamEdits yields the edits of path in (floor, last], newest first.
func (l *versionLister) streamEdits(ctx context.Context, path string, floor, last uint64) iter.Seq2[pathEdit, error] {
	return func(yield func(pathEdit, error) bool) {
		for _, edit := range l.scannedEdits[path] {
			if edit.Position > floor && !yield(pathEdit{step: edit}, nil) {
				return
			}
		}
		for last = min(last, l.scanFloor); last > floor; {
			cached := l.findCachedEdit(path, floor, last)
			if filter := (client.HistoryFilter{From: cached.Position + 1, To: last, Path: path, NewestFirst: true}); filter.From <= last {
				for published, err := range l.merger.store.ListHistory(ctx, filter) {
					if err != nil {
						yield(pathEdit{}, err)
						return
					} else if edits := l.parseEdits(published, path); len(edits) > 0 && !yield(edits[0], nil) {
						return
					}
				}
			}
			if cached.Position == floor || !yield(cached, nil) {
				return
			}
			last = cmp.Or(cached.previous, cached.Position-1)
		}
	}
}

// listEdits returns the puts and deletions of paths after floor, oldest first. A deletion's entry has only its path.
func (l *versionLister) listEdits(ctx context.Context, paths []string) (edits []step, floor uint64, _ error) {
	if l.retention.Oldest > 1 {
		floor = min(l.retention.Oldest, l.snapshot.Position())
	}
	for _, path := range slices.DeleteFunc(slices.Clone(paths), isInvalidPath) {
		current, err := l.lookUp(ctx, sample{position: l.snapshot.Position()}, []string{path})
		if err != nil {
			return nil, 0, err
		}
		var versionCount, byteCount uint64
		for edit, err := range l.streamEdits(ctx, path, floor, cmp.Or(current.entry.Version, l.snapshot.Position())) {
			if err != nil {
				return nil, 0, err
			} else if versionCount++; versionCount > maxFileVersions || byteCount > maxFileHistoryBytes {
				floor = edit.Position
				break
			}
			edits, byteCount = append(edits, edit.step), byteCount+edit.entry.Size
		}
	}
	edits = slices.DeleteFunc(edits, func(edit step) bool { return edit.Position <= floor })
	slices.SortStableFunc(edits, func(left, right step) int { return cmp.Compare(left.Position, right.Position) })
	return edits, floor, nil
}

// listSteps returns the versions of the file that has had paths, newest first. Those through floor are samples.
func (l *versionLister) listSteps(ctx context.Context, paths []string) (steps []step, floor uint64, _ error) {
	edits, floor, err := l.listEdits(ctx, paths)
	existing := map[string]client.Entry{}
	for _, path := range paths {
		initial, lookupErr := l.lookUp(ctx, sample{position: floor}, []string{path})
		existing[path], err = initial.entry, cmp.Or(err, lookupErr)
	}
	for index, edit := range edits {
		if edit.entry.Version != 0 {
			edit.entry.Mode = cmp.Or(edit.entry.Mode, existing[edit.entry.Path].Mode, client.ModeFile)
		}
		existing[edit.entry.Path], edit.entry = edit.entry, client.Entry{}
		if first := slices.IndexFunc(paths, func(path string) bool { return existing[path].Version != 0 }); first >= 0 {
			edit.entry = existing[paths[first]]
		}
		if index+1 == len(edits) || edits[index+1].Position > edit.Position {
			steps = append(steps, edit)
		}
	}
	slices.Reverse(steps)
	editCount := len(steps)
	for index, tree := range append([]sample{{position: floor}}, l.samples...) {
		isCovered := func(path string) bool { return change.HasPrefix(path, tree.prefix) }
		if err != nil || index > 0 && tree.position >= floor || !slices.ContainsFunc(paths, isCovered) {
			continue
		}
		// The store has had a sampled version since its own position, so the samples in between need no lookup.
		if last := len(steps) - 1; index > 0 && steps[last].entry.Version != 0 && steps[last].entry.Version <= tree.position {
			steps[last].Position = tree.position
			continue
		}
		var found step
		found, err = l.lookUp(ctx, tree, paths)
		if last := len(steps) - 1; index > 0 && found.entry == steps[last].entry && found.blob == steps[last].blob {
			steps[last].Position = tree.position
		} else {
			steps = append(steps, found)
		}
	}
	end := l.snapshot.Position() + 1
	for index := range steps {
		first, _ := slices.BinarySearch(l.recentExports, steps[index].Position)
		last, _ := slices.BinarySearch(l.recentExports, end)
		steps[index].Exports, end = l.recentExports[first:last], steps[index].Position
	}
	if err != nil || floor == 0 || len(steps) == 1 {
		return steps, floor, err
	}
	steps, err = l.insertParents(ctx, steps, editCount, paths)
	return steps, floor, err
}

// insertParents follows each of steps from firstSample on with the file of the imported commit that it descends from.
func (l *versionLister) insertParents(ctx context.Context, steps []step, firstSample int, paths []string) ([]step, error) {
	extended := slices.Clone(steps[:firstSample])
	for _, sampled := range steps[firstSample:] {
		extended = append(extended, sampled)
		if parent := l.findImportAt(sampled.Position); parent.commit != "" {
			found, err := l.lookUp(ctx, sample{position: parent.position, commit: parent.commit}, paths)
			if err != nil {
				return steps, err
			}
			found.IsParent = true
			extended = append(extended, found)
		}
	}
	return extended, nil
}

// findGap returns the version at file.floor, if agents saved it and no sample shows the one before.
// A settled one counts only while it is current.
// before is the file of the preceding import, unless a sample lies between the two.
func (l *versionLister) findGap(ctx context.Context, file *mergedFile) (after *step, before gitrepo.File, _ error) {
	oldest := file.storeSteps[slices.IndexFunc(file.storeSteps, func(listed step) bool { return listed.Position <= file.floor })]
	position := oldest.entry.Version
	parent := l.findImportAt(position - 1)
	isImport := func(attempt lineage.Attempt) bool { return attempt.Commit != "" && attempt.ContainsChange(position) }
	isSuperseded := position <= l.getSettledPosition() && position != file.storeSteps[0].entry.Version
	if position <= parent.position+1 || isSuperseded || slices.ContainsFunc(l.lineage.Attempts, isImport) ||
		slices.ContainsFunc(l.samples, func(tree sample) bool { return tree.position+1 == position }) {
		return nil, before, nil
	}
	if parent.commit == "" || slices.ContainsFunc(file.storeSteps, func(older step) bool {
		return !older.IsParent && older.Position > parent.position && older.Position < position
	}) {
		return &oldest, before, nil
	}
	imported, err := l.lookUp(ctx, sample{position: parent.position, commit: parent.commit}, []string{oldest.entry.Path})
	return &oldest, imported.blob, err
}
