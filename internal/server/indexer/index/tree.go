package index

import (
	"bytes"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

const (
	// maxStepsBeforeSeek is where a seek becomes cheaper than stepping over a file's versions.
	maxStepsBeforeSeek = 12
	// entryOverheadBytes is the size of an encoded entry without its path.
	entryOverheadBytes = 56
)

// listSources returns the key prefixes whose rows make up the tree at a position
// above 0, newest first: the epochs back to the last snapshot, then that snapshot.
func (x *Index) listSources(snapshots []snapshot, position uint64) (prefixes [][]byte) {
	last := x.getEpoch(position)
	first := findSnapshot(snapshots, last).epoch
	for epoch := last + 1; epoch > first; epoch-- {
		prefixes = append(prefixes, appendEpochPrefix(nil, epoch-1, versionKind))
	}
	if first > 0 {
		prefixes = append(prefixes, appendEpochPrefix(nil, first, snapshotKind))
	}
	return prefixes
}

// pathRow is a path's newest row at some position. version is 0 if it has none.
type pathRow struct {
	path    []byte
	version uint64
	value   []byte
}

func (p *pathRow) exists() bool { return p.version != 0 && len(p.value) > 0 }

func (r *reader) decodeFile(path string, version uint64, value []byte) *fileRow {
	row := &fileRow{entry: change.Entry{Path: path, Version: version}}
	r.checkIntact(codec.Decode(value, row))
	return row
}

// treeSource steps through the paths of one epoch or snapshot.
type treeSource struct {
	pathRow
	iterator *pebble.Iterator
	prefix   []byte
	isValid  bool
}

// advance loads the next path's row.
func (s *treeSource) advance(r *reader, position uint64) {
	if s.isValid = s.iterator.Valid(); !s.isValid {
		r.fail(s.iterator.Error())
		return
	}
	path, version := parsePathVersion(s.iterator.Key())
	s.path, s.version = append(s.path[:0], path...), 0
	if version > position {
		version = s.skipTo(r, position)
	}
	if version != 0 {
		s.version, s.value = version, append(s.value[:0], s.iterator.Value()...)
		s.skipTo(r, 0)
	}
}

// skipTo moves on to the current path's newest row at or before position, and
// returns its version; or to the next path's first row, and returns 0.
func (s *treeSource) skipTo(r *reader, position uint64) uint64 {
	for stepCount := 0; ; stepCount++ {
		if r.work++; stepCount < maxStepsBeforeSeek {
			s.iterator.Next()
		} else {
			r.key = appendPathVersion(append(r.key[:0], s.prefix...), s.path, position)
			s.iterator.SeekGE(r.key)
			r.work += seekWork
		}
		if !s.iterator.Valid() {
			r.fail(s.iterator.Error())
			return 0
		}
		path, version := parsePathVersion(s.iterator.Key())
		if !bytes.Equal(path, s.path) {
			return 0
		}
		if version <= position {
			return version
		}
	}
}

// treeCursor merges the sources of one position. It also stops at paths that
// are absent there, so that its caller can bound the work of a page.
type treeCursor struct {
	pathRow
	reader   *reader
	position uint64
	sources  []treeSource
}

// openTree returns a cursor before the first path under prefix that is greater than after.
func (r *reader) openTree(position uint64, prefix, after string) *treeCursor {
	cursor := &treeCursor{reader: r, position: position}
	if position == 0 || !r.waitForRows(position) {
		return cursor
	}
	for _, keyPrefix := range r.listSources(r.getSnapshots(), position) {
		iterator := r.openRange(append(bytes.Clone(keyPrefix), formatDirectory(prefix)...))
		if iterator == nil {
			break
		}
		iterator.SeekGE(append(append(bytes.Clone(keyPrefix), after...), 1))
		source := treeSource{iterator: iterator, prefix: keyPrefix}
		if source.advance(r, position); source.isValid {
			cursor.sources = append(cursor.sources, source)
		}
	}
	return cursor
}

func (c *treeCursor) next() bool {
	var least *treeSource
	for index := range c.sources {
		if source := &c.sources[index]; source.isValid && (least == nil || bytes.Compare(source.path, least.path) < 0) {
			least = source
		}
	}
	if least == nil || c.reader.err != nil {
		return false
	}
	c.path, c.version = append(c.path[:0], least.path...), 0
	for index := range c.sources {
		if source := &c.sources[index]; source.isValid && bytes.Equal(source.path, c.path) {
			if source.version > c.version {
				c.version = source.version
				c.value, source.value = source.value, c.value
			}
			source.advance(c.reader, c.position)
		}
	}
	return c.reader.err == nil
}

func (c *treeCursor) decodeFile() *fileRow {
	return c.reader.decodeFile(string(c.path), c.version, c.value)
}

// seekEntry looks for a path's newest row at or before position in one source.
// A deletion is found, with a nil entry.
func (r *reader) seekEntry(keyPrefix []byte, path string, position uint64) (entry *change.Entry, found bool) {
	r.key = appendPathVersion(append(r.key[:0], keyPrefix...), path, position)
	key, value := r.seekRow(position, r.key)
	if !bytes.HasPrefix(key, r.key[:len(r.key)-positionBytes]) {
		return nil, false
	}
	if len(value) == 0 {
		return nil, true
	}
	_, version := parsePathVersion(key)
	return &r.decodeFile(path, version, value).entry, true
}

// GetEntries returns the entry of each valid path at an appended position, or nil for an absent file.
func (x *Index) GetEntries(ctx context.Context, position uint64, paths []string) ([]*change.Entry, error) {
	return runQuery(ctx, x, position, func(r *reader) []*change.Entry {
		entries, isFound := make([]*change.Entry, len(paths)), make([]bool, len(paths))
		if position == 0 || !r.prepareIterator(position) {
			return entries
		}
		// Source by source, the seeks for sorted paths move forward only, which Pebble makes cheap.
		for _, keyPrefix := range r.listSources(r.iteratorSnapshots, position) {
			for index, path := range paths {
				if !isFound[index] {
					entries[index], isFound[index] = r.seekEntry(keyPrefix, path, position)
				}
			}
		}
		return entries
	})
}
