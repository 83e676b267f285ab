// Package gitattributes evaluates .gitattributes files as git does.
package gitattributes

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/gitignore"
)

// FileName is the name of the file that holds a directory's attributes.
const FileName = ".gitattributes"

const (
	// Git ignores a line of lineLimitBytes or more.
	lineLimitBytes = 2048
	blanks         = " \t\r\n"
)

// MergeDriver says how two edits of a file are combined. A higher driver combines fewer edits without a conflict.
type MergeDriver uint8

// The merge drivers.
const (
	MergeUnion MergeDriver = iota
	MergeText
	MergeBinary
)

// The states of an attribute. Any other is "=" followed by its value.
const (
	stateSet         = "set"
	stateUnset       = "unset"
	stateUnspecified = "unspecified"
)

var (
	namePattern = regexp.MustCompile(`^[\w.][-\w.]*$`)
	binaryMacro = []assignment{{"diff", stateUnset}, {"merge", stateUnset}, {"text", stateUnset}}
)

type assignment struct{ name, state string }

type rule struct {
	pattern     string
	assignments []assignment
}

// Rules are the attributes that apply inside one directory. The nil Rules specify none.
type Rules struct {
	parent *Rules
	// prefix is the directory's path and a slash, or "" for the root.
	prefix string
	rules  []rule
	// macros come from the root's file alone.
	macros map[string][]assignment
}

// Extend returns r with the .gitattributes content of directory ("" for the root) added at the highest precedence.
func (r *Rules) Extend(directory string, content []byte) *Rules {
	extended := &Rules{parent: r, macros: map[string][]assignment{"binary": binaryMacro}}
	if directory != "" {
		if extended.prefix = directory + "/"; r != nil {
			extended.macros = r.macros
		}
	}
	for line := range strings.SplitSeq(strings.TrimPrefix(string(content), "\xef\xbb\xbf"), "\n") {
		parsed, ok := parseLine(line)
		if !ok {
			continue
		}
		if macro, isMacro := strings.CutPrefix(parsed.pattern, "[attr]"); !isMacro || macro == "" {
			extended.rules = append(extended.rules, parsed)
		} else if directory == "" {
			extended.macros[macro] = parsed.assignments
		}
	}
	return extended
}

func parseLine(line string) (parsed rule, ok bool) {
	line, _, _ = strings.Cut(strings.TrimSuffix(line, "\r"), "\x00")
	text := strings.TrimLeft(line, blanks)
	if text == "" || text[0] == '#' || len(line) >= lineLimitBytes {
		return parsed, false
	}
	end := strings.IndexAny(text+" ", blanks)
	parsed.pattern = text[:end]
	if quoted, err := strconv.QuotedPrefix(text); err == nil && text[0] == '"' {
		parsed.pattern, _ = strconv.Unquote(quoted) // QuotedPrefix has validated it
		end = len(quoted)
	}
	for field := range strings.FieldsFuncSeq(text[end:], func(r rune) bool { return strings.ContainsRune(blanks, r) }) {
		assigned := parseAssignment(field)
		if !namePattern.MatchString(assigned.name) {
			return parsed, false
		}
		parsed.assignments = append(parsed.assignments, assigned)
	}
	return parsed, true
}

func parseAssignment(field string) assignment {
	name, value, hasValue := strings.Cut(field, "=")
	switch {
	case field[0] == '-':
		return assignment{name[1:], stateUnset}
	case field[0] == '!':
		return assignment{name[1:], stateUnspecified}
	case hasValue:
		return assignment{name, "=" + value}
	}
	return assignment{name, stateSet}
}

// GetMergeDriver returns the driver of path, a file inside the directory that r belongs to.
// A custom driver is a program in git's configuration, which is not run, so its files are MergeBinary.
func (r *Rules) GetMergeDriver(path string) MergeDriver {
	states := map[string]string{}
	for rules := r; rules != nil; rules = rules.parent {
		for _, candidate := range slices.Backward(rules.rules) {
			if gitignore.MatchFile(candidate.pattern, path[len(rules.prefix):]) {
				r.applyAssignments(states, candidate.assignments)
			}
		}
	}
	switch states["merge"] {
	case "", stateUnspecified, stateSet, "=text":
		return MergeText
	case "=union":
		return MergeUnion
	}
	return MergeBinary
}

// applyAssignments keeps the states that exist, which come from a higher precedence. That also ends a recursive macro.
func (r *Rules) applyAssignments(states map[string]string, assignments []assignment) {
	for _, assigned := range slices.Backward(assignments) {
		if states[assigned.name] != "" {
			continue
		}
		if states[assigned.name] = assigned.state; assigned.state == stateSet {
			r.applyAssignments(states, r.macros[assigned.name])
		}
	}
}
