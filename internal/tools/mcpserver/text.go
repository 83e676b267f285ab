package mcpserver

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/civet-labs/cutlog/internal/model/linediff"
)

// A model writes UTF-8 with LF, whatever the file has. These functions give its
// text the file's format, or refuse it (journal/mcp-edits.md).

const (
	byteOrderMark = "\ufeff"
	// maxCountedMatches bounds the search, which is quadratic in repetitive text.
	maxCountedMatches = 100
)

// lineEndings is the set of line endings in a text.
type lineEndings int

const (
	lfEndings lineEndings = 1 << iota
	crlfEndings
	mixedEndings = lfEndings | crlfEndings
)

func (e lineEndings) String() string { return [...]string{"no", "LF", "CRLF", "mixed"}[e] }

func findLineEndings(text string) (endings lineEndings) {
	crlfCount := strings.Count(text, "\r\n")
	if crlfCount > 0 {
		endings |= crlfEndings
	}
	if strings.Count(text, "\n") > crlfCount {
		endings |= lfEndings
	}
	return endings
}

func convertToLF(text string) string { return strings.ReplaceAll(text, "\r\n", "\n") }

func newFormatError(format string, arguments ...any) error {
	return fmt.Errorf(format+"; to save exact bytes, use op put with content_base64", arguments...)
}

// adaptLineEndings gives text the expected line endings. A CR in text is deliberate, so it is never dropped.
func adaptLineEndings(name, text string, expected lineEndings) (string, error) {
	switch actual := findLineEndings(text); {
	case actual == 0 || expected == 0 || actual == expected:
		return text, nil
	case expected == crlfEndings:
		return strings.ReplaceAll(convertToLF(text), "\n", "\r\n"), nil
	default:
		return "", newFormatError("%s has %s line endings, but the text that it replaces has %s line endings", name, actual, expected)
	}
}

// checkEncoding refuses text whose bytes in the encoding of base are unknown.
func checkEncoding(name, text, base string) error {
	switch {
	case linediff.IsBinary([]byte(base)) || strings.HasPrefix(base, "\xff\xfe") || strings.HasPrefix(base, "\xfe\xff"):
		return newFormatError("%s is text, but the file is binary or UTF-16", name)
	case !utf8.ValidString(base) && utf8.RuneCountInString(text) != len(text):
		return newFormatError("%s is not ASCII, and the file is not UTF-8", name)
	case strings.Contains(text, "\n") && strings.Contains(base, "\r") && !strings.Contains(base, "\n"):
		return newFormatError("%s contains LF, but the file has CR line endings", name)
	}
	return nil
}

// replaceContent returns content in the format of base.
func replaceContent(base, content string) (string, error) {
	if err := checkEncoding("content", content, base); err != nil {
		return "", err
	}
	if content != "" && strings.HasPrefix(base, byteOrderMark) {
		content = byteOrderMark + strings.TrimPrefix(content, byteOrderMark)
	}
	return adaptLineEndings("content", content, findLineEndings(base))
}

// findOnlyMatch returns the range of base that equals oldText, apart from line endings. Overlapping matches count.
func findOnlyMatch(base, oldText string) (start, end int, err error) {
	text, pattern, matchCount := convertToLF(base), convertToLF(oldText), 0
	for offset := 0; matchCount < maxCountedMatches; matchCount++ {
		index := strings.Index(text[offset:], pattern)
		if index < 0 {
			break
		}
		start, offset = offset+index, offset+index+1
	}
	if matchCount == maxCountedMatches {
		return 0, 0, fmt.Errorf("old_text occurs %d times or more, expected once", matchCount)
	} else if matchCount != 1 {
		return 0, 0, fmt.Errorf("old_text occurs %d times, expected once", matchCount)
	}
	start = mapLFOffset(base, start)
	return start, start + mapLFOffset(base[start:], len(pattern)), nil
}

// mapLFOffset maps an offset in convertToLF(text) to one in text.
func mapLFOffset(text string, lfOffset int) (offset int) {
	for range lfOffset {
		if strings.HasPrefix(text[offset:], "\r\n") {
			offset++
		}
		offset++
	}
	return offset
}

// editContent replaces the only occurrence of oldText. newText gets the line endings of the lines that it touches.
func editContent(base, oldText, newText string) (string, error) {
	if err := checkEncoding("old_text or new_text", oldText+newText, base); err != nil {
		return "", err
	}
	start, end, err := findOnlyMatch(base, oldText)
	if err != nil {
		return "", err
	}
	// In Shift-JIS, GBK and Big5, the second byte of a character can be that of '@' or a later ASCII character.
	if start > 0 && base[start-1] >= utf8.RuneSelf && base[start] >= '@' && !utf8.ValidString(base) {
		return "", newFormatError("old_text may begin inside a character, because the file is not UTF-8")
	}
	firstLineStart, lastLineEnd := strings.LastIndexByte(base[:start], '\n')+1, end+max(strings.IndexByte(base[end-1:], '\n'), 0)
	endings := findLineEndings(base[firstLineStart:lastLineEnd])
	if endings == 0 {
		endings = findLineEndings(base)
	}
	replacement, err := adaptLineEndings("new_text", newText, endings)
	if err != nil {
		return "", err
	}
	if hasMark := strings.HasPrefix(base, byteOrderMark); hasMark && start <= len(byteOrderMark) {
		// The model has copied the mark with the first line, which it may have moved down.
		if start == 0 && !strings.HasPrefix(replacement, byteOrderMark) {
			replacement = strings.Replace(replacement, "\n"+byteOrderMark, "\n", 1)
		}
		start, replacement = len(byteOrderMark), strings.TrimPrefix(replacement, byteOrderMark)
	} else if start == 0 && strings.HasPrefix(replacement, byteOrderMark) {
		return "", newFormatError("new_text would add a byte order mark")
	}
	if replacement == base[start:end] && oldText != newText {
		return "", newFormatError("old_text and new_text differ only in line endings or the byte order mark, which an edit keeps")
	}
	if strings.HasSuffix(cmp.Or(replacement, base[:start]), "\r") && strings.HasPrefix(convertToLF(base[end:min(end+2, len(base))]), "\n") {
		return "", errors.New("the edit would leave a CR before the end of a line, which changes its ending")
	}
	return base[:start] + replacement + base[end:], nil
}
