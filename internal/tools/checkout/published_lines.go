package checkout

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// minSampledLineBytes leaves out the lines that unrelated files share, such as "}".
const minSampledLineBytes = 4

func hashLines(content []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for line := range bytes.Lines(content) {
			if line = bytes.TrimSpace(line); len(line) >= minSampledLineBytes && !yield(xxhash.Sum64(line)) {
				return
			}
		}
	}
}

// lineSet holds distinct values of hashLines in ascending order.
type lineSet []uint64

func newLineSet(hashes []uint64) lineSet {
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

func (s lineSet) containsLine(hash uint64) bool {
	_, isFound := slices.BinarySearch(s, hash)
	return isFound
}

// trackedLines holds the lines of the local tracked files. published has those of the files that equal their base.
type trackedLines struct{ published, edited lineSet }

func (c *Checkout) readTrackedLines() (trackedLines, error) {
	var published, edited []uint64
	files := localfs.NewCursor(c.root)
	defer files.Close()
	err := c.viewState(func(state *transaction) error {
		return state.records.ForEach(func(key, encoded []byte) error {
			base, decodeErr := decodeRecord(encoded)
			local, err := inspectPath(files, string(key), &record{})
			if local.sha256 == base.sha256 {
				published = slices.AppendSeq(published, hashLines(local.content))
			} else {
				edited = slices.AppendSeq(edited, hashLines(local.content))
			}
			return errors.Join(decodeErr, ignoreUnreadable(err))
		})
	})
	return trackedLines{newLineSet(published), newLineSet(edited)}, err
}

// dropTrackedLines deletes from hashes the lines that any tracked file has.
func (t *trackedLines) dropTrackedLines(hashes []uint64) []uint64 {
	return slices.DeleteFunc(hashes, func(hash uint64) bool { return t.published.containsLine(hash) || t.edited.containsLine(hash) })
}

// hasUnpublishedLine reports whether one of hashes is in no unedited tracked file.
func (w *withheldSet) hasUnpublishedLine(hashes []uint64) (bool, error) {
	if len(hashes) == 0 {
		return false, nil
	}
	tracked, err := w.loadTrackedLines()
	return slices.ContainsFunc(hashes, func(hash uint64) bool { return !tracked.published.containsLine(hash) }), err
}
