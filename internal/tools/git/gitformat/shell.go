package gitformat

import (
	"regexp"
	"strings"
)

var shellWordPattern = regexp.MustCompile(`^[\w./-]+$`)

// QuoteShellWord quotes word for a POSIX shell, if that is needed.
func QuoteShellWord(word string) string {
	if shellWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
