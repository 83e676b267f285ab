package revert

import (
	"bytes"
	"context"
	"hash/maphash"
	"path"
	"slices"

	"github.com/civet-labs/cutlog/client"
)

// Above these limits no content is compared, and any deleted file may have moved to any written one.
const (
	maxComparedPairs = 250_000
	maxComparedBytes = 64 << 20
)

// minSimilarity is the share of common words from which a deletion and a put count as a move with an edit.
const minSimilarity = 0.5

// joinSimilarFiles joins each deleted file with the most similar written file, and with those that have its name and a common word.
// A change does not record moves. A wrong join only leaves more files as they are.
func joinSimilarFiles(ctx context.Context, store *client.Client, deleted, written []client.Entry, groups pathGroups) error {
	if len(deleted) == 0 || len(written) == 0 {
		return nil
	}
	entries := slices.Concat(deleted, written)
	var totalBytes uint64
	for _, entry := range entries {
		totalBytes += entry.Size
	}
	if len(deleted)*len(written) > maxComparedPairs || totalBytes > maxComparedBytes {
		for _, entry := range entries {
			groups.joinPaths(entry.Path, entries[0].Path)
		}
		return nil
	}
	words, seed := map[string][]uint64{}, maphash.MakeSeed()
	for file, err := range store.ReadDecodableEntries(ctx, slices.Values(entries), func(client.Entry, error) {}) {
		if err != nil {
			return err
		}
		words[file.Path] = hashWords(seed, file.Content)
	}
	for _, source := range deleted {
		for _, target := range selectMoveTargets(source.Path, written, words) {
			groups.joinPaths(source.Path, target)
		}
	}
	return nil
}

func selectMoveTargets(source string, written []client.Entry, words map[string][]uint64) []string {
	var equallyNamed, mostSimilar []string
	maxSimilarity := minSimilarity
	for _, target := range written {
		similarity := computeSimilarity(words[source], words[target.Path])
		if similarity > 0 && path.Base(source) == path.Base(target.Path) {
			equallyNamed = append(equallyNamed, target.Path)
		}
		if similarity > maxSimilarity {
			maxSimilarity, mostSimilar = similarity, []string{target.Path}
		} else if similarity == maxSimilarity {
			mostSimilar = append(mostSimilar, target.Path)
		}
	}
	return append(equallyNamed, mostSimilar...)
}

// hashWords returns sorted hashes.
func hashWords(seed maphash.Seed, content []byte) (hashes []uint64) {
	for word := range bytes.FieldsSeq(content) {
		hashes = append(hashes, maphash.Bytes(seed, word))
	}
	slices.Sort(hashes)
	return hashes
}

// computeSimilarity returns the Dice coefficient of two sorted multisets.
func computeSimilarity(left, right []uint64) float64 {
	totalCount, commonCount := len(left)+len(right), 0
	for len(left) > 0 && len(right) > 0 {
		switch {
		case left[0] < right[0]:
			left = left[1:]
		case left[0] > right[0]:
			right = right[1:]
		default:
			left, right, commonCount = left[1:], right[1:], commonCount+2
		}
	}
	return float64(commonCount) / float64(max(totalCount, 1))
}
