package reader

import (
	"context"
	"iter"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// RequirePresent returns NotFound if entry, which was read at position, is that of an absent file.
func RequirePresent(entry change.Entry, position uint64) error {
	if entry.Version == 0 {
		return apierror.New(apierror.NotFound, "file %q does not exist at position %d", entry.Path, position)
	}
	return nil
}

func (r *Reader) queryEntries(ctx context.Context, at protocol.At, paths []string) (uint64, []change.Entry, error) {
	for _, path := range paths {
		if err := change.ValidatePath(path); err != nil {
			return 0, nil, err
		}
	}
	answer, err := r.indexers.GetEntries(ctx, at, paths)
	if err != nil {
		return 0, nil, err
	}
	entries := make([]change.Entry, len(paths))
	for index, entry := range answer.Entries {
		if entry != nil {
			entries[index] = *entry
		}
		entries[index].Path = paths[index]
	}
	return answer.Position, entries, nil
}

// StatFiles returns one entry for each path. An absent file has Version 0.
func (r *Reader) StatFiles(ctx context.Context, position uint64, paths []string) ([]change.Entry, error) {
	_, entries, err := r.queryEntries(ctx, r.selectPosition(ctx, position), paths)
	return entries, err
}

// StatFilesAt is StatFiles at the position that at names, which it returns. It
// resolves the head in the same request.
func (r *Reader) StatFilesAt(ctx context.Context, at string, paths []string) (uint64, []change.Entry, error) {
	selected, err := r.parseAt(ctx, at)
	if err != nil {
		return 0, nil, err
	}
	return r.queryEntries(ctx, selected, paths)
}

func (r *Reader) statFile(ctx context.Context, at protocol.At, path string) (change.Entry, error) {
	position, entries, err := r.queryEntries(ctx, at, []string{path})
	if err != nil {
		return change.Entry{}, err
	}
	return entries[0], RequirePresent(entries[0], position)
}

// StatFile returns the entry of path, or NotFound.
func (r *Reader) StatFile(ctx context.Context, position uint64, path string) (change.Entry, error) {
	return r.statFile(ctx, r.selectPosition(ctx, position), path)
}

func (r *Reader) readFile(ctx context.Context, at protocol.At, path string) (File, error) {
	entry, err := r.statFile(ctx, at, path)
	if err != nil {
		return File{}, err
	}
	data, err := r.ReadContent(ctx, entry)
	return File{entry, data}, err
}

// ReadFile returns the entry and the content of path, or NotFound.
func (r *Reader) ReadFile(ctx context.Context, position uint64, path string) (File, error) {
	return r.readFile(ctx, r.selectPosition(ctx, position), path)
}

// ReadHeadFile is ReadFile at the head.
func (r *Reader) ReadHeadFile(ctx context.Context, path string) (File, error) {
	return r.readFile(ctx, protocol.At{Head: true}, path)
}

// ReadFiles returns one file for each path. An absent file has Version 0.
func (r *Reader) ReadFiles(ctx context.Context, position uint64, paths []string) ([]File, error) {
	entries, err := r.StatFiles(ctx, position, paths)
	if err != nil {
		return nil, err
	}
	files := make([]File, 0, len(entries))
	for file, err := range r.ReadEntries(ctx, slices.Values(entries)) {
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

// ListFiles yields the entries inside the directory prefix, in byte order.
func (r *Reader) ListFiles(ctx context.Context, position uint64, prefix string) iter.Seq2[change.Entry, error] {
	return openLazily(func() (iter.Seq2[change.Entry, error], error) {
		prefix, err := change.NormalizePrefix(prefix)
		if err != nil {
			return nil, err
		}
		return r.indexers.ListEntries(ctx, position, prefix), r.waitForPosition(ctx, position)
	})
}

// ReadTree is ListFiles with content.
func (r *Reader) ReadTree(ctx context.Context, position uint64, prefix string) iter.Seq2[File, error] {
	return r.streamFiles(ctx, func(ctx context.Context) iter.Seq2[change.Entry, error] {
		return r.ListFiles(ctx, position, prefix)
	})
}

// ListDifferences yields the net differences inside the directory prefix, in byte order.
func (r *Reader) ListDifferences(ctx context.Context, from, to uint64, prefix string) iter.Seq2[change.Difference, error] {
	return openLazily(func() (iter.Seq2[change.Difference, error], error) {
		prefix, err := change.NormalizePrefix(prefix)
		if err != nil {
			return nil, err
		}
		return r.indexers.ListDifferences(ctx, from, to, prefix), r.waitForPosition(ctx, max(from, to))
	})
}
