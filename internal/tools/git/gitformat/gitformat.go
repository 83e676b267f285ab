// Package gitformat writes and parses modes and paths as git does.
package gitformat

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/civet-labs/cutlog/internal/model/change"
)

var octalModes = []string{
	0: "000000", change.ModeFile: "100644", change.ModeExecutable: "100755", change.ModeSymlink: "120000", change.ModeSubmodule: "160000",
}

// FormatMode returns git's octal form of mode. Mode 0 is an absent file.
func FormatMode(mode change.Mode) string { return octalModes[mode] }

// ParseMode is the inverse of FormatMode.
func ParseMode(octal string) (change.Mode, error) {
	index := slices.Index(octalModes, octal)
	if index < 0 {
		return 0, fmt.Errorf("git mode is %q, expected one of %q", octal, octalModes[1:])
	}
	return change.Mode(index), nil
}

// QuotePath returns path as it is if it is printable UTF-8 without quotes or
// backslashes, and otherwise in git's C-style quoting.
func QuotePath(path string) string {
	if utf8.ValidString(path) && !strings.ContainsFunc(path, func(r rune) bool { return r == '"' || r == '\\' || !unicode.IsPrint(r) }) {
		return path
	}
	quoted := []byte{'"'}
	for _, character := range []byte(path) {
		if index := strings.IndexByte("\"\\\t\n\r", character); index >= 0 {
			quoted = append(quoted, '\\', `"\tnr`[index])
		} else if character < ' ' || character > '~' {
			quoted = fmt.Appendf(quoted, `\%03o`, character)
		} else {
			quoted = append(quoted, character)
		}
	}
	return string(append(quoted, '"'))
}
