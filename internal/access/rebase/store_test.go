package rebase

import (
	"cmp"
	"context"
	"crypto/sha256"
	"iter"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// memoryStore is a history with the conflict rule for bases. Every change is of one agent, so its sequence is its position.
type memoryStore struct {
	changes []*change.Published
	// trees has the tree at each position, from 0.
	trees []map[string]change.Entry
	// contents lacks a version that does not decode.
	contents map[versionKey][]byte
	// readVersions lists the results of ReadEntries.
	readVersions []versionKey
}

func newMemoryStore() *memoryStore {
	return &memoryStore{trees: []map[string]change.Entry{{}}, contents: map[versionKey][]byte{}}
}

func (s *memoryStore) getHead() map[string]change.Entry { return s.trees[len(s.trees)-1] }

func (s *memoryStore) readHead(path string) string {
	return string(s.contents[versionKey{path, s.getHead()[path].Version}])
}

func (s *memoryStore) saveChange(files ...save.File) *change.Published {
	position, tree := uint64(len(s.trees)), maps.Clone(s.getHead())
	published := &change.Published{Receipt: change.Receipt{Agent: "a", Sequence: position}}
	published.Status, published.Position = change.StatusApplied, position
	for _, file := range files {
		current, hash := tree[file.Path], change.Hash(sha256.Sum256(file.Content))
		published.Operations = append(published.Operations, change.Operation{
			Kind: file.Kind, Path: file.Path, BaseVersion: file.BaseVersion, BaseSequence: file.BaseSequence,
			Mode: file.Mode, Size: uint64(len(file.Content)), SHA256: hash,
		})
		if current.Version != cmp.Or(file.BaseSequence, file.BaseVersion) {
			published.Status = change.StatusConflict
			published.Conflicts = append(published.Conflicts, change.Conflict{Path: file.Path, Reason: change.VersionMismatch})
		}
		switch file.Kind {
		case change.Put:
			mode := cmp.Or(file.Mode, current.Mode, change.ModeFile)
			tree[file.Path] = change.Entry{Path: file.Path, Version: position, Mode: mode, Size: uint64(len(file.Content)), SHA256: hash}
			s.contents[versionKey{file.Path, position}] = file.Content
		case change.Delete:
			delete(tree, file.Path)
		}
	}
	if published.Status != change.StatusApplied {
		tree = s.getHead()
	}
	s.changes, s.trees = append(s.changes, published), append(s.trees, tree)
	return published
}

// overwriteFiles saves files on their current versions.
func (s *memoryStore) overwriteFiles(files ...save.File) {
	files = slices.Clone(files)
	for index := range files {
		files[index].BaseVersion = s.getHead()[files[index].Path].Version
	}
	s.saveChange(files...)
}

func (s *memoryStore) FindChange(_ context.Context, _ string, sequence uint64) (*change.Published, error) {
	return s.changes[sequence-1], nil
}

func (s *memoryStore) ListHistory(_ context.Context, filter reader.HistoryFilter) iter.Seq2[*change.Published, error] {
	return func(yield func(*change.Published, error) bool) {
		for _, published := range s.changes[filter.From-1 : filter.To] {
			if !yield(published, nil) {
				return
			}
		}
	}
}

func (s *memoryStore) ListChangeDifferences(_ context.Context, published *change.Published) iter.Seq2[change.Difference, error] {
	return func(yield func(change.Difference, error) bool) {
		for _, operation := range published.Operations {
			difference := change.Difference{Path: operation.Path}
			if entry, isPresent := s.trees[published.Position-1][operation.Path]; isPresent {
				difference.Old = &entry
			}
			if entry, isPresent := s.trees[published.Position][operation.Path]; isPresent {
				difference.New = &entry
			}
			if !yield(difference, nil) {
				return
			}
		}
	}
}

func (s *memoryStore) GetRetention(context.Context) (cluster.Retention, error) {
	return cluster.Retention{}, nil
}

func (s *memoryStore) StatFilesAt(ctx context.Context, _ string, paths []string) (uint64, []change.Entry, error) {
	position := uint64(len(s.changes))
	entries, err := s.StatFiles(ctx, position, paths)
	return position, entries, err
}

func (s *memoryStore) StatFiles(_ context.Context, position uint64, paths []string) (entries []change.Entry, _ error) {
	for _, path := range paths {
		entry := s.trees[position][path]
		entry.Path = path
		entries = append(entries, entry)
	}
	return entries, nil
}

func (s *memoryStore) StatVersion(_ context.Context, path string, version uint64) (change.Entry, error) {
	if s.trees[version] == nil {
		return change.Entry{}, apierror.New(apierror.PositionExpired, "position %d was collected", version)
	}
	return s.trees[version][path], reader.RequirePresent(s.trees[version][path], version)
}

func (s *memoryStore) ReadEntries(_ context.Context, entries iter.Seq[change.Entry]) iter.Seq2[reader.File, error] {
	return func(yield func(reader.File, error) bool) {
		for entry := range entries {
			key := versionKey{entry.Path, entry.Version}
			s.readVersions = append(s.readVersions, key)
			if content, isDecodable := s.contents[key]; isDecodable && !yield(reader.File{Entry: entry, Content: content}, nil) {
				return
			}
		}
	}
}

// listRebasedFiles collects the result of a rebase.
func (s *memoryStore) listRebasedFiles(lost *Change, options Options) (files []save.File, _ error) {
	_, err := rebaseChange(context.Background(), s, lost, options, func(_ int, file save.File) error {
		files = append(files, file)
		return nil
	})
	return files, err
}

func newPut(path, content string, base uint64) save.File {
	return save.File{Kind: change.Put, Path: path, BaseVersion: base, Content: []byte(content)}
}

func withMode(file save.File, mode change.Mode) save.File {
	file.Mode = mode
	return file
}
