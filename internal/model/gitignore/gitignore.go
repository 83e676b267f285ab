// Package gitignore evaluates .gitignore files as git does. Patterns and paths
// are bytes: matching is case-sensitive, and `?` is one byte.
package gitignore

import "strings"

// FileName is the name of the file that holds a directory's patterns.
const FileName = ".gitignore"

type pattern struct {
	glob          string
	isNegated     bool
	directoryOnly bool
	// isAnchored patterns match the path below their file's directory; the others match its last component.
	isAnchored bool
}

// Rules are the patterns that apply inside one directory. The nil Rules ignore nothing.
type Rules struct {
	parent *Rules
	// baseLength is the length of the directory's path and its trailing slash.
	baseLength int
	patterns   []pattern
}

// Extend returns r with the .gitignore content of directory ("" for the root)
// added at the highest precedence.
func (r *Rules) Extend(directory string, content []byte) *Rules {
	extended := &Rules{parent: r}
	if directory != "" {
		extended.baseLength = len(directory) + 1
	}
	for line := range strings.SplitSeq(strings.TrimPrefix(string(content), "\xef\xbb\xbf"), "\n") {
		if parsed, ok := parsePattern(line); ok {
			extended.patterns = append(extended.patterns, parsed)
		}
	}
	if len(extended.patterns) == 0 {
		return r
	}
	return extended
}

func parsePattern(line string) (parsed pattern, ok bool) {
	line, _, _ = strings.Cut(strings.TrimSuffix(line, "\r"), "\x00")
	if strings.HasPrefix(line, "#") {
		return parsed, false
	}
	parsed = newPattern(trimUnescapedSpaces(line))
	return parsed, parsed.glob != ""
}

func newPattern(line string) (parsed pattern) {
	line, parsed.isNegated = strings.CutPrefix(line, "!")
	line, parsed.directoryOnly = strings.CutSuffix(line, "/")
	parsed.isAnchored = strings.Contains(line, "/")
	parsed.glob = strings.TrimPrefix(line, "/")
	return parsed
}

func (p *pattern) matchPath(relativePath string, isDirectory bool) bool {
	if !p.isAnchored {
		relativePath = relativePath[strings.LastIndexByte(relativePath, '/')+1:]
	}
	return (isDirectory || !p.directoryOnly) && matchGlob(p.glob, relativePath)
}

// MatchFile reports whether text, as a pattern that is not negated, matches the file at relativePath below the pattern's directory.
func MatchFile(text, relativePath string) bool {
	parsed := newPattern(text)
	return !parsed.isNegated && parsed.matchPath(relativePath, false)
}

func trimUnescapedSpaces(line string) string {
	end := 0
	for index := 0; index < len(line); index++ {
		if line[index] == '\\' {
			index++
			end = min(index+1, len(line))
		} else if line[index] != ' ' {
			end = index + 1
		}
	}
	return line[:end]
}

// IsIgnored reports whether the patterns exclude path, a direct child of the
// directory that r belongs to. The caller handles excluded parent directories:
// no pattern can include a path below one.
func (r *Rules) IsIgnored(path string, isDirectory bool) bool {
	for rules := r; rules != nil; rules = rules.parent {
		for index := len(rules.patterns) - 1; index >= 0; index-- {
			if candidate := &rules.patterns[index]; candidate.matchPath(path[rules.baseLength:], isDirectory) {
				return !candidate.isNegated
			}
		}
	}
	return false
}
