package mcpserver

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/linediff"
)

// A model writes UTF-8 with LF, whatever the file has. These functions give its
// text the file's format, or refuse it (journal/mcp-edits.md).

const (
	byteOrderMark = "\ufeff"
	fileLimitName = "file size in bytes"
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

// textEdit replaces the only occurrence of oldText or, with replacesAll, each one from the start of the text.
type textEdit struct {
	oldText, newText string
	replacesAll      bool
}

// checkMatchCount counts overlapping matches too.
func (e textEdit) checkMatchCount(text, pattern string) error {
	matchCount := 0
	for offset := 0; matchCount < maxCountedMatches; matchCount++ {
		index := strings.Index(text[offset:], pattern)
		if index < 0 {
			break
		} else if e.replacesAll {
			return nil
		}
		offset += index + 1
	}
	const advice = "expected once; include more of the text around it, or set replace_all"
	switch matchCount {
	case 0:
		return errors.New("old_text occurs 0 times")
	case 1:
		return nil
	case maxCountedMatches:
		return fmt.Errorf("old_text occurs %d times or more, %s", matchCount, advice)
	}
	return fmt.Errorf("old_text occurs %d times, %s", matchCount, advice)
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

// editContent matches oldText apart from line endings. newText gets the line endings of the lines that it touches.
func editContent(base string, edit textEdit) (string, error) {
	text, pattern := convertToLF(base), convertToLF(edit.oldText)
	if err := cmp.Or(checkEncoding("old_text or new_text", edit.oldText+edit.newText, base), edit.checkMatchCount(text, pattern)); err != nil {
		return "", err
	}
	e := editor{base: base, edit: edit, endings: findLineEndings(base), isUTF8: utf8.ValidString(base)}
	e.output.Grow(len(base) + len(edit.newText))
	for {
		before, after, found := strings.Cut(text, pattern)
		if !found {
			e.output.WriteString(base[e.copiedBytes:])
			return e.output.String(), change.CheckLimit(fileLimitName, e.output.Len(), change.MaxFileBytes)
		}
		start := e.copiedBytes + mapLFOffset(base[e.copiedBytes:], len(before))
		if err := e.replaceRange(start, start+mapLFOffset(base[start:], len(pattern))); err != nil {
			return "", err
		}
		text = after
	}
}

// editor replaces the matches of one edit, from the first to the last.
type editor struct {
	base    string
	edit    textEdit
	endings lineEndings
	isUTF8  bool
	// output replaces the first copiedBytes of base.
	output      strings.Builder
	copiedBytes int
	// lineEnd is the offset of the LF after the last match, or the length of base. A long line is searched only once.
	lineEnd int
}

// findTouchedEndings returns the endings of the lines of base[start:end], or else those of the file.
func (e *editor) findTouchedEndings(start, end int) lineEndings {
	if e.lineEnd < end {
		line, _, _ := strings.Cut(e.base[end:], "\n")
		e.lineEnd = end + len(line)
	}
	endings := findLineEndings(e.base[start:end])
	if e.base[end-1] != '\n' && e.lineEnd < len(e.base) {
		endings |= findLineEndings(e.base[e.lineEnd-1 : e.lineEnd+1])
	}
	return cmp.Or(endings, e.endings)
}

func (e *editor) replaceRange(start, end int) error {
	base := e.base
	// In Shift-JIS, GBK and Big5, the second byte of a character can be that of '@' or a later ASCII character.
	if start > 0 && base[start-1] >= utf8.RuneSelf && base[start] >= '@' && !e.isUTF8 {
		return newFormatError("old_text may begin inside a character, because the file is not UTF-8")
	}
	replacement, err := adaptLineEndings("new_text", e.edit.newText, e.findTouchedEndings(start, end))
	if err != nil {
		return err
	}
	if hasMark := strings.HasPrefix(base, byteOrderMark); hasMark && start <= len(byteOrderMark) {
		// The model has copied the mark with the first line, which it may have moved down.
		if start == 0 && !strings.HasPrefix(replacement, byteOrderMark) {
			replacement = strings.Replace(replacement, "\n"+byteOrderMark, "\n", 1)
		}
		start, replacement = len(byteOrderMark), strings.TrimPrefix(replacement, byteOrderMark)
	} else if start == 0 && strings.HasPrefix(replacement, byteOrderMark) {
		return newFormatError("new_text would add a byte order mark")
	}
	if replacement == base[start:end] && e.edit.oldText != e.edit.newText {
		return newFormatError("old_text and new_text differ only in line endings or the byte order mark, which an edit keeps")
	}
	e.output.WriteString(base[e.copiedBytes:start])
	e.output.WriteString(replacement)
	e.copiedBytes = end
	if strings.HasSuffix(e.output.String(), "\r") && strings.HasPrefix(convertToLF(base[end:min(end+2, len(base))]), "\n") {
		return errors.New("the edit would leave a CR before the end of a line, which changes its ending")
	}
	return change.CheckLimit(fileLimitName, e.output.Len(), change.MaxFileBytes)
}
