package lineage

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/linediff"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
)

// scopeSearch finds the agents' files that belong in an export although another repository has a directory above them.
type scopeSearch struct {
	ownershipSearch
	own gitrepo.Tree
	// ownImports has only the imports of the repository of own.
	ownImports Lineage
	// foreignExports are the positions of the recorded exports that the repository of own lacks.
	foreignExports []uint64
	// ownExport is the newest recorded export without a prefix that it has, or zero.
	ownExport protocol.ExportRecord
	// hasDirectory caches the results of wasShared by "COMMIT:DIRECTORY".
	hasDirectory map[string]bool
	// isIncluded is true for a file that belongs in the export, and false for one that may.
	isIncluded map[string]bool
}

// FindExportScope is FindForeignPaths for an export of position. includedFiles are the exceptions below those paths.
// A file that may be such an exception is added to paths as uncertain.
func (l Lineage) FindExportScope(
	ctx context.Context, store *client.Client, tags []client.Tag, foreign []protocol.ImportRecord, own gitrepo.Tree, position uint64,
) (paths ForeignPaths, includedFiles map[string]bool, _ error) {
	ownership, err := l.searchOwnership(ctx, store, foreign, own)
	if err != nil || len(ownership.paths) == 0 {
		return nil, nil, err
	}
	search := scopeSearch{ownershipSearch: ownership, own: own, hasDirectory: map[string]bool{}, isIncluded: map[string]bool{}}
	search.ownImports.Imports = slices.DeleteFunc(slices.Clone(l.Imports), func(record protocol.ImportRecord) bool {
		return slices.Contains(foreign, record)
	})
	var candidates []client.Entry
	isStored := map[string]bool{}
	for entry, err := range store.NewSnapshot(position).ListFiles(ctx, "") {
		if err != nil {
			return nil, nil, err
		}
		isStored[entry.Path] = true
		if topmost := search.getTopmostPath(entry.Path); topmost != entry.Path && search.paths[topmost] && !search.importedFiles[entry.Path] {
			candidates = append(candidates, entry)
		}
	}
	if err := search.loadExports(ctx, tags); err != nil {
		return nil, nil, err
	} else if err := search.applyOwnExport(ctx, candidates); err != nil {
		return nil, nil, err
	}
	if len(candidates) > 0 {
		if err := search.addEarlierFiles(ctx, candidates, search.findStart(foreign[0])); err != nil {
			return nil, nil, err
		} else if err := search.addMovedFiles(ctx, candidates, isStored); err != nil {
			return nil, nil, err
		}
	}
	for file, isIncluded := range search.isIncluded {
		if !isIncluded {
			search.paths[file] = false
		}
	}
	return search.paths, search.isIncluded, nil
}

func (s *scopeSearch) loadExports(ctx context.Context, tags []client.Tag) error {
	for _, record := range protocol.ParseExportRecords(tags) {
		if commit, err := s.own.ResolveCommit(ctx, record.Commit); err != nil {
			return err
		} else if commit == "" {
			s.foreignExports = append(s.foreignExports, record.Position)
		} else if !record.HasPrefix && record.Position > s.ownExport.Position {
			s.ownExport = record
		}
	}
	return nil
}

// applyOwnExport removes those of editedFiles from paths that an export has assigned to the own repository.
// Any of candidates that it has may belong in this export too.
func (s *scopeSearch) applyOwnExport(ctx context.Context, candidates []client.Entry) error {
	paths := slices.AppendSeq(ListPaths(candidates), maps.Keys(s.editedFiles))
	if s.ownExport.Commit == "" || len(paths) == 0 {
		return nil
	} else if mergeBase, err := s.own.FindMergeBase(ctx, s.own.ID, s.ownExport.Commit); err != nil || mergeBase == "" {
		return err
	}
	files, err := gitrepo.Tree{Repository: s.own.Repository, ID: s.ownExport.Commit}.FindFiles(ctx, paths)
	maps.DeleteFunc(s.paths, func(file string, isForeign bool) bool { return !isForeign && files[file].Mode != 0 })
	for _, entry := range candidates {
		if files[entry.Path].Mode != 0 {
			s.isIncluded[entry.Path] = false
		}
	}
	return err
}

// addEarlierFiles adds the candidates that agents saved before another repository had their directory, or while the own one had it too.
// firstStart is where the oldest import of another repository began.
func (s *scopeSearch) addEarlierFiles(ctx context.Context, candidates []client.Entry, firstStart uint64) error {
	existed, isListed := map[string]bool{}, map[string]bool{}
	for _, entry := range candidates {
		directory := s.getTopmostPath(entry.Path)
		start, hasHistory := s.starts[directory]
		if hasHistory && !isListed[directory] {
			isListed[directory] = true
			for earlier, err := range s.store.NewSnapshot(start).ListFiles(ctx, directory) {
				if errors.Is(err, client.ErrPositionExpired) {
					break
				} else if err != nil {
					return err
				}
				existed[earlier.Path] = true
			}
		}
		wasShared, err := s.wasShared(ctx, entry)
		if err != nil {
			return err
		}
		if existed[entry.Path] || entry.Version <= start {
			// The other repository may have the directory because it merged an export with this file.
			s.isIncluded[entry.Path] = !slices.ContainsFunc(s.foreignExports, func(position uint64) bool { return position <= start })
		} else if wasShared || !hasHistory && entry.Version <= max(firstStart, s.oldestVersions[directory]) {
			s.isIncluded[entry.Path] = hasHistory
		} else if wasShared, err := s.wasSharedAtFirst(ctx, entry); err != nil {
			return err
		} else if wasShared {
			s.isIncluded[entry.Path] = false
		}
	}
	return nil
}

// wasShared reports whether the own repository had the directory of entry when that version was saved.
func (s *scopeSearch) wasShared(ctx context.Context, entry client.Entry) (bool, error) {
	commit := s.ownImports.FindImportAt(entry.Version).Commit
	if commit == "" || commit == s.own.ID {
		return false, nil
	}
	revision := commit + ":" + path.Dir(entry.Path)
	if _, isKnown := s.hasDirectory[revision]; !isKnown {
		objectType, err := s.own.DescribeObject(ctx, revision, "%(objecttype)")
		if err != nil {
			return false, err
		}
		s.hasDirectory[revision] = objectType == "tree"
	}
	return s.hasDirectory[revision], nil
}

// wasSharedAtFirst is wasShared for the oldest version of the path that the history shows.
func (s *scopeSearch) wasSharedAtFirst(ctx context.Context, entry client.Entry) (bool, error) {
	filter := client.HistoryFilter{From: s.retention.Oldest, To: entry.Version, Path: entry.Path, Limit: 1}
	if len(s.ownImports.Imports) < 2 || filter.From > filter.To {
		return false, nil
	}
	for published, err := range s.store.ListHistory(ctx, filter) {
		if err != nil {
			return false, err
		}
		for _, operation := range published.Operations {
			if operation.Path == entry.Path {
				entry.Version = cmp.Or(operation.BaseVersion, published.Position)
			}
		}
	}
	return s.wasShared(ctx, entry)
}

// addMovedFiles adds the candidates with the content of an own file that the store lacks.
// One with its name or with half of its lines may be moved and edited.
func (s *scopeSearch) addMovedFiles(ctx context.Context, candidates []client.Entry, isStored map[string]bool) error {
	var missing []gitrepo.File
	hasName, hasContent := map[string]bool{}, map[[sha256.Size]byte]bool{}
	for file, err := range s.own.ListEntries(ctx) {
		if err != nil {
			return err
		} else if !isStored[file.Path] {
			missing, hasName[path.Base(file.Path)] = append(missing, file), true
		}
	}
	reader, err := s.own.OpenContentReader(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	var index linediff.SimilarityIndex
	err = reader.ReadContents(missing, func(_ int, content []byte) {
		hasContent[sha256.Sum256(content)] = len(content) > 0
		index.AddText(content)
	})
	if err != nil || len(missing) == 0 {
		return err
	}
	addFile := func(entry client.Entry, _ error) {
		s.isIncluded[entry.Path] = s.isIncluded[entry.Path] || hasContent[entry.SHA256]
	}
	for file, err := range s.store.ReadDecodableEntries(ctx, slices.Values(candidates), addFile) {
		if err != nil {
			return err
		} else if hasContent[file.SHA256] || hasName[path.Base(file.Path)] || index.HasSimilarText(file.Content) {
			addFile(file.Entry, nil)
		}
	}
	return nil
}
