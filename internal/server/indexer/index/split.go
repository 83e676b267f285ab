package index

import (
	"bytes"
	"iter"
)

// pathRange holds the paths above after, up to and including through. An empty through means no upper bound.
type pathRange struct {
	after, through string
	// fileCountHint is the number of files that the range has in a snapshot.
	fileCountHint int
}

// splitTree divides the paths under prefix that are greater than after into consecutive
// ranges, for several goroutines to scan. Each has about targetBytes of entries in the
// snapshot on which position builds. With no snapshot, there is one range.
func (r *reader) splitTree(position uint64, prefix, after string, targetBytes int) iter.Seq[pathRange] {
	return func(yield func(pathRange) bool) {
		defer r.closeIterators(len(r.openIterators))
		keyPrefix := appendEpochPrefix(nil, findSnapshot(r.getSnapshots(), r.getEpoch(max(position, 1))).epoch, snapshotKind)
		iterator := r.openRange(append(bytes.Clone(keyPrefix), formatDirectory(prefix)...))
		paths, byteCount := pathRange{after: after}, 0
		for isValid := iterator != nil && iterator.SeekGE(append(append(keyPrefix, after...), 1)); isValid; isValid = iterator.Next() {
			path, _ := parsePathVersion(iterator.Key())
			paths.fileCountHint++
			if byteCount += len(path) + entryOverheadBytes; byteCount >= targetBytes {
				if paths.through = string(path); !yield(paths) {
					return
				}
				paths, byteCount = pathRange{after: paths.through}, 0
			}
		}
		yield(paths)
	}
}

// scanRange yields a cursor at each path of a range, including those that are absent at position.
func (r *reader) scanRange(position uint64, prefix string, paths pathRange) iter.Seq[*treeCursor] {
	return func(yield func(*treeCursor) bool) {
		for cursor := r.openTree(position, prefix, paths.after); cursor.next(); {
			if paths.through != "" && string(cursor.path) > paths.through || !yield(cursor) {
				return
			}
		}
	}
}
