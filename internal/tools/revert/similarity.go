package revert

import (
	"bytes"
	"cmp"
	"context"
	"hash/maphash"
	"iter"
	"maps"
	"path"
	"slices"

	"github.com/civet-labs/cutlog/client"
)

// Text that moved between two existing files, or in two changes, shows only in the content.
// This comparison only adds dependencies to those of the history, so a wrong match only leaves more files as they are.

// maxTokenSources is the number of files that may lose a token before it counts as boilerplate. It keeps the comparison linear.
const maxTokenSources = 16

// tokenizers split content into lines and into words. Each is compared separately.
var tokenizers = [...]func([]byte) iter.Seq[[]byte]{bytes.Lines, bytes.FieldsSeq}

// tokenSets holds sorted, distinct hashes for each of tokenizers.
type tokenSets [len(tokenizers)][]uint64

// versionPair selects the text that entry has and other, a version of the same path, lacks.
type versionPair struct {
	entry, other client.Entry
}

// listEditedVersions returns what each path lost and gained through the reverted changes, apart from whole contents that moved.
func (p *Plan) listEditedVersions() (sources, targets []versionPair) {
	isLost, isGained := map[client.Hash]bool{}, map[client.Hash]bool{}
	for _, filePath := range slices.Sorted(maps.Keys(p.files)) {
		file := p.files[filePath]
		for index, edit := range file.edits {
			if (index == 0 || edit.hasForeignBase) && edit.before.Size > 0 && edit.before.SHA256 != file.result.SHA256 {
				sources, isLost[edit.before.SHA256] = append(sources, versionPair{edit.before, file.result}), true
			}
		}
		if file.result.Size > 0 && file.result.SHA256 != file.Previous.SHA256 {
			targets, isGained[file.result.SHA256] = append(targets, versionPair{file.result, file.Previous}), true
		}
	}
	return slices.DeleteFunc(sources, func(source versionPair) bool { return isGained[source.entry.SHA256] }),
		slices.DeleteFunc(targets, func(target versionPair) bool { return isLost[target.entry.SHA256] })
}

// joinSimilarFiles joins two paths if the tokens that one lost and the other gained are half of either's, or if there
// are any and the files have one name. It returns the paths of sources that lost a token which a target may hold.
func joinSimilarFiles(
	ctx context.Context, store *client.Client, sources, targets []versionPair, groups pathGroups,
) (hasLostText map[string]bool, err error) {
	if len(sources) == 0 || len(targets) == 0 {
		return nil, nil
	}
	hasLostText = map[string]bool{}
	var indexes [len(tokenizers)]tokenIndex
	seed := maphash.MakeSeed()
	err = visitTokenDifferences(ctx, store, seed, sources, func(sourcePath string, lost tokenSets) {
		for kind, hashes := range lost {
			indexes[kind].addSource(sourcePath, hashes)
			hasLostText[sourcePath] = hasLostText[sourcePath] || len(hashes) > 0
		}
	})
	if err != nil {
		return nil, err
	}
	for _, index := range indexes {
		index.sortPostings()
	}
	return hasLostText, visitTokenDifferences(ctx, store, seed, targets, func(targetPath string, gained tokenSets) {
		for kind, hashes := range gained {
			for source, commonCount := range indexes[kind].countCommonTokens(hashes) {
				if 2*commonCount >= min(source.tokenCount, len(hashes)) || path.Base(source.path) == path.Base(targetPath) {
					groups.joinPaths(source.path, targetPath)
				}
			}
		}
	})
}

type tokenSource struct {
	path       string
	tokenCount int
}

type tokenPosting struct {
	hash   uint64
	source *tokenSource
}

// tokenIndex is an inverted index of lost tokens. Queries need postings sorted by hash.
type tokenIndex struct {
	postings []tokenPosting
}

func (i *tokenIndex) addSource(sourcePath string, hashes []uint64) {
	source := &tokenSource{sourcePath, len(hashes)}
	for _, hash := range hashes {
		i.postings = append(i.postings, tokenPosting{hash, source})
	}
}

func (i *tokenIndex) sortPostings() {
	slices.SortFunc(i.postings, func(left, right tokenPosting) int { return cmp.Compare(left.hash, right.hash) })
}

func (i *tokenIndex) countCommonTokens(hashes []uint64) map[*tokenSource]int {
	counts := map[*tokenSource]int{}
	for _, hash := range hashes {
		start, _ := slices.BinarySearchFunc(i.postings, hash, func(posting tokenPosting, hash uint64) int {
			return cmp.Compare(posting.hash, hash)
		})
		matches := i.postings[start:]
		if len(matches) > maxTokenSources && matches[maxTokenSources].hash == hash {
			continue
		}
		for ; len(matches) > 0 && matches[0].hash == hash; matches = matches[1:] {
			counts[matches[0].source]++
		}
	}
	return counts
}

// visitTokenDifferences calls visit once for each path, with the tokens that its pairs select.
// The pairs of a path are adjacent, and have the same other. A version that does not decode has no tokens.
func visitTokenDifferences(
	ctx context.Context, store *client.Client, seed maphash.Seed, pairs []versionPair, visit func(path string, tokens tokenSets),
) error {
	var entries []client.Entry
	var isOther []bool
	for index, pair := range pairs {
		if pair.other.Size > 0 && (index == 0 || pairs[index-1].entry.Path != pair.entry.Path) {
			entries, isOther = append(entries, pair.other), append(isOther, true)
		}
		entries, isOther = append(entries, pair.entry), append(isOther, false)
	}
	var excluded, selected tokenSets
	var index int
	addContent := func(content []byte) {
		destination := &selected
		if isOther[index] {
			destination = &excluded
		}
		destination.addTokens(seed, content, excluded)
		if index++; index == len(entries) || entries[index].Path != entries[index-1].Path {
			visit(entries[index-1].Path, selected)
			excluded, selected = tokenSets{}, tokenSets{}
		}
	}
	for file, err := range store.ReadDecodableEntries(ctx, slices.Values(entries), func(client.Entry, error) { addContent(nil) }) {
		if err != nil {
			return err
		}
		addContent(file.Content)
	}
	return nil
}

func (s *tokenSets) addTokens(seed maphash.Seed, content []byte, excluded tokenSets) {
	for kind, splitContent := range tokenizers {
		for token := range splitContent(content) {
			token = bytes.TrimSpace(token)
			hash := maphash.Bytes(seed, token)
			if _, isExcluded := slices.BinarySearch(excluded[kind], hash); !isExcluded && len(token) > 0 {
				s[kind] = append(s[kind], hash)
			}
		}
		slices.Sort(s[kind])
		s[kind] = slices.Compact(s[kind])
	}
}
