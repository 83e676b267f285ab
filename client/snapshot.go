package client

import (
	"context"
	"iter"
	"slices"

	"github.com/civet-labs/cutlog/internal/access/reader"
)

// Snapshot is the tree at one position. It never changes, holds no resources,
// and is safe for concurrent use.
type Snapshot struct {
	reader   *reader.Reader
	position uint64
}

// GetHead returns the newest position. It is never older than a position that
// any client has seen.
func (c *Client) GetHead(ctx context.Context) (Head, error) { return c.reader.GetHead(ctx) }

// ResolvePosition returns the position that at names: a decimal position, a
// tag, "latest" as in ReadLatestFile, or the head if at is empty.
func (c *Client) ResolvePosition(ctx context.Context, at string) (uint64, error) {
	return c.reader.ResolvePosition(ctx, at)
}

// NewSnapshot returns the tree at position, without a request. Its reads wait
// for the position to be published, and then fail with ErrPositionNotPublished.
func (c *Client) NewSnapshot(position uint64) Snapshot { return Snapshot{c.reader, position} }

// OpenSnapshot returns the tree at the position that at names, as in ResolvePosition.
func (c *Client) OpenSnapshot(ctx context.Context, at string) (Snapshot, error) {
	position, err := c.ResolvePosition(ctx, at)
	return c.NewSnapshot(position), err
}

// ReadFile returns the entry and the content of path at the head, or ErrNotFound.
// To read several files consistently, use a Snapshot.
func (c *Client) ReadFile(ctx context.Context, path string) (File, error) {
	return c.reader.ReadHeadFile(ctx, path)
}

// ReadLatestFile is ReadFile at a position that is at least as new as any that c has seen. It needs
// no sequencer, so it is faster. Use it before a save, which checks its base anyway.
func (c *Client) ReadLatestFile(ctx context.Context, path string) (File, error) {
	return c.reader.ReadLatestFile(ctx, path)
}

// Position returns the position of s.
func (s Snapshot) Position() uint64 { return s.position }

// GetHead returns the history hash and the tree digest at the position of s.
func (s Snapshot) GetHead(ctx context.Context) (Head, error) {
	return s.reader.GetState(ctx, s.position)
}

// StatFile returns the entry of path, or ErrNotFound.
func (s Snapshot) StatFile(ctx context.Context, path string) (Entry, error) {
	return s.reader.StatFile(ctx, s.position, path)
}

// StatFiles returns one entry for each path, in order. The entry of an absent
// file has only its Path set, so its Version is 0.
func (s Snapshot) StatFiles(ctx context.Context, paths []string) ([]Entry, error) {
	return s.reader.StatFiles(ctx, s.position, paths)
}

// ReadFile returns the entry and the content of path, or ErrNotFound.
func (s Snapshot) ReadFile(ctx context.Context, path string) (File, error) {
	return s.reader.ReadFile(ctx, s.position, path)
}

// ReadFiles returns one file for each path, in order. An absent file has only
// its Path set, so its Version is 0. For more content than fits in memory, use
// ReadTree or Client.ReadEntries.
func (s Snapshot) ReadFiles(ctx context.Context, paths []string) ([]File, error) {
	return s.reader.ReadFiles(ctx, s.position, paths)
}

// ListFiles yields the entries inside the directory prefix, in byte order of
// their paths. The empty prefix is the whole tree.
func (s Snapshot) ListFiles(ctx context.Context, prefix string) iter.Seq2[Entry, error] {
	return s.reader.ListFiles(ctx, s.position, prefix)
}

// ListDirectory yields the files and subdirectories directly inside the directory prefix, in byte order of their paths.
func (s Snapshot) ListDirectory(ctx context.Context, prefix string) iter.Seq2[DirectoryEntry, error] {
	return s.reader.ListDirectory(ctx, s.position, prefix)
}

// ReadTree is ListFiles with content, which it reads as ReadEntries does.
func (s Snapshot) ReadTree(ctx context.Context, prefix string) iter.Seq2[File, error] {
	return s.reader.ReadTree(ctx, s.position, prefix)
}

// ListDifferences yields the net differences from s to the tree at position to,
// inside the directory prefix, in byte order of their paths. to may be earlier than s.
func (s Snapshot) ListDifferences(ctx context.Context, to uint64, prefix string) iter.Seq2[Difference, error] {
	return s.reader.ListDifferences(ctx, s.position, to, prefix)
}

// ReadContent returns the content of an entry that this cluster returned,
// verified against its SHA256.
func (c *Client) ReadContent(ctx context.Context, entry Entry) ([]byte, error) {
	return c.reader.ReadContent(ctx, entry)
}

// ReadEntries yields the content of entries, in their order. It reads ahead in
// parallel batches, within a bounded amount of memory. It iterates over entries
// on another goroutine, and ends that iteration before it returns.
func (c *Client) ReadEntries(ctx context.Context, entries iter.Seq[Entry]) iter.Seq2[File, error] {
	return c.reader.ReadEntries(ctx, entries)
}

// ReadDecodableEntries is ReadEntries, but an entry that fails with ErrUndecodableContent
// goes to skip, in order and on the caller's goroutine, and the iteration continues.
func (c *Client) ReadDecodableEntries(ctx context.Context, entries iter.Seq[Entry], skip func(Entry, error)) iter.Seq2[File, error] {
	return c.reader.WithUndecodableSkipped(skip).ReadEntries(ctx, entries)
}

// FindUndecodablePaths reads entries, and returns the paths of those that fail with ErrUndecodableContent.
// An entry's SHA256 is only what its writer declared, so an equal hash does not show that the store has the content.
func (c *Client) FindUndecodablePaths(ctx context.Context, entries []Entry) (paths []string, _ error) {
	for _, err := range c.ReadDecodableEntries(ctx, slices.Values(entries), func(entry Entry, _ error) { paths = append(paths, entry.Path) }) {
		if err != nil {
			return nil, err
		}
	}
	return paths, nil
}
