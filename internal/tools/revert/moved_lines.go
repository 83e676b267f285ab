package revert

import (
	"hash/maphash"
	"slices"
	"strings"
	"unicode"
)

var lineSeed = maphash.MakeSeed()

func hashLine(line string) uint64 {
	return maphash.String(lineSeed, strings.TrimSpace(strings.TrimPrefix(line, "\uFEFF")))
}

// selectLines returns those of hashes that a line of text has.
func selectLines(text string, hashes map[uint64]bool) (selected []uint64) {
	for line := range strings.Lines(text) {
		if hash := hashLine(line); hashes[hash] {
			selected = append(selected, hash)
		}
	}
	slices.Sort(selected)
	return slices.Clone(slices.Compact(selected))
}

// compareLines returns the hashes of the lines that only oldLines has, and of those that only newLines has.
// It compares sets, so boilerplate that occurs in both versions is no evidence of a move. Nor is a line without a letter or digit.
func compareLines(oldLines, newLines []string) (lost, gained []uint64) {
	const inOld, inNew = 1, 2
	sides := map[uint64]uint8{}
	addLines := func(lines []string, side uint8) {
		for _, line := range lines {
			if strings.ContainsFunc(line, unicode.IsLetter) || strings.ContainsFunc(line, unicode.IsDigit) {
				sides[hashLine(line)] |= side
			}
		}
	}
	addLines(oldLines, inOld)
	addLines(newLines, inNew)
	for hash, side := range sides {
		switch side {
		case inOld:
			lost = append(lost, hash)
		case inNew:
			gained = append(gained, hash)
		}
	}
	return lost, gained
}

// listLineMoves makes each of targets depend on those of sources that lost a line which it gained, whatever else they lost or gained.
func listLineMoves(sources, targets []summarizedEdit) (moves []possibleMove) {
	var index tokenIndex
	for _, source := range sources {
		index.addSource(source.path, source.lostLines)
	}
	index.sortPostings()
	for _, target := range targets {
		move := possibleMove{dependents: []string{target.path}}
		for source := range index.countCommonTokens(target.gainedLines) {
			move.causes = append(move.causes, source.path)
		}
		slices.Sort(move.causes)
		moves = append(moves, move)
	}
	return moves
}
