package rule

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// FileBatch is the work on live files that does not depend on the state, so that
// several goroutines can share a restore. It is cheapest if the paths are sorted.
type FileBatch struct {
	// Digest is the sum of the files' terms of the tree digest, with which the caller can verify the restored state.
	Digest change.Hash

	files []liveFile
	// ancestors has an element for each directory above each run of files with one parent.
	// Those of the last run, whose parent is parentPath, begin at runStart.
	ancestors  []ancestorCount
	parentPath string
	runStart   int
}

type ancestorCount struct {
	key       pathKey
	fileCount int32
}

// Reset empties the batch and keeps its memory.
func (b *FileBatch) Reset() { *b = FileBatch{files: b.files[:0], ancestors: b.ancestors[:0]} }

// GetFileCount returns the number of files in the batch.
func (b *FileBatch) GetFileCount() int { return len(b.files) }

// AddFile adds a live file that the given log wrote.
func (b *FileBatch) AddFile(entry *change.Entry, log protocol.LogID) {
	term := change.HashEntry(entry.Path, entry.Mode, entry.SHA256)
	b.Digest = b.Digest.Add(term)
	b.files = append(b.files, makeLiveFile(Seed{}.computeKey(entry.Path), term, entry.Version, entry.Locator.Sequence, log, entry.Mode))
	if parentPath := getParentPath(entry.Path); parentPath != b.parentPath {
		b.parentPath, b.runStart = parentPath, len(b.ancestors)
		for _, key := range (Seed{}).listAncestors(entry.Path) {
			b.ancestors = append(b.ancestors, ancestorCount{key: key})
		}
	}
	for index := b.runStart; index < len(b.ancestors); index++ {
		b.ancestors[index].fileCount++
	}
}

// Restore returns a resolver at head, with logs indexed by LogID, which it does not
// copy. The caller then passes every file at that position to RestoreFiles.
// fileCountHint sizes the table.
func Restore(head change.Head, logs []Log, fileCountHint int) *Resolver {
	r := &Resolver{directories: map[pathKey]int32{}, logs: logs, result: Result{Head: head}}
	for index := range shardCount {
		r.files.reserveShard(index, fileCountHint/shardCount)
	}
	return r
}

// RestoreFiles adds a batch of live files. The order of the batches does not matter.
func (r *Resolver) RestoreFiles(batch *FileBatch) {
	for files := range slices.Chunk(batch.files, prefetchCount) {
		for index := range files {
			r.files.prefetch(files[index].key)
		}
		for _, file := range files {
			r.files.put(file)
		}
	}
	r.fileCount += len(batch.files)
	for _, ancestor := range batch.ancestors {
		r.addToDirectory(ancestor.key, ancestor.fileCount)
	}
}
