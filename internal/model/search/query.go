// Package search matches RE2 patterns against the lines of files. docs/search.md has the rules.
package search

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"regexp"
	"regexp/syntax"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

const (
	// MaxTextBytes is the length at which Match.Text is truncated.
	MaxTextBytes = 1 << 20
	// As in git, a file is binary if its first binaryProbeBytes have a zero byte.
	binaryProbeBytes    = 8000
	maxPatternBytes     = 8 << 10
	maxInstructionCount = 20_000
)

// Query selects lines.
type Query struct {
	// Pattern is an RE2 expression or, with IsFixed, literal text. It is matched against each line without its LF.
	Pattern             string
	IsFixed, IgnoreCase bool
	// Prefix is a directory; the empty prefix is the whole tree.
	Prefix string
	// Glob, if not empty, selects paths. Without a slash it matches at any depth, and a leading ! negates it.
	Glob string
	// FilesOnly returns one match, without a line, for each file.
	FilesOnly bool
	// StartAfter resumes a search after that path or, if StartAfterLine is not 0, after that line of it.
	StartAfter     string
	StartAfterLine uint64
}

// Match is one matching line or, if Line is 0, one matching file.
type Match struct {
	Path    string
	Version uint64
	// Line starts at 1. It is 0 with Query.FilesOnly, and for a binary file.
	Line uint64
	// Text is the line without its LF. It keeps a CR, and need not be UTF-8.
	Text string
	// IsTruncated means that the line is longer than Text.
	IsBinary, IsTruncated bool
}

// MarshalJSON returns the form of the HTTP API.
func (m Match) MarshalJSON() ([]byte, error) { return json.Marshal(NewJSONMatch(m)) }

// JSONMatch is the JSON form of a Match.
type JSONMatch struct {
	change.JSONPath
	Version     uint64  `json:"version"`
	Line        uint64  `json:"line,omitempty"`
	Text        *string `json:"text,omitempty"`
	TextBase64  []byte  `json:"text_base64,omitempty"`
	IsBinary    bool    `json:"binary,omitempty"`
	IsTruncated bool    `json:"text_truncated,omitempty"`
	// Unreadable marks a file that was not searched.
	Unreadable *apierror.Error `json:"unreadable,omitempty"`
}

// NewJSONMatch returns the JSON form of m.
func NewJSONMatch(m Match) JSONMatch {
	form := JSONMatch{JSONPath: change.NewJSONPath(m.Path), Version: m.Version, Line: m.Line, IsBinary: m.IsBinary, IsTruncated: m.IsTruncated}
	if !utf8.ValidString(m.Text) {
		form.TextBase64 = []byte(m.Text)
	} else if m.Line != 0 {
		form.Text = &m.Text
	}
	return form
}

// IsSearchable is false for an empty file and, as in git grep, for a symlink or a submodule.
func IsSearchable(mode change.Mode, size uint64) bool {
	return size > 0 && mode != change.ModeSymlink && mode != change.ModeSubmodule
}

// Pattern is a compiled Query.Pattern. It is safe for concurrent use.
type Pattern struct {
	program *syntax.Prog
	// Clauses are conditions that every matching line meets: after FoldText, it contains one literal of each.
	Clauses  [][]string
	automata sync.Pool
}

// FormatExpression returns the RE2 expression that q stands for.
func (q *Query) FormatExpression() string {
	expression := q.Pattern
	if q.IsFixed {
		expression = regexp.QuoteMeta(expression)
	}
	if q.IgnoreCase {
		return "(?i)" + expression
	}
	return expression
}

// CompilePattern fails as InvalidArgument or LimitExceeded.
func (q *Query) CompilePattern() (*Pattern, error) {
	if q.Pattern == "" {
		return nil, apierror.New(apierror.InvalidArgument, "the pattern is empty; ^ matches every line")
	}
	if err := change.CheckLimit("pattern size", len(q.Pattern), maxPatternBytes); err != nil {
		return nil, err
	}
	parsed, err := syntax.Parse(q.FormatExpression(), syntax.Perl)
	if problem, isSyntax := errors.AsType[*syntax.Error](err); isSyntax {
		return nil, apierror.New(apierror.InvalidArgument,
			"the pattern is not a valid RE2 expression: %s: %#.256q; escape special characters, or search for fixed text",
			problem.Code, problem.Expr)
	} else if err != nil {
		return nil, err
	}
	if hasLineFeed(parsed) {
		return nil, apierror.New(apierror.InvalidArgument, "the pattern has a line feed, but is matched against one line at a time")
	}
	if err := change.CheckLimit("pattern size after the expansion of repetitions", estimateSize(parsed), maxInstructionCount); err != nil {
		return nil, err
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil {
		return nil, err
	}
	return &Pattern{program: program, Clauses: analyzeLiterals(parsed).listClauses()}, nil
}

func hasLineFeed(node *syntax.Regexp) bool {
	return node.Op == syntax.OpLiteral && slices.Contains(node.Rune, '\n') || slices.ContainsFunc(node.Sub, hasLineFeed)
}

// estimateSize returns about the number of instructions of node, without allocating them.
func estimateSize(node *syntax.Regexp) (size int) {
	if node.Op == syntax.OpLiteral {
		return len(node.Rune)
	}
	for _, child := range node.Sub {
		size += estimateSize(child)
	}
	return (size + 1) * max(node.Min, node.Max, 1)
}

// VisitMatches passes the matches of query in data, the content of entry, to visit until that returns false.
// It fails as LimitExceeded if the pattern is too expensive for the text.
func (p *Pattern) VisitMatches(ctx context.Context, query *Query, entry *change.Entry, data []byte, visit func(Match) bool) error {
	match := Match{Path: entry.Path, Version: entry.Version}
	match.IsBinary = bytes.IndexByte(data[:min(len(data), binaryProbeBytes)], 0) >= 0
	var countedBytes int
	var lineNumber uint64 = 1
	if entry.Path == query.StartAfter {
		if query.StartAfterLine == 0 || match.IsBinary || query.FilesOnly {
			return nil
		}
		for ; lineNumber <= query.StartAfterLine && len(data) > 0; lineNumber++ {
			data = data[findLineEnd(data, 0):]
		}
	}
	machine, isPooled := p.automata.Get().(*automaton)
	if !isPooled {
		machine = newAutomaton(p)
	}
	err := machine.visitLines(ctx, data, func(start, end int) bool {
		if match.IsBinary || query.FilesOnly {
			visit(match)
			return false
		}
		lineNumber, countedBytes = lineNumber+uint64(bytes.Count(data[countedBytes:start], lineFeed)), start
		text := bytes.TrimSuffix(data[start:end], lineFeed)
		match.Line, match.Text, match.IsTruncated = lineNumber, string(text[:FindCut(text, MaxTextBytes)]), len(text) > MaxTextBytes
		return visit(match)
	})
	if err == nil {
		p.automata.Put(machine)
	}
	return err
}

// FindCut returns the greatest offset of text, up to limit, that does not split a character.
func FindCut[Text string | []byte](text Text, limit int) int {
	for offset := limit; offset < len(text) && offset > max(limit-utf8.UTFMax, 0); offset-- {
		if utf8.RuneStart(text[offset]) {
			return offset
		}
	}
	return min(limit, len(text))
}
