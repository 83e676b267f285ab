package gitignore

import "strings"

// matchResult tells an enclosing wildcard whether consuming more text can
// help. Without the two final failures, matching takes exponential time.
type matchResult uint8

const (
	matched matchResult = iota
	mismatched
	failedWithinComponent // only an enclosing `**` can help
	failedEverywhere
)

// matchGlob matches text against a glob of gitignore(5), in which only `**`
// between slashes matches a slash.
func matchGlob(glob, text string) bool { return matchFrom(glob, 0, text) == matched }

func matchFrom(glob string, index int, text string) matchResult {
	for ; index < len(glob); index, text = index+1, text[1:] {
		if glob[index] == '*' {
			return matchStars(glob, index, text)
		}
		if text == "" {
			return failedEverywhere
		}
		var isMatch bool
		switch glob[index] {
		case '?':
			isMatch = text[0] != '/'
		case '[':
			if isMatch, index = matchBracket(glob, index+1, text[0]); index == len(glob) {
				return failedEverywhere
			}
		case '\\':
			index++
			isMatch = index < len(glob) && glob[index] == text[0]
		default:
			isMatch = glob[index] == text[0]
		}
		if !isMatch {
			return mismatched
		}
	}
	if text != "" {
		return mismatched
	}
	return matched
}

func matchStars(glob string, start int, text string) matchResult {
	rest := strings.TrimLeft(glob[start:], "*")
	end := len(glob) - len(rest)
	crossesSlashes := end-start > 1 && (start == 0 || glob[start-1] == '/') &&
		(rest == "" || rest[0] == '/' || strings.HasPrefix(rest, `\/`))
	if crossesSlashes && strings.HasPrefix(rest, "/") {
		// `**/` also matches no directory at all.
		if result := matchFrom(glob, end+1, text); result == matched || result == failedEverywhere {
			return result
		}
	}
	for ; ; text = text[1:] {
		result := matchFrom(glob, end, text)
		switch {
		case result == matched, result == failedEverywhere:
			return result
		case text == "":
			return failedEverywhere
		case !crossesSlashes && (result == failedWithinComponent || text[0] == '/'):
			return failedWithinComponent
		}
	}
}

// characterClasses holds pairs of inclusive bounds.
var characterClasses = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "blank": "  \t\t", "cntrl": "\x00\x1f\x7f\x7f", "digit": "09", "graph": "!~",
	"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "  \t\n\r\r", "upper": "AZ", "xdigit": "09AFaf",
}

// matchBracket matches character against the bracket expression whose body starts at
// index. It returns the index of the closing bracket, or len(glob) if the expression is malformed.
func matchBracket(glob string, index int, character byte) (isMatch bool, end int) {
	isNegated := index < len(glob) && (glob[index] == '!' || glob[index] == '^')
	if isNegated {
		index++
	}
	var rangeStart byte // 0 if the previous item cannot start a range
	for first := index; index < len(glob); index++ {
		if glob[index] == ']' && index > first {
			return isMatch != isNegated && character != '/', index
		}
		if name, ok := cutClassName(glob[index:]); ok {
			bounds, isKnown := characterClasses[name]
			if !isKnown {
				break
			}
			for ; bounds != ""; bounds = bounds[2:] {
				isMatch = isMatch || bounds[0] <= character && character <= bounds[1]
			}
			index, rangeStart = index+len(name)+len("[::"), 0
			continue
		}
		isRange := glob[index] == '-' && rangeStart != 0 && index+1 < len(glob) && glob[index+1] != ']'
		if isRange {
			index++
		}
		if glob[index] == '\\' {
			if index++; index == len(glob) {
				break
			}
		}
		if isRange {
			isMatch, rangeStart = isMatch || rangeStart <= character && character <= glob[index], 0
		} else {
			isMatch, rangeStart = isMatch || character == glob[index], glob[index]
		}
	}
	return false, len(glob)
}

// cutClassName returns the name in a leading `[:name:]`.
func cutClassName(glob string) (name string, ok bool) {
	body, hasOpening := strings.CutPrefix(glob, "[:")
	body, _, hasClosing := strings.Cut(body, "]")
	name, hasColon := strings.CutSuffix(body, ":")
	return name, hasOpening && hasClosing && hasColon
}
