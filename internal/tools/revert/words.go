package revert

import (
	"bytes"
	"hash/crc32"
	"math"
	"unicode"
	"unicode/utf8"

	"github.com/civet-labs/cutlog/internal/model/linediff"
)

// wordCounts counts occurrences by a short hash, which bounds its size. A collision mostly leaves more files as they are.
type wordCounts map[uint16]int32

// addWords adds weight for each run of letters or of digits. It splits camelCase and ignores case,
// so a renamed identifier keeps most of its words.
func (c wordCounts) addWords(content []byte, weight int32) {
	if linediff.IsBinary(content) {
		return
	}
	addWord := func(word []byte) { c[uint16(crc32.ChecksumIEEE(bytes.ToLower(word))&math.MaxUint16)] += weight }
	isSeparator := func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }
	for field := range bytes.FieldsFuncSeq(content, isSeparator) {
		start := 0
		previous, _ := utf8.DecodeRune(field)
		for index, character := range string(field) {
			if unicode.IsDigit(previous) != unicode.IsDigit(character) || unicode.IsLower(previous) && unicode.IsUpper(character) {
				addWord(field[start:index])
				start = index
			}
			previous = character
		}
		addWord(field[start:])
	}
}

// compareWords returns the occurrences that only before has, and those that only after has.
func compareWords(before, after []byte) (lost, gained wordCounts) {
	differences, lost, gained := wordCounts{}, wordCounts{}, wordCounts{}
	differences.addWords(before, -1)
	differences.addWords(after, 1)
	for word, difference := range differences {
		if difference < 0 {
			lost[word] = -difference
		} else if difference > 0 {
			gained[word] = difference
		}
	}
	return lost, gained
}

// lostText merges the words that several edits lost, which keeps the comparison linear.
type lostText struct {
	words        wordCounts
	minWordCount int
}

func mergeLostText(sources []summarizedEdit) lostText {
	lost := lostText{wordCounts{}, math.MaxInt}
	for _, source := range sources {
		var wordCount int
		for word, count := range source.lostWords {
			lost.words[word], wordCount = max(lost.words[word], count), wordCount+int(count)
		}
		if wordCount > 0 {
			lost.minWordCount = min(lost.minWordCount, wordCount)
		}
	}
	return lost
}

// selectTargets returns the paths of those of edits that gained lost words: more than a third of their gain, or of the smallest loss.
func (l lostText) selectTargets(edits []summarizedEdit) (paths []string) {
	for _, edit := range edits {
		var sharedCount, gainedCount int
		for word, count := range edit.gainedWords {
			sharedCount, gainedCount = sharedCount+int(min(count, l.words[word])), gainedCount+int(count)
		}
		if 3*sharedCount > min(gainedCount, l.minWordCount) {
			paths = append(paths, edit.path)
		}
	}
	return paths
}

type summarizedEdit struct {
	editSummary
	path string
}

func listEditedPaths(edits []summarizedEdit) (paths []string) {
	for _, edit := range edits {
		paths = append(paths, edit.path)
	}
	return paths
}
