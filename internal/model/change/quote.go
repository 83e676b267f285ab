package change

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// QuoteText returns a path or a line of a message as it is, or as a Go string
// literal if it could move the cursor, hide text or pass for several lines.
func QuoteText(text string) string {
	isUnprintable := func(r rune) bool { return !strconv.IsPrint(r) }
	if !utf8.ValidString(text) || strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, isUnprintable) {
		return strconv.Quote(text)
	}
	return text
}
