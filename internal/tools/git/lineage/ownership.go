package lineage

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/pathedit"
)

// ForeignPaths has the topmost files and directories that a repository lacks and the imports of others have saved.
// The value false means that the path's history was collected, so it may also be the agents' work.
type ForeignPaths map[string]bool

// Contains reports whether path is at or below one of the paths.
func (f ForeignPaths) Contains(path string) bool {
	for end := len(path); end > 0; end = strings.LastIndexByte(path[:end], '/') {
		if _, isListed := f[path[:end]]; isListed {
			return true
		}
	}
	return false
}

// ListForeignImports returns the imports that are of another repository than commit, and whose files the tree may have, oldest first.
func (l Lineage) ListForeignImports(ctx context.Context, repository *gitrepo.Repository, commit string) ([]protocol.ImportRecord, error) {
	if len(l.RootCommits) == 0 {
		return nil, nil
	}
	var foreign []protocol.ImportRecord
	isOwn := map[string]bool{}
	records := l.ListImportsSinceReplace()
	for _, record := range slices.Backward(records) {
		roots := l.RootCommits[record.Commit]
		key := strings.Join(roots, " ")
		if _, isKnown := isOwn[key]; !isKnown {
			// A force push may have removed the newest import, and a shallow clone lacks the first.
			first := slices.IndexFunc(records, func(other protocol.ImportRecord) bool { return slices.Equal(l.RootCommits[other.Commit], roots) })
			for _, other := range append([]string{record.Commit, records[first].Commit}, roots...) {
				mergeBase, err := repository.FindMergeBase(ctx, commit, other)
				if err != nil {
					return nil, err
				}
				isOwn[key] = isOwn[key] || mergeBase != ""
			}
		}
		if !isOwn[key] {
			foreign = append(foreign, record)
		}
		if IsExactImport(record) {
			break
		}
	}
	slices.Reverse(foreign)
	return foreign, nil
}

// ownershipSearch finds the ForeignPaths of one tree.
type ownershipSearch struct {
	Lineage
	store       *client.Client
	directories map[string]bool
	paths       ForeignPaths
	// importedFiles are those that another repository's import is known to have saved.
	importedFiles map[string]bool
	// starts has the position after which an import first saved at or below each of paths, unless that history was collected.
	starts map[string]uint64
	// oldestVersions has the oldest version that addTree has found of importedFiles at or below each of paths.
	oldestVersions map[string]uint64
	// editedFiles are uncertain only because agents saved them after an import whose tree was collected.
	editedFiles map[string]bool
	retention   client.Retention
}

// FindForeignPaths takes the result of ListForeignImports, and the files of the own repository.
func (l Lineage) FindForeignPaths(
	ctx context.Context, store *client.Client, foreign []protocol.ImportRecord, own gitrepo.Tree,
) (ForeignPaths, error) {
	search, err := l.searchOwnership(ctx, store, foreign, own)
	return search.paths, err
}

func (l Lineage) searchOwnership(
	ctx context.Context, store *client.Client, foreign []protocol.ImportRecord, own gitrepo.Tree,
) (ownershipSearch, error) {
	search := ownershipSearch{
		Lineage: l, store: store, directories: map[string]bool{}, paths: ForeignPaths{}, importedFiles: map[string]bool{},
		starts: map[string]uint64{}, oldestVersions: map[string]uint64{}, editedFiles: map[string]bool{},
	}
	if len(foreign) == 0 {
		return search, nil
	}
	for directory, err := range own.StreamFields(ctx, "", "ls-tree", "-r", "-d", "-z", "--name-only", "--full-tree", own.ID) {
		if err != nil {
			return search, err
		}
		search.directories[directory] = true
	}
	retention, err := store.GetRetention(ctx)
	isSearched := map[uint64]bool{}
	if search.retention = retention; err == nil {
		err = search.addSettledFiles(ctx, foreign)
	}
	for _, record := range foreign {
		position := retention.FindTree(record.Position)
		if start := l.findStart(record); err == nil && start > 0 && retention.CheckChange(start+1) == nil {
			err = search.addChanges(ctx, record, start)
		} else if err == nil && !isSearched[position] {
			isSearched[position], err = true, search.addTree(ctx, foreign, record, position)
		}
	}
	ownFiles, findErr := own.FindFiles(ctx, slices.Collect(maps.Keys(search.paths)))
	maps.DeleteFunc(search.paths, func(path string, _ bool) bool { return ownFiles[path].Mode != 0 || search.directories[path] })
	return search, cmp.Or(err, findErr)
}

// addSettledFiles adds the files of the newest export that another repository took while it was the only one.
// Its imports did not save them.
func (s ownershipSearch) addSettledFiles(ctx context.Context, foreign []protocol.ImportRecord) error {
	records := s.ListImportsSinceReplace()
	if foreign[0] != records[0] && !IsExactImport(foreign[0]) {
		return nil
	}
	var commits []string
	var end uint64
	for _, record := range records[slices.Index(records, foreign[0]):] {
		if !slices.Contains(foreign, record) {
			break
		}
		commits, end = append(commits, record.Commit), record.Position
	}
	settled, _ := s.FindSettledPosition(commits)
	position := s.retention.FindTree(settled)
	if settled <= foreign[0].Position || position > end {
		return nil
	}
	for entry, err := range s.store.NewSnapshot(position).ListFiles(ctx, "") {
		if err != nil {
			return err
		} else if entry.Version > foreign[0].Position && entry.Version <= settled {
			s.paths[s.getTopmostPath(entry.Path)], s.importedFiles[entry.Path] = true, true
		}
	}
	return nil
}

// findStart returns the position after which the import of record saved, or 0 if it accounts for every file.
func (l Lineage) findStart(record protocol.ImportRecord) uint64 {
	for _, attempt := range l.Attempts {
		if attempt.Commit == record.Commit && attempt.EndPosition == record.Position && !IsExactImport(record) {
			return attempt.Position
		}
	}
	if IsExactImport(record) {
		return 0
	} else if record.Position <= l.LegacyEnd {
		return l.FindImportAt(record.Position - 1).Position
	}
	return record.Position
}

// getTopmostPath returns the first directory above path that the own repository lacks, or path.
func (s ownershipSearch) getTopmostPath(path string) string {
	for index := range len(path) {
		if path[index] == '/' && !s.directories[path[:index]] {
			return path[:index]
		}
	}
	return path
}

// addChanges adds the paths that the import of record has saved, and removes those that it has deleted.
func (s ownershipSearch) addChanges(ctx context.Context, record protocol.ImportRecord, start uint64) error {
	if start >= record.Position {
		return nil
	}
	hasPut := map[string]bool{}
	for published, err := range s.store.ListHistory(ctx, client.HistoryFilter{From: start + 1, To: record.Position}) {
		if err != nil {
			return err
		}
		for _, operation := range pathedit.ListEdits(published) {
			if path := s.getTopmostPath(operation.Path); strings.HasSuffix(published.Message, " git commit "+record.Commit) {
				hasPut[path] = hasPut[path] || operation.Kind == client.KindPut
				s.importedFiles[operation.Path] = operation.Kind == client.KindPut
			}
		}
	}
	for path, exists := range hasPut {
		if !exists {
			for _, err := range s.store.NewSnapshot(record.Position).ListFiles(ctx, path) {
				if err != nil {
					return err
				}
				exists = true
				break
			}
		}
		if _, isListed := s.paths[path]; !isListed {
			s.starts[path] = start
		}
		if s.paths[path] = true; !exists {
			delete(s.paths, path)
		}
	}
	return nil
}

// addTree adds the files at position whose versions one of foreign may have saved. Agents may have edited every file of a repository,
// so any other directory is uncertain, and so is a file at the root or beside such a file. If the tree of oldest was collected,
// so is every file that agents have saved since that import began.
func (s ownershipSearch) addTree(
	ctx context.Context, foreign []protocol.ImportRecord, oldest protocol.ImportRecord, position uint64,
) error {
	isImported, isShared, otherFiles := map[uint64]bool{}, map[string]bool{".": true}, map[string]uint64{}
	for entry, err := range s.store.NewSnapshot(position).ListFiles(ctx, "") {
		if err != nil {
			return err
		}
		if _, isKnown := isImported[entry.Version]; !isKnown {
			index := slices.IndexFunc(foreign, func(record protocol.ImportRecord) bool { return record.Position >= entry.Version })
			isImported[entry.Version] = index >= 0 && s.findStart(foreign[index]) < entry.Version
		}
		if topmost := s.getTopmostPath(entry.Path); isImported[entry.Version] {
			s.paths[topmost], isShared[path.Dir(topmost)], s.importedFiles[entry.Path] = true, true, true
			s.oldestVersions[topmost] = min(entry.Version, cmp.Or(s.oldestVersions[topmost], entry.Version))
		} else if _, isListed := s.paths[topmost]; topmost != entry.Path && !isListed {
			s.paths[topmost] = false
		} else if !isListed {
			otherFiles[topmost] = entry.Version
		}
	}
	start := s.findStart(oldest)
	for file, version := range otherFiles {
		containsVersion := func(attempt Attempt) bool { return attempt.ContainsChange(version) && !attempt.IsUnfinished() }
		if _, isListed := s.paths[file]; isListed {
			continue
		} else if isShared[path.Dir(file)] {
			s.paths[file] = false
		} else if oldest.Position < position && start < version && !slices.ContainsFunc(s.Attempts, containsVersion) {
			s.paths[file], s.editedFiles[file] = false, true
		}
	}
	return nil
}
