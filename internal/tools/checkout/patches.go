package checkout

import (
	"context"
	"fmt"
	"iter"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/diff/patch"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// VisitPatches calls visit with each of edits and its patch, in order. It reads the bases from store,
// and the files from the checkout at directory, whose lock it does not need.
func VisitPatches(
	ctx context.Context, store *client.Client, directory string, edits []LocalChange, visit func(LocalChange, []byte) error,
) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	differences := func(yield func(client.Difference, error) bool) {
		for _, edit := range edits {
			if isRenameConflict(edit) {
				continue
			}
			difference := client.Difference{Path: edit.Path}
			if !edit.base.isAbsent() {
				difference.Old = &client.Entry{Path: edit.Path, Version: edit.base.version, Mode: edit.base.mode}
			}
			if edit.Kind != Deleted {
				difference.New = &client.Entry{Path: edit.Path, Mode: edit.Mode}
			}
			if !yield(difference, nil) {
				return
			}
		}
	}
	remaining := edits
	// The synced tree lacks the path of such a conflict, so its patch is empty.
	visitRenameConflicts := func() (err error) {
		for ; err == nil && len(remaining) > 0 && isRenameConflict(remaining[0]); remaining = remaining[1:] {
			err = visit(remaining[0], nil)
		}
		return err
	}
	err = patch.VisitPatches(ctx, editReader{store, root}, differences, func(file patch.FilePatch) error {
		if err := visitRenameConflicts(); err != nil {
			return err
		}
		edit := remaining[0]
		remaining = remaining[1:]
		return visit(edit, file.Text)
	})
	if err != nil {
		return err
	}
	return visitRenameConflicts()
}

// editReader is a patch.ContentReader for which an entry without a version is the local file.
type editReader struct {
	*client.Client
	root *os.Root
}

func (r editReader) ReadEntries(ctx context.Context, entries iter.Seq[client.Entry]) iter.Seq2[client.File, error] {
	return func(yield func(client.File, error) bool) {
		for chunk := range slices.Chunk(slices.Collect(entries), 2*workerCount) {
			files := make([]client.File, len(chunk))
			var group errgroup.Group
			for index, entry := range chunk {
				group.Go(func() (err error) { files[index], err = r.readEntry(ctx, entry); return err })
			}
			err := group.Wait()
			for _, file := range files {
				if !yield(file, err) || err != nil {
					return
				}
			}
		}
	}
}

func (r editReader) readEntry(ctx context.Context, entry client.Entry) (client.File, error) {
	if entry.Version != 0 {
		return r.ReadVersion(ctx, entry.Path, entry.Version)
	}
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	_, content, err := cursor.ReadFile(entry.Path)
	if err != nil {
		err = fmt.Errorf("read %q: %w", entry.Path, err)
	}
	return client.File{Entry: entry, Content: content}, err
}
