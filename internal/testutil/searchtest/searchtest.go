// Package searchtest draws texts and patterns from one small vocabulary, so that they often match.
package searchtest

import (
	"math/rand/v2"
	"regexp"
	"strings"
)

var (
	words = []string{
		"task", "TASK", "ta\u017f\u212a", "read", "Read", "file", "_", "a", "b", "k", "s", "7",
		"é", "É", "世界", "\ufffd", " ", "(", "@", "`", "\r",
	}
	operators = []string{
		".", `\w`, `\s`, `\d`, `\b`, `\B`, "^", "$", `\A`, `\z`, "[ab]", "[^a]", "[Kk]", `\pL`, "(?s:.)", "(?m:^)", `[\x{fffd}a]`,
	}
	suffixes = []string{"?", "*", "+", "{2}", "{0,2}", "{1,3}", "*?"}
)

func drawElement(random *rand.Rand, elements []string) string {
	return elements[random.IntN(len(elements))]
}

// DrawText returns wordCount words, line feeds and bytes that are not UTF-8.
func DrawText(random *rand.Rand, wordCount int) (text []byte) {
	for meanLineLength := 2 << random.IntN(6); wordCount > 0; wordCount-- {
		switch {
		case random.IntN(meanLineLength) == 0:
			text = append(text, '\n')
		case random.IntN(100) == 0:
			text = append(text, "\xff\xc5\xe2"[random.IntN(3)])
		case meanLineLength%8 == 0 && wordCount%512 > 64: // long runs of ASCII have no slow transitions
			text = append(text, drawElement(random, words[3:12])...)
		default:
			text = append(text, drawElement(random, words)...)
		}
	}
	return text
}

// DrawPattern returns a valid RE2 expression.
func DrawPattern(random *rand.Rand) string { return drawExpression(random, 2) }

func drawExpression(random *rand.Rand, depth int) string {
	var expression strings.Builder
	for range 1 + random.IntN(4) {
		switch kind := random.IntN(7 + 3*min(depth, 1)); kind {
		case 0, 1:
			expression.WriteString(drawElement(random, operators))
		case 7:
			expression.WriteString("(" + drawExpression(random, depth-1) + "|" + drawExpression(random, depth-1) + ")")
		case 8:
			expression.WriteString("(?:" + drawExpression(random, depth-1) + ")" + drawElement(random, suffixes))
		case 9:
			expression.WriteString("(?i:" + drawExpression(random, depth-1) + ")")
		default:
			expression.WriteString(regexp.QuoteMeta(drawElement(random, words)))
		}
	}
	return expression.String()
}
