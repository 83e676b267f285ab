package indexquery

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// ReadTree yields the files under the directory prefix at a published position, in byte order.
func (c *Client) ReadTree(ctx context.Context, position uint64, prefix string, withContent bool) iter.Seq2[protocol.StoredFile, error] {
	return c.scanTree(ctx, protocol.ReadTree{Position: position, Prefix: prefix, WithContent: withContent})
}

// ListDirectory yields what is directly inside directory at a published position, in byte order. A subdirectory has only a Path.
func (c *Client) ListDirectory(ctx context.Context, position uint64, directory string) iter.Seq2[protocol.StoredFile, error] {
	if !protocol.HasSubdirectoryRows(directory) {
		return c.listDeepDirectory(ctx, position, directory)
	}
	return c.scanTree(ctx, protocol.ReadTree{Position: position, Prefix: directory, OnlyChildren: true})
}

// listDeepDirectory derives the subdirectories from the files below them. It has to sort, because "a.b" precedes "a/b" but follows "a".
func (c *Client) listDeepDirectory(ctx context.Context, position uint64, directory string) iter.Seq2[protocol.StoredFile, error] {
	return func(yield func(protocol.StoredFile, error) bool) {
		children := map[string]protocol.StoredFile{}
		for file, err := range c.ReadTree(ctx, position, directory, false) {
			if err != nil {
				yield(file, err)
				return
			}
			if name, _, isNested := strings.Cut(file.Path[len(directory)+1:], "/"); isNested {
				file.Entry = change.Entry{Path: file.Path[:len(directory)+1+len(name)]}
			}
			children[file.Path] = file
		}
		for _, path := range slices.Sorted(maps.Keys(children)) {
			if path > c.startAfter && !yield(children[path], nil) {
				return
			}
		}
	}
}

func (c *Client) scanTree(ctx context.Context, whole protocol.ReadTree) iter.Seq2[protocol.StoredFile, error] {
	fetchPage := func(ctx context.Context, destination route, after string, pageBytes uint32) ([]protocol.StoredFile, string, error) {
		request := whole
		if request.Slots, request.After, request.MaxPageBytes = destination.slots, after, pageBytes; request.OnlyChildren {
			request.MaxPageBytes = computeListingPageBytes(pageBytes)
		}
		page, err := callOwner(ctx, c, destination, protocol.ReadTreeCall, &request)
		if err != nil {
			return nil, "", err
		}
		return mergeChildren(page), page.After, nil
	}
	tree := scan[protocol.StoredFile]{client: c, fetchPage: fetchPage, getPath: func(file *protocol.StoredFile) string { return file.Path }}
	if whole.OnlyChildren && c.startAfter == "" && c.listings != nil && len(c.dialer.Views.Get().ListGroups()) > 1 {
		tree.fetchFirstPages = func(ctx context.Context) ([]firstPage[protocol.StoredFile], error) {
			return c.listings.fetchFirstPages(ctx, c, protocol.DirectoryQuery{Position: whole.Position, Prefix: whole.Prefix})
		}
	}
	return tree.iterate(ctx)
}

// mergeChildren adds the directories of page to its files, in byte order.
func mergeChildren(page *protocol.TreePage) []protocol.StoredFile {
	for _, directory := range page.Directories {
		page.Files = append(page.Files, protocol.StoredFile{Entry: change.Entry{Path: directory}})
	}
	if len(page.Directories) > 0 {
		slices.SortFunc(page.Files, func(left, right protocol.StoredFile) int { return strings.Compare(left.Path, right.Path) })
	}
	return page.Files
}

// ListEntries is ReadTree without content.
func (c *Client) ListEntries(ctx context.Context, position uint64, prefix string) iter.Seq2[change.Entry, error] {
	return func(yield func(change.Entry, error) bool) {
		c.ReadTree(ctx, position, prefix, false)(func(file protocol.StoredFile, err error) bool { return yield(file.Entry, err) })
	}
}

// ListDifferences yields the net differences under the directory prefix between
// two published positions, in byte order. from may exceed to; Old is always the side at from.
func (c *Client) ListDifferences(ctx context.Context, from, to uint64, prefix string) iter.Seq2[change.Difference, error] {
	fetchPage := func(ctx context.Context, destination route, after string, pageBytes uint32) ([]change.Difference, string, error) {
		request := protocol.ReadDifferences{
			Slots: destination.slots, From: from, To: to, Prefix: prefix, After: after, MaxPageBytes: pageBytes,
		}
		page, err := getValue(callOwner(ctx, c, destination, protocol.ReadDifferencesCall, &request))
		return page.Differences, page.After, err
	}
	getPath := func(difference *change.Difference) string { return difference.Path }
	return scan[change.Difference]{client: c, fetchPage: fetchPage, getPath: getPath}.iterate(ctx)
}
