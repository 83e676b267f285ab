package reader

import (
	"cmp"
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

func (r *Reader) queryEntries(ctx context.Context, at protocol.PositionSelector, paths []string) (uint64, []change.Entry, error) {
	queries := make([]protocol.FileQuery, len(paths))
	for index, path := range paths {
		if err := change.ValidatePath(path); err != nil {
			return 0, nil, err
		}
		queries[index].Path = path
	}
	position, stored, err := r.indexers.ReadFiles(ctx, at, queries, false)
	entries := make([]change.Entry, len(stored))
	for index := range stored {
		entries[index] = stored[index].Entry
	}
	return position, entries, err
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

// StatFile returns the entry of path, or NotFound.
func (r *Reader) StatFile(ctx context.Context, position uint64, path string) (change.Entry, error) {
	entries, err := r.StatFiles(ctx, position, []string{path})
	if err != nil {
		return change.Entry{}, err
	}
	return entries[0], RequirePresent(entries[0], position)
}

func (r *Reader) readFile(ctx context.Context, at protocol.PositionSelector, query protocol.FileQuery) (uint64, File, error) {
	if err := change.ValidatePath(query.Path); err != nil {
		return 0, File{}, err
	}
	position, files, err := r.queryFiles(ctx, at, []protocol.FileQuery{query})
	if err != nil {
		return 0, File{}, err
	}
	return position, files[0], nil
}

func (r *Reader) readPresentFile(ctx context.Context, at protocol.PositionSelector, path string) (File, error) {
	if at.Mode != protocol.AtPosition { // waiting would only make a fixed position older
		processBacklog.startRead(ctx)
		defer processBacklog.finishRead()
	}
	position, file, err := r.readFile(ctx, at, protocol.FileQuery{Path: path})
	if err = cmp.Or(err, RequirePresent(file.Entry, position)); err != nil {
		return File{}, err
	}
	return file, nil
}

// ReadFile returns the entry and the content of path, or NotFound.
func (r *Reader) ReadFile(ctx context.Context, position uint64, path string) (File, error) {
	return r.readPresentFile(ctx, r.selectPosition(ctx, position), path)
}

// ReadHeadFile is ReadFile at the head.
func (r *Reader) ReadHeadFile(ctx context.Context, path string) (File, error) {
	return r.readPresentFile(ctx, atHead, path)
}

// ReadLatestFile is ReadFile at a position that is no older than any that this client has seen.
func (r *Reader) ReadLatestFile(ctx context.Context, path string) (File, error) {
	return r.readPresentFile(ctx, r.selectLatest(ctx), path)
}

// ReadSmallFileAt returns the position that at names, and the file there, whose Version is 0 if it is
// absent. Its Content is omitted if it or its chain is large, so that the caller can reserve memory first.
// The caller must not modify Content, which the cache shares.
func (r *Reader) ReadSmallFileAt(ctx context.Context, at, path string) (uint64, File, error) {
	selected, err := r.parseAt(ctx, at)
	if err != nil {
		return 0, File{}, err
	}
	return r.withSharedContent().readFile(ctx, selected, protocol.FileQuery{Path: path, MaxContentBytes: protocol.LargeFileBytes})
}

// ReadFiles returns one file for each path. An absent file has Version 0.
func (r *Reader) ReadFiles(ctx context.Context, position uint64, paths []string) ([]File, error) {
	return r.readFiles(ctx, r.selectPosition(ctx, position), paths)
}

// ReadLatestFiles is ReadFiles at one position, which is no older than any that this client has seen.
func (r *Reader) ReadLatestFiles(ctx context.Context, paths []string) ([]File, error) {
	return r.readFiles(ctx, r.selectLatest(ctx), paths)
}

func (r *Reader) readFiles(ctx context.Context, at protocol.PositionSelector, paths []string) ([]File, error) {
	_, entries, err := r.queryEntries(ctx, at, paths)
	if err != nil {
		return nil, err
	}
	files := make([]File, 0, len(entries))
	for file, err := range r.streamEntries(ctx, slices.Values(entries)) {
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

// scanDirectory starts a scan of prefix once position is published.
func scanDirectory[T any](
	ctx context.Context, r *Reader, position uint64, prefix string, scan func(directory string) iter.Seq2[T, error],
) iter.Seq2[T, error] {
	return openLazily(func() (iter.Seq2[T, error], error) {
		directory, err := change.NormalizePrefix(prefix)
		if err != nil {
			return nil, err
		}
		return scan(directory), r.WithBoundedCalls().waitForPosition(ctx, position)
	})
}

// ListFiles yields the entries inside the directory prefix, in byte order.
func (r *Reader) ListFiles(ctx context.Context, position uint64, prefix string) iter.Seq2[change.Entry, error] {
	return scanDirectory(ctx, r, position, prefix, func(directory string) iter.Seq2[change.Entry, error] {
		return r.indexers.ListEntries(ctx, position, directory)
	})
}

// ListDirectory yields the files and subdirectories directly inside the directory prefix, in byte order.
func (r *Reader) ListDirectory(ctx context.Context, position uint64, prefix string) iter.Seq2[change.DirectoryEntry, error] {
	return scanDirectory(ctx, r, position, prefix, func(directory string) iter.Seq2[change.DirectoryEntry, error] {
		return func(yield func(change.DirectoryEntry, error) bool) {
			r.indexers.ListDirectory(ctx, position, directory)(func(file protocol.StoredFile, err error) bool {
				return yield(change.DirectoryEntry{Entry: file.Entry, IsDirectory: file.Version == 0}, err)
			})
		}
	})
}

// ReadTree is ListFiles with content. Only its large files use the cache, which a build would otherwise flush.
func (r *Reader) ReadTree(ctx context.Context, position uint64, prefix string) iter.Seq2[File, error] {
	return r.WithBoundedCalls().streamFiles(ctx, func(ctx context.Context) storedFiles {
		return scanDirectory(ctx, r, position, prefix, func(directory string) storedFiles {
			return r.indexers.ReadTree(ctx, position, directory, true)
		})
	})
}

// ListDifferences yields the net differences inside the directory prefix, in byte order.
func (r *Reader) ListDifferences(ctx context.Context, from, to uint64, prefix string) iter.Seq2[change.Difference, error] {
	return scanDirectory(ctx, r, max(from, to), prefix, func(directory string) iter.Seq2[change.Difference, error] {
		return r.indexers.ListDifferences(ctx, from, to, directory)
	})
}
